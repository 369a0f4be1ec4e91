package state

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
)

// A name leaves a task that exists in three steps: SetNotices, Spread once every router has the notice, and SetName.

// Unnoticed refuses a naming whose notices have not spread. It is not remembered, so the leader may try again.
var Unnoticed = Refusal(Overloaded, "not every router has notice that the name is to leave its task")

// SetNotices gives and withdraws notices, so that exactly these stand.
type SetNotices struct{ Notices []feed.Notice }

func (*SetNotices) opcode() opcode { return opSetNotices }
func (*SetNotices) check() error   { return nil }

func (op *SetNotices) code(c *codec) {
	list(c, &op.Notices, func(c *codec, n *feed.Notice) {
		number(c, &n.Task)
		number(c, &n.Router)
	})
}

func (op *SetNotices) apply(m *Machine, _ request) Outcome {
	wanted := make(map[feed.Notice]bool, len(op.Notices))
	for _, n := range op.Notices {
		if wanted[n] = true; m.feed.Noticed(n) == 0 && m.noticeable(n) {
			m.change(feed.NoticeGiven, n.Task, n.Router, 0)
		}
	}
	for _, n := range m.feed.Notices() {
		if !wanted[n] {
			m.change(feed.NoticeWithdrawn, n.Task, n.Router, 0)
		}
	}
	return Outcome{Status: Committed}
}

// noticeable reports whether a notice is of a task that has a name, or of a router that is listed.
func (m *Machine) noticeable(n feed.Notice) bool {
	if n.Router == 0 {
		return m.Name(n.Task) != ""
	}
	return n.Task == 0 && slices.Contains(m.feed.Routers(), n.Router)
}

// NoticesFor returns the notices that a command would need if it were applied now.
func (m *Machine) NoticesFor(c Command) []feed.Notice {
	switch op := c.op.(type) {
	case *SetName:
		resolved := *op
		if len(c.names) > 0 {
			resolved.Task.ID = m.feed.Names().Find(c.names[0])
		}
		return resolved.notices(m)
	case *SetRouter:
		if n := (feed.Notice{Router: op.Locator}); op.Remove && !op.Stopped && m.noticeable(n) {
			return []feed.Notice{n}
		}
	}
	return nil
}

// notices returns one for each task that would lose its name.
func (op *SetName) notices(m *Machine) (all []feed.Notice) {
	t, _, exists := m.existing(op.Task)
	holder := m.feed.Names().Find(op.stored(m))
	if !exists || holder == t.ID || holder != 0 && !op.Take {
		return nil
	}
	for _, id := range []addr.ID{t.ID, holder} {
		if n := (feed.Notice{Task: id}); m.noticeable(n) {
			all = append(all, n)
		}
	}
	return all
}

// unnoticed reports whether a naming would take a name that some router may go on giving.
func (op *SetName) unnoticed(m *Machine) bool {
	return m.edition >= edition3 && slices.ContainsFunc(op.notices(m), func(n feed.Notice) bool {
		given := m.feed.Noticed(n)
		return given == 0 || given > m.spread
	})
}

// RoutersMayHaveLostNames reports whether some router may still give names that only the lost history had.
func (m *Machine) RoutersMayHaveLostNames() bool { return m.branched() && m.spread < m.Timeline() }

// Spread is the leader's word that every router has a revision. In edition 2 it spoke only of a quorum.
type Spread struct{ Revision addr.Revision }

func (*Spread) opcode() opcode   { return opSpread }
func (op *Spread) code(c *codec) { number(c, &op.Revision) }
func (*Spread) check() error     { return nil }

func (op *Spread) apply(m *Machine, _ request) Outcome {
	if m.edition >= edition3 {
		m.spread = max(m.spread, min(op.Revision, m.feed.Revision()))
	} else {
		m.unspread.advance(op.Revision)
	}
	return Outcome{Status: Committed}
}
