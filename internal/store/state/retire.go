package state

import (
	"slices"

	"perch.example/perch/internal/mapping/feed"
)

// Retire takes empty hosts out of the fleet, all or none. They are switched off, and no longer listed or
// counted. Their names may be registered again.
type Retire struct{ Selection }

func (*Retire) opcode() opcode { return opRetire }

func (op *Retire) apply(m *Machine, _ request) Outcome {
	hosts, refusal := op.resolve(m)
	if hosts == nil {
		return refusal
	}
	if h := m.mayBeAmong(op.Rack, nil); h != nil && m.edition >= edition4 {
		return uncounted(h)
	}
	for _, h := range hosts {
		if h.load()+h.outgoing > 0 {
			return Refusal(WrongState, "host %q still has tasks; drain it, or switch it off, first", h.Name)
		} else if len(h.checkpoints) > 0 {
			return keepsCheckpoints(h)
		} else if h.Uncounted != 0 {
			return uncounted(h)
		} else if len(h.drains) > 0 {
			return Refusal(WrongState, "a drain has yet to find host %q safe to switch off", h.Name)
		}
	}
	for _, h := range hosts {
		if !h.Off {
			m.changeHost(feed.HostOff, h, h.Locator)
			m.gone(h)
		}
		rack := h.Rack
		m.edit(h, func() {
			m.setRack(h, "")
			h.Retired, h.Cordoned, h.Cordons, h.Safe, h.wasSafe, h.Kinds = true, false, nil, false, false, nil
			if m.edition >= edition2 {
				h.RetiredAt = m.clock
			}
		})
		m.retiredFrom(rack)
	}
	m.narrowShared(false)
	return Outcome{Status: Committed}
}

// RetiredHosts returns how many hosts are retired and not yet forgotten.
func (m *Machine) RetiredHosts() int { return m.retired }

// ForgetHosts drops the hosts that have been retired for as long as outcomes are remembered, unless an open
// move or a kept drain names them. It passes over all hosts, so the leader proposes it seldom.
type ForgetHosts struct{}

func (*ForgetHosts) opcode() opcode { return opForgetHosts }
func (*ForgetHosts) code(*codec)    {}
func (*ForgetHosts) check() error   { return nil }

func (*ForgetHosts) apply(m *Machine, _ request) Outcome {
	due := make(map[HostID]bool)
	for _, h := range m.hosts {
		if h.Retired && m.clock-h.RetiredAt >= Retention+maxElapsed {
			due[h.ID] = true
		}
	}
	if len(due) == 0 {
		return Outcome{Status: Committed}
	}
	for _, mv := range m.moves {
		delete(due, mv.From)
		delete(due, mv.To)
	}
	for _, d := range m.drains {
		for _, id := range slices.Concat(d.Hosts, d.Targets) {
			delete(due, id)
		}
		for _, e := range d.Events {
			delete(due, e.To)
		}
	}
	for id := range due {
		h := m.Host(id)
		m.unindex(h)
		m.sum -= h.sum
		delete(m.byName, h.Name)
	}
	forgotten := func(h *Host) bool { return due[h.ID] }
	m.hosts, m.racks[""] = slices.DeleteFunc(m.hosts, forgotten), slices.DeleteFunc(m.racks[""], forgotten)
	if len(m.racks[""]) == 0 {
		delete(m.racks, "")
	}
	return Outcome{Status: Committed, Count: uint32(len(due))}
}
