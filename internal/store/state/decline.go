package state

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
)

// A leader refuses some requests by what the state does not know, or because the log cannot hold them. Such a refusal
// is final only once the log remembers something under the request's id, so that no other copy can take effect.

// Declined returns the command of a request that is to be refused, unless a copy of it has gone ahead.
func (c Command) Declined(refusal Outcome) Command {
	c.refusal = &refusal
	return c
}

// Refusal returns what Declined was given, or nil.
func (c Command) Refusal() *Outcome { return c.refusal }

// Placeholder returns the command that takes a refused request's place in a log of the given version. Before 0.7 the
// log keeps only the refusal's reason, and whole is false.
func (c Command) Placeholder(refusal Outcome, v version.Number) (placeholder Command, whole bool) {
	op := c.placeholder(refusal.Reason)
	if whole = v >= edition5.version(); whole {
		op = &Decline{Content: c.content, Reason: refusal.Reason, Detail: refusal.Detail}
	}
	placeholder, _ = NewCommand(c.key, op) // it has no check, and is small
	return placeholder, whole
}

// Decline records a leader's refusal as the outcome of the request that has its key and Content.
type Decline struct {
	Content uint64
	Reason  Reason
	Detail  string
}

func (*Decline) opcode() opcode { return opDecline }
func (*Decline) check() error   { return nil }

func (op *Decline) code(c *codec) {
	number(c, &op.Content)
	number(c, &op.Reason)
	text(c, &op.Detail)
}

func (op *Decline) apply(*Machine, request) Outcome { return Refusal(op.Reason, "%s", op.Detail) }

// placeholder names no host, so every release reads it and does nothing.
func (r request) placeholder(why Reason) Op {
	return &NoteClone{Incarnation: r.content, At: addr.Locator(why)}
}

// recallDeclined returns the refusal of a request whose placeholder from before 0.7 is remembered.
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
