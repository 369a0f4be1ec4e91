package state

import (
	"sort"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Origin says who asked for a command. It is no part of a request's identity, so a standby may repeat a
// request that its predecessor made.
type Origin struct {
	Caller    string
	RequestID string
	Term      uint64 // zero if the caller claims none
}

func codeOrigin(c *codec, o *Origin) {
	text(c, &o.Caller)
	text(c, &o.RequestID)
	number(c, &o.Term)
}

// by ends a sentence in the passive.
func (o Origin) by() string {
	if o.Caller == "" {
		return ""
	}
	return " by " + o.Caller
}

// Why explains a change to a task.
type Why struct {
	Origin
	Drain  string // the id of the drain that moved it, which Origin then began
	Cause  Cause  // of an abort or a loss
	Detail string
	Frozen time.Duration // for the move that the change ends, if a host said
	Cold   bool          // the move stops the task, and starts it afresh
	Engine wire.Engine   // of the move that the change commits, if its target said
}

func codeWhy(c *codec, w *Why) {
	codeOrigin(c, &w.Origin)
	text(c, &w.Drain)
	number(c, &w.Cause)
	text(c, &w.Detail)
	number(c, &w.Frozen)
	added(c, edition3, func() { flag(c, &w.Cold) })
	codeEngine(c, &w.Engine)
}

// A note explains the changes from its revision up to the next note's. Notes are evidence for people and
// decide nothing, so they are no part of the digest. They last as long as their changes stay in the log.
type note struct {
	from addr.Revision
	Why
}

// explain records m.why for the change that was just made.
func (m *Machine) explain(r addr.Revision) {
	n := &m.notes
	if m.edition < edition2 || n.len() > 0 && n.at(n.end-1).Why == m.why {
		return
	}
	n.push(note{r, m.why})
	for n.len() > 1 && n.at(n.first+1).from <= m.log.Base() {
		n.dropFirst()
	}
}

// because has the changes that follow explained otherwise, until the returned function is called.
func (m *Machine) because(why Why) (done func()) {
	old := m.why
	m.why = why
	return func() { m.why = old }
}

// findNote returns the place of the note that covers a revision, which is before the first if none does.
func (m *Machine) findNote(r addr.Revision) int {
	n := &m.notes
	return n.first - 1 + sort.Search(n.len(), func(i int) bool { return n.at(n.first+i).from > r })
}

// Why explains a change that is still in the log. It is zero if nothing is known.
func (m *Machine) Why(r addr.Revision) Why {
	if i := m.findNote(r); i >= m.notes.first {
		return m.notes.at(i).Why
	}
	return Why{}
}

// recentNotes is the section of a snapshot that explains its recent changes.
type recentNotes []note

func freezeNotes(m *Machine) section {
	var recent recentNotes
	first := m.log.Last() - min(m.log.Last()-m.log.Base(), recentChanges) + 1
	for i := max(m.findNote(first), m.notes.first); i < m.notes.end; i++ {
		recent = append(recent, *m.notes.at(i))
	}
	return &recent
}

func (all *recentNotes) code(c *codec) {
	list(c, (*[]note)(all), func(c *codec, n *note) {
		number(c, &n.from)
		codeWhy(c, &n.Why)
	})
}

func (all *recentNotes) install(m *Machine) error {
	for _, n := range *all {
		m.notes.push(n)
	}
	return nil
}
