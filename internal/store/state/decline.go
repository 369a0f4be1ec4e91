package state

import "perch.example/perch/addr"

// A leader refuses some requests by what the state does not know, or because the log cannot hold them. Such a refusal
// is final only once the log remembers something under the request's id, so that no other copy can take effect.

// Declined returns the command of a request that is to be refused, unless a copy of it has gone ahead.
func (c Command) Declined(refusal Outcome) Command {
	c.refusal = &refusal
	return c
}

// Refusal returns what Declined was given, or nil.
func (c Command) Refusal() *Outcome { return c.refusal }

// Placeholder returns the command that takes a refused request's place in the log.
func (c Command) Placeholder(why Reason) Command {
	placeholder, _ := NewCommand(c.key, c.placeholder(why)) // it has no check, and is small
	return placeholder
}

// placeholder names no host, so every release reads it and does nothing.
func (r request) placeholder(why Reason) Op {
	return &NoteClone{Incarnation: r.content, At: addr.Locator(why)}
}

// recallDeclined returns the refusal of a request whose placeholder is remembered.
func (m *Machine) recallDeclined(r request) (Outcome, bool) {
	i, recorded := m.recorded[r.key]
	if !recorded || m.records.at(i).request == r {
		return Outcome{}, false
	}
	for why := NotFound; why <= StaleTerm; why++ {
		if m.records.at(i).request == newRequest(r.key, r.placeholder(why), nil) {
			return Refusal(why, "this request has been refused already; once the cause is mended, send it with a new id"), true
		}
	}
	return Outcome{}, false
}
