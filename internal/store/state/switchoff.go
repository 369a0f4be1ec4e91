package state

import (
	"errors"
	"slices"
)

// SwitchOff is the scheduler's statement that a host is switched off, or all that More names. It is refused
// whole unless each meets its conditions.
type SwitchOff struct {
	Host        string
	Incarnation uint64 // zero matches any
	More        Selection
	// IfEmpty demands that no task be on the host or moving to it, and IfSilent that it be unreachable.
	IfEmpty, IfSilent bool
}

func (*SwitchOff) opcode() opcode { return opSwitchOff }

func (op *SwitchOff) code(c *codec) {
	text(c, &op.Host)
	number(c, &op.Incarnation)
	added(c, edition2, func() {
		op.More.code(c)
		flag(c, &op.IfEmpty)
		flag(c, &op.IfSilent)
	})
}

func (op *SwitchOff) single() bool { return op.More.Rack == "" && len(op.More.Hosts) == 0 }

func (op *SwitchOff) check() error {
	switch {
	case op.single():
		return checkText("a host name", op.Host, MaxName)
	case op.Host != "" || op.Incarnation != 0:
		return errors.New("name either one host, perhaps with its incarnation, or a rack or several hosts")
	}
	return op.More.check()
}

func (op *SwitchOff) hosts(m *Machine) ([]*Host, Outcome) {
	if !op.single() {
		return op.More.resolve(m)
	}
	switch h := m.byName[op.Host]; {
	case h == nil, m.amended && op.amends(m):
		return nil, noHost(op.Host)
	case op.Incarnation != 0 && op.Incarnation != h.Incarnation:
		return nil, otherIncarnation(h.Name, h.Incarnation, op.Incarnation)
	default:
		return []*Host{h}, Outcome{}
	}
}

// amends reports whether the command names only a retired host, and not its incarnation. That used to commit.
func (op *SwitchOff) amends(m *Machine) bool {
	h := m.byName[op.Host]
	return op.Incarnation == 0 && h != nil && h.Retired
}

func (op *SwitchOff) apply(m *Machine, _ request) Outcome {
	hosts, refusal := op.hosts(m)
	if hosts == nil {
		return refusal
	}
	if h := m.mayBeAmong(op.More.Rack, hosts); op.IfEmpty && h != nil && m.edition >= edition4 {
		return uncounted(h)
	}
	for _, h := range hosts {
		switch {
		case h.Off:
		case op.IfEmpty && h.load() > 0:
			return Refusal(WrongState, "host %q is not empty: it has %d tasks, and %d more are moving to it", h.Name, h.Tasks(), h.incoming)
		case op.IfEmpty && len(h.checkpoints) > 0:
			return keepsCheckpoints(h)
		case op.IfEmpty && h.Uncounted != 0:
			return uncounted(h)
		case op.IfSilent && !h.Unreachable:
			return NotSilent(h)
		}
	}
	return m.switchOffAll(hosts)
}

// NotSilent refuses a SwitchOff that demands a host's silence.
func NotSilent(h *Host) Outcome {
	return Refusal(WrongState, "host %q is not known to be silent: it answered the store when last asked", h.Name)
}

// AtRisk returns those of its hosts that may have something to lose.
func (op *SwitchOff) AtRisk(m *Machine) []*Host {
	hosts, _ := op.hosts(m) // the log gives the refusal
	return slices.DeleteFunc(slices.Clone(hosts), func(h *Host) bool {
		return op.IfEmpty || h.Off || h.load()+len(h.checkpoints) == 0 && h.Uncounted == 0
	})
}

// switchOffAll counts the tasks that are lost, and those whose moves have yet to tell.
func (m *Machine) switchOffAll(hosts []*Host) Outcome {
	moves := make(map[*Move]bool)
	for _, h := range hosts {
		for _, mv := range h.moves {
			moves[mv] = true
		}
	}
	o := Outcome{Status: Committed}
	for _, h := range hosts {
		if !h.Off {
			o.Count += m.switchOff(h)
		}
	}
	for mv := range moves {
		if m.edition >= edition2 && m.moves[mv.ID] != nil {
			o.Moving++
		}
	}
	return o
}
