package state

import (
	"cmp"
	"errors"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/table"
	"perch.example/perch/internal/wire"
)

var errNoLocator = errors.New("a locator is needed")

// RegisterHost starts a new incarnation of a host, so the last one is gone. A cordon stays.
type RegisterHost struct {
	Name, Rack string
	Locator    addr.Locator
	Kinds      []string
	// Previous must be the host's latest incarnation, or 0 for a new name. Otherwise a delayed request
	// from a process that has died could replace its live successor.
	Previous uint64
}

func (*RegisterHost) opcode() opcode { return opRegisterHost }

func (op *RegisterHost) code(c *codec) {
	text(c, &op.Name)
	text(c, &op.Rack)
	number(c, &op.Locator)
	texts(c, &op.Kinds)
	number(c, &op.Previous)
}

func (op *RegisterHost) check() error {
	if op.Locator == 0 {
		return errNoLocator
	}
	return cmp.Or(checkText("a host name", op.Name, MaxName), checkOptional("a rack", op.Rack),
		checkTexts("a kind", op.Kinds, MaxKinds, wire.MaxKind))
}

func (op *RegisterHost) apply(m *Machine, _ request) Outcome {
	h := m.byName[op.Name]
	var latest uint64
	if h != nil {
		latest = h.Incarnation
	}
	switch other := m.byLocator[op.Locator]; {
	case op.Previous != latest:
		o := otherIncarnation(op.Name, latest, op.Previous)
		o.Incarnation = latest
		return o
	case other != nil && other != h:
		return Refusal(Conflict, "%v belongs to host %q; switch that host off first", op.Locator, other.Name)
	case slices.Contains(m.feed.Routers(), op.Locator):
		return Refusal(Conflict, "%v belongs to a router", op.Locator)
	case h == nil && len(m.hosts) >= MaxHosts:
		return Refusal(Overloaded, "the store already has %d hosts", MaxHosts)
	}
	var lost uint32
	if h == nil {
		h = &Host{Name: op.Name, Rack: op.Rack, Off: true}
		m.addHost(h)
	} else if !h.Off {
		lost = m.gone(h)
		if h.Locator != op.Locator {
			m.change(feed.HostOff, 0, h.Locator, 0)
		}
	}
	incarnation := m.change(feed.HostRegistered, 0, op.Locator, 0).Version
	m.edit(h, func() {
		m.setRack(h, op.Rack)
		h.Locator, h.Incarnation, h.Off, h.Retired = op.Locator, uint64(incarnation), false, false
		h.Kinds = slices.Compact(slices.Sorted(slices.Values(op.Kinds)))
		if h.Ghost.Locator == h.Locator {
			h.Ghost = Ghost{}
		}
	})
	return Outcome{Status: Committed, Incarnation: h.Incarnation, Count: lost}
}

// gone ends a host's incarnation, and returns how many tasks are lost with it so far. A task in
// mid-move is left to the word of the other host.
func (m *Machine) gone(h *Host) uint32 {
	lostBefore := m.counts.LostTasks
	tasks, moves := m.TasksOn(h), h.moves
	m.dropOrders(h, h.LastOrder())
	m.edit(h, func() {
		h.Off, h.Suspect, h.Acked, h.Ghost = true, false, 0, Ghost{h.Locator, h.Incarnation}
		h.tasks, h.count, h.moves, h.incoming = idList{}, 0, nil, 0
	})
	for _, id := range tasks {
		if _, moving := m.feed.Move(id); !moving {
			t, _ := m.feed.Table().Get(id)
			m.lostOn(h, m.lose(t))
		}
	}
	for _, mv := range moves {
		m.peerGone(mv, h)
	}
	m.noteEmpty(h)
	m.touched(h)
	return uint32(m.counts.LostTasks - lostBefore)
}

// SwitchOff is the scheduler's statement that a host is switched off.
type SwitchOff struct {
	Host        string
	Incarnation uint64 // zero matches any
}

func (*SwitchOff) opcode() opcode { return opSwitchOff }

func (op *SwitchOff) code(c *codec) {
	text(c, &op.Host)
	number(c, &op.Incarnation)
}

func (op *SwitchOff) check() error { return checkText("a host name", op.Host, MaxName) }

