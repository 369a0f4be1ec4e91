package sim

import (
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// history is the one sequence of changes that has ever been shown as committed. Whatever any node says or
// believes about a mapping is checked against it.
type history struct {
	changes       []feed.Change // by place-1
	truth         *feed.State
	subscriptions map[wire.Ticket]*subscription
	digests       []uint64                        // of truth, by place
	ids           []addr.ID                       // those that have been issued
	versions      map[addr.ID][]addr.Mapping      // each task's mappings in order
	begun         map[addr.Revision]addr.Revision // each committed move's id, by its commit
	routed        addr.Revision                   // the highest that any router has had
	leaps         []leap
	// tentative holds histories that went past the committed one on a replica that was not serving.
	tentative [][]feed.Change

	// watchers are told of each new change, inside the event that commits it.
	watchers []func(feed.Change)
}

func newHistory() history {
	truth := feed.NewState()
	return history{
		truth: truth, digests: []uint64{truth.Digest()}, versions: map[addr.ID][]addr.Mapping{},
		begun: map[addr.Revision]addr.Revision{}, subscriptions: map[wire.Ticket]*subscription{},
	}
}

// A leap is the commit that begins a timeline. It has no change, and skips many revisions.
type leap struct {
	from, to addr.Revision
	table    *feed.State
}

// place numbers the revisions that exist, from 1.
func (h *history) place(r addr.Revision) int {
	for _, l := range slices.Backward(h.leaps) {
		if r >= l.to {
			r -= l.to - l.from - 1
		}
	}
	return int(r)
}

func (h *history) change(r addr.Revision) feed.Change { return h.changes[h.place(r)-1] }

// mapping returns a task's latest committed mapping.
func (h *history) mapping(id addr.ID) addr.Mapping { return h.mappingAt(id, h.truth.Revision()) }

func (h *history) mappingAt(id addr.ID, r addr.Revision) addr.Mapping {
	for _, m := range slices.Backward(h.versions[id]) {
		if m.Version <= r {
			return m
		}
	}
	return addr.Mapping{ID: id}
}

func (h *history) deleted(id addr.ID) bool {
	_, status := h.truth.Table().Get(id)
	return status == table.Deleted && !h.truth.Table().Missing(id)
}

// shown checks the changes that a serving replica has applied, and commits those that are new.
func (w *world) shown(s *storeNode, changes []feed.Change) {
	for _, c := range changes {
		if c.Revision == w.truth.Revision()+1 {
			w.commit(c)
		} else if c.Revision > w.truth.Revision() || c != w.change(c.Revision) {
			w.fail(CommitsSurvive, "%v shows %s, which is not what was committed", s, w.changeText(c))
		}
	}
}

// explain returns every change that led to a replica's state. Those before its last snapshot are in the
// history, or were applied by a replica that was founding an era and could not yet show them.
func (w *world) explain(s *storeNode) []feed.Change {
	log := s.core.Machine.Log()
	for _, known := range append([][]feed.Change{w.changes}, w.tentative...) {
		if len(known) < w.place(log.Base()) {
			continue
		}
		changes, _ := log.Read(slices.Clone(known[:w.place(log.Base())]), log.Base(), math.MaxInt)
		table, since := feed.NewState(), 0
		for _, l := range w.leaps {
			if log.Base() >= l.to {
				table, since = l.table.Clone(), w.place(l.to)
			}
		}
		for _, c := range changes[since:] {
			_ = table.Apply(c) // the digest tells
		}
		if table.Digest() == s.core.Machine.Feed().Digest() {
			return changes
		}
	}
	w.fail(CommitsSurvive, "%v has a table at revision %d that no history leads to", s, log.Last())
	return nil
}

func (w *world) checkTable(n *node, table *feed.State) {
	if r := table.Revision(); r > w.truth.Revision() || table.Digest() != w.digests[w.place(r)] {
		w.fail(CommitsSurvive, "%v has a table at revision %d that was never committed", n, r)
	}
}

func (w *world) commit(c feed.Change) {
	if w.trace != nil {
		w.note(nil, "COMMITTED %s", w.changeText(c))
	}
	if move, open := w.truth.Move(c.ID); open && c.Kind == feed.TaskMoved {
		w.checkMajority(move.ID)
		w.checkRoutable(move.ID)
		w.begun[c.Revision] = move.ID
	}
	if err := w.truth.Apply(c); err != nil {
		w.fail(CommitsSurvive, "%v", err)
		return
	}
	w.changes, w.digests = append(w.changes, c), append(w.digests, w.truth.Digest())
	if m, ok := c.Mapping(); ok {
		if c.Kind == feed.TaskCreated {
			w.issue(c.ID)
		}
		w.versions[m.ID] = append(w.versions[m.ID], m)
	}
	w.stats.Changes[c.Kind]++
	w.checkChange(c)
	w.checkClosed(c)
	for _, watch := range w.watchers {
		watch(c)
	}
}

// checkSent holds each datagram to what its receiver will assume of it.
func (w *world) checkSent(from *node, m wire.Message) {
	switch m := m.(type) {
	case *wire.Data:
		w.checkHint(from, m.Src, m.Src.Version)
		if h := w.hostAt(from.locator); h != nil {
			h.countSent(m)
		}
	case *wire.Bulletin:
		w.checkBulletin(from, m)
	case *wire.Subscribe:
		w.noteSubscribe(m)
	case *wire.Receipt:
		w.checkReceipt(from, m)
	case *wire.Hints:
		for _, h := range m.Hints {
			if m.Kind != wire.Moving {
				w.checkHint(from, h.Mapping, h.AsOf)
				w.checkDenial(from, m.Kind, h)
			}
		}
	}
}

func (w *world) checkHint(n *node, m addr.Mapping, asOf addr.Revision) {
	truth := w.mappingAt(m.ID, asOf)
	// A router that has reclaimed a deleted task's entry reports a neighbour's later deletion.
	reclaimed := m.Locator == 0 && w.deleted(m.ID) && m.Version >= w.mapping(m.ID).Version
	if asOf > w.truth.Revision() || m != truth && !reclaimed {
		w.fail(TrueHints, "%v has %s as of revision %d, when the truth was %s", n, w.mappingText(m), asOf, w.mappingText(truth))
	}
}
