package state

import "perch.example/perch/internal/feed"

// Retire takes empty hosts out of the fleet, all or none. They are switched off, and no longer listed or
// counted. Their names may be registered again.
type Retire struct{ Selection }

func (*Retire) opcode() opcode { return opRetire }

func (op *Retire) apply(m *Machine, _ request) Outcome {
	hosts, refusal := op.resolve(m)
	if hosts == nil {
		return refusal
	}
	for _, h := range hosts {
		if h.load()+h.outgoing > 0 {
			return Refusal(WrongState, "host %q still has tasks; drain it, or switch it off, first", h.Name)
		} else if len(h.drains) > 0 {
			return Refusal(WrongState, "a drain has yet to find host %q safe to switch off", h.Name)
		}
	}
	for _, h := range hosts {
		if !h.Off {
			m.change(feed.HostOff, 0, h.Locator, 0)
			m.gone(h)
		}
		m.edit(h, func() {
			m.setRack(h, "")
			h.Retired, h.Cordoned, h.Kinds = true, false, nil
		})
	}
	return Outcome{Status: Committed}
}
