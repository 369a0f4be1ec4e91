package state

import (
	"fmt"
	"slices"
	"strings"

	"perch.example/perch/internal/mapping/feed"
)

// "Safe to switch off" is Host.Safe, and nothing else: the host is cordoned, has no task, checkpoint or open move, and
// no sender needs it. Such a host is given no task, so only lifting its last cordon can make that false, and
// setCordons then clears it. For gateways, see needGateway.
// Events and outcomes record the past, and are shown only through AsOfNow and DrainOutcome.

// Incoming returns how many open moves are bringing a task to the host. Such a task may already run there.
func (h *Host) Incoming() int { return h.incoming }

func (h *Host) empty() bool { return h.load()+h.outgoing+len(h.checkpoints) == 0 }

// MayBeOff is Safe, and is also true of a host that has left the fleet, which had no task then.
func (h *Host) MayBeOff() bool { return h.Safe || h.Retired }

// PerhapsOff returns the hosts that an uncordon would give tasks, though their operator may have switched them off.
func (op *Cordon) PerhapsOff(m *Machine) []*Host {
	if !op.Undo {
		return nil
	}
	hosts, _ := op.resolve(m)
	return perhapsOff(hosts)
}

// PerhapsOff is as for a Cordon.
func (op *CancelDrain) PerhapsOff(m *Machine) []*Host {
	d, _ := m.changeable(op.ID)
	if d == nil || !op.Uncordon {
		return nil
	}
	hosts := make([]*Host, len(d.Hosts))
	for i, id := range d.Hosts {
		hosts[i] = m.Host(id)
	}
	return perhapsOff(hosts)
}

func perhapsOff(hosts []*Host) []*Host {
	return slices.DeleteFunc(hosts, func(h *Host) bool { return !h.Safe || h.Off || h.Unreachable || h.Uncounted != 0 })
}

// noteEmpty must follow whatever may have left a host with no task and no open move.
func (m *Machine) noteEmpty(h *Host) {
	if !h.empty() {
		return
	}
	for _, d := range h.drains {
		if stage := d.stage(h.ID); *stage == Emptying {
			*stage = Empty
			m.addEvent(d, h, Event{Type: HostEmptied})
		}
	}
}

// Safe is the leader's finding that no sender needs a host which a drain has emptied.
type Safe struct {
	Drain Key
	Host  HostID
}

func (*Safe) opcode() opcode { return opSafe }

func (op *Safe) code(c *codec) {
	codeKey(c, &op.Drain)
	number(c, &op.Host)
}

func (*Safe) check() error { return nil }

func (op *Safe) apply(m *Machine, _ request) Outcome {
	d := m.openDrain(op.Drain)
	if d == nil {
		return outdated
	}
	stage := d.stage(op.Host)
	if stage == nil || *stage != Empty {
		return outdated
	}
	h := m.Host(op.Host)
	if m.edition >= edition2 {
		if !h.Cordoned || !h.empty() {
			panic(fmt.Sprintf("state: a drain has host %q as empty, with %d tasks and cordons %v", h.Name, h.load(), h.Cordons))
		}
		m.setSafe(h)
	}
	m.leaveDrain(d, h, SafeToStop)
	return Outcome{Status: Committed}
}

func (m *Machine) setSafe(h *Host) {
	if !h.Safe {
		m.edit(h, func() { h.Safe = true })
		m.announce(feed.HostChanged, h)
	}
}

// withdraw handles a host from which the drain's cordon was lifted. If it still has tasks the drain ends at
// once. Otherwise the drain empties its other hosts, and then ends as aborted.
func (m *Machine) withdraw(d *Drain, h *Host) {
	switch stage := d.stage(h.ID); *stage {
	case Emptying:
		m.endDrain(d, Outcome{Status: Aborted, Cause: Cancelled, Detail: fmt.Sprintf("host %q was uncordoned%s", h.Name, m.why.by())})
	case Empty:
		m.leaveDrain(d, h, Withdrawn)
	case SafeToStop:
		*stage = Withdrawn
		m.addEvent(d, h, Event{Type: HostWithdrawn})
	case Withdrawn:
	}
}

// leaveDrain finishes with a host that is empty.
func (m *Machine) leaveDrain(d *Drain, h *Host, as Stage) {
	*d.stage(h.ID) = as
	h.drains = without(h.drains, d)
	event := HostSafe
	if as == Withdrawn {
		event = HostWithdrawn
	}
	m.addEvent(d, h, Event{Type: event})
	if d.unsafe--; d.unsafe > 0 {
		return
	}
	o := Outcome{Status: Committed}
	if m.edition >= edition2 {
		o = m.unlessInService(d, o)
	}
	m.endDrain(d, o)
}

// An outcome's text is replicated, and logs must replay to the same one. So it is stored without the retirement that
// can also end a host's or a rack's cordon, and DrainOutcome adds that.
const (
	storedUndoing = " was emptied, but an uncordon or a restore has come since, so it is not safe to switch off; drain it again"
	shownUndoing  = " was emptied, but an uncordon, a restore, a change among gateways or a registration after a retirement has come since, so it is not safe to switch off; drain it again"
)

// unlessInService returns a drain's success only if all that it names is safe now.
func (m *Machine) unlessInService(d *Drain, success Outcome) Outcome {
	aborted := func(what, name string) Outcome {
		return Outcome{Status: Aborted, Cause: Cancelled, Revision: success.Revision, Detail: fmt.Sprintf("%s %q%s", what, name, storedUndoing)}
	}
	for _, id := range d.Hosts {
		if h := m.Host(id); !h.MayBeOff() {
			return aborted("host", h.Name)
		}
	}
	// Hosts that have joined since the drain ended were cordoned as they came.
	if d.Rack != "" && m.racks[d.Rack] != nil && (m.rackCordons[d.Rack] == nil || slices.ContainsFunc(m.racks[d.Rack], func(h *Host) bool { return !h.Cordoned || h.load() > 0 })) {
		return aborted("rack", d.Rack)
	}
	return success
}

// DrainOutcome returns how a drain ended, or Open. It is Committed only for as long as that means "safe to switch off".
func (m *Machine) DrainOutcome(d *Drain) Outcome {
	o, _ := m.recall(d.request)
	if o.Status == Committed {
		o = m.unlessInService(d, o)
	}
	if subject, undone := strings.CutSuffix(o.Detail, storedUndoing); undone {
		o.Detail = subject + shownUndoing
	}
	return o
}

// AsOfNow returns a drain's events, with HostWithdrawn in place of each HostSafe that is no longer true.
func (m *Machine) AsOfNow(events []Event) []Event {
	shared := true
	for i, e := range events {
		if e.Type != HostSafe || m.Host(e.From).MayBeOff() {
			continue
		}
		if shared {
			events, shared = slices.Clone(events), false
		}
		events[i].Type = HostWithdrawn
	}
	return events
}
