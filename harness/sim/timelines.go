package sim

import (
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// The rules for a store that has lost history.
const (
	DeniesOnlySeen Rule = "a store denies only what its own history saw"
	StaysClosed    Rule = "a store that lost history places nothing, and calls nothing lost, until it is reopened"
	NeverReissued  Rule = "no identifier or revision is issued twice"
)

// branch checks the table with which a timeline begins, and goes on from it.
func (w *world) branch(s *storeNode) {
	m := s.core.Machine
	found, timeline := m.Feed().Clone(), m.Timeline()
	if w.note(nil, "A TIMELINE BEGINS at revision %d", timeline); timeline <= w.truth.Revision() {
		w.fail(NeverReissued, "timeline %d follows revision %d", timeline, w.truth.Revision())
	}
	for t := range found.Table().From(1) {
		if w.versions[t.ID] == nil { // a vouched log has its creation, which never committed
			w.ids = append(w.ids, t.ID)
		}
	}
	for _, id := range w.ids {
		t, status := found.Table().Get(id)
		deleted := status == table.Deleted && !found.Table().Missing(id) // perhaps on a timeline that the last one left out
		if deleted && !w.everDeleted(id) {
			w.fail(DeniesOnlySeen, "the timeline begins with task %d deleted", uint64(id))
		}
		for _, l := range w.lives[id] {
			if !deleted && !l.over() && (t.Epoch > l.epoch || t.Version == 0) {
				w.fail(DeniesOnlySeen, "the timeline begins with %s, though %v lives", w.mappingText(t), l)
			}
		}
		w.versions[id] = append(w.versions[id], t)
	}
	w.leaps = append(w.leaps, leap{from: w.truth.Revision(), to: timeline, table: found.Clone()})
	w.changes, _ = m.Log().Read(append(w.changes, feed.Change{Revision: timeline}), timeline, math.MaxInt) // the same entry lists more nodes
	for len(w.digests) <= len(w.changes) {
		w.digests = append(w.digests, found.Digest())
	}
	for _, h := range w.hosts {
		h.rejoining = true
	}
	w.truth = found
	w.stats.Timelines++
}

func (w *world) issue(id addr.ID) {
	if w.versions[id] != nil {
		w.fail(NeverReissued, "task %d is created again", uint64(id))
	}
	w.ids = append(w.ids, id)
}

func (w *world) checkClosed(c feed.Change) {
	if c.Kind == feed.StoreReopened {
		w.reopened = len(w.leaps)
	}
	if w.reopened < len(w.leaps) && slices.Contains([]feed.Kind{feed.TaskCreated, feed.MoveBegun, feed.TaskLost}, c.Kind) {
		w.fail(StaysClosed, "%s", w.changeText(c))
	}
}

// checkDenial holds a router to what ends a caller's connections: that a task is deleted, or lost.
func (w *world) checkDenial(n *node, kind wire.HintKind, h wire.Hint) {
	switch {
	case w.leaps == nil:
	case kind == wire.Deleted && !w.everDeleted(h.ID):
		w.fail(DeniesOnlySeen, "%v calls task %d deleted", n, uint64(h.ID))
	case kind == wire.Lost && w.change(h.Version).Kind != feed.TaskLost:
		w.fail(DeniesOnlySeen, "%v calls task %d lost", n, uint64(h.ID))
	}
}

func (w *world) everDeleted(id addr.ID) bool {
	return slices.ContainsFunc(w.changes, func(c feed.Change) bool { return c.Kind == feed.TaskDeleted && c.ID == id })
}