func (op *SwitchOff) apply(m *Machine, _ request) Outcome {
	h := m.byName[op.Host]
	switch {
	case h == nil:
		return noHost(op.Host)
	case op.Incarnation != 0 && op.Incarnation != h.Incarnation:
		return otherIncarnation(h.Name, h.Incarnation, op.Incarnation)
	case h.Off:
		return Outcome{Status: Committed}
	}
	m.change(feed.HostOff, 0, h.Locator, 0)
	return Outcome{Status: Committed, Count: m.gone(h)}
}

func otherIncarnation(name string, is, expected uint64) Outcome {
	return Refusal(VersionMismatch, "host %q is at incarnation %d, not %d", name, is, expected)
}

func noHost(name string) Outcome { return Refusal(NotFound, "there is no host %q", name) }

// A Selection names a rack, some hosts, or both.
type Selection struct {
	Rack  string
	Hosts []string
}

func (s *Selection) code(c *codec) {
	text(c, &s.Rack)
	texts(c, &s.Hosts)
}

func (s *Selection) check() error {
	if s.Rack == "" && len(s.Hosts) == 0 {
		return errors.New("name a rack or some hosts")
	}
	return cmp.Or(checkOptional("a rack", s.Rack), checkTexts("a host name", s.Hosts, MaxBulk, MaxName))
}

// resolve returns the hosts by id, each once, or else nil and a refusal.
func (s *Selection) resolve(m *Machine) ([]*Host, Outcome) {
	var hosts []*Host
	if s.Rack != "" {
		if hosts = slices.Clone(m.racks[s.Rack]); hosts == nil {
			return nil, noRack(s.Rack)
		}
	}
	for _, name := range s.Hosts {
		h := m.byName[name]
		if h == nil || h.Retired {
			return nil, noHost(name)
		}
		hosts = append(hosts, h)
	}
	slices.SortFunc(hosts, byID)
	return slices.Compact(hosts), Outcome{}
}

func noRack(name string) Outcome { return Refusal(NotFound, "there is no rack %q", name) }

// Cordon stops hosts from taking new tasks, or with Undo lets them again. That also aborts any
// drain that has yet to empty one of them.
type Cordon struct {
	Selection
	Undo bool
}

func (*Cordon) opcode() opcode { return opCordon }

func (op *Cordon) code(c *codec) {
	op.Selection.code(c)
	flag(c, &op.Undo)
}

func (op *Cordon) apply(m *Machine, _ request) Outcome {
	hosts, refusal := op.resolve(m)
	if hosts == nil {
		return refusal
	}
	for _, h := range hosts {
		m.edit(h, func() { h.Cordoned = !op.Undo })
		if op.Undo {
			m.undrain(h)
		}
	}
	return Outcome{Status: Committed}
}

// SetRouter adds a router, or removes it.
type SetRouter struct {
	Locator addr.Locator
	Remove  bool
}

func (*SetRouter) opcode() opcode { return opRouter }

func (op *SetRouter) code(c *codec) {
	number(c, &op.Locator)
	flag(c, &op.Remove)
}

func (op *SetRouter) check() error {
	if op.Locator == 0 {
		return errNoLocator
	}
	return nil
}

func (op *SetRouter) apply(m *Machine, _ request) Outcome {
	switch known := slices.Contains(m.feed.Routers(), op.Locator); {
	case op.Remove && !known:
		return Refusal(NotFound, "there is no router at %v", op.Locator)
	case op.Remove:
		m.change(feed.RouterRemoved, 0, op.Locator, 0)
		m.sum -= hashRouter(op.Locator)
	case known:
	case m.byLocator[op.Locator] != nil:
		return Refusal(Conflict, "%v belongs to host %q", op.Locator, m.byLocator[op.Locator].Name)
	case len(m.feed.Routers()) >= MaxRouters:
		return Refusal(Overloaded, "the store already has %d routers", MaxRouters)
	default:
		m.change(feed.RouterAdded, 0, op.Locator, 0)
		m.sum += hashRouter(op.Locator)
	}
	return Outcome{Status: Committed}
}

func hashRouter(l addr.Locator) uint64 { return table.Hash(uint64(l), 0, 0, 0) }
