package state

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
)

func (w *world) notice(tasks ...addr.ID) {
	op := new(SetNotices)
	for _, id := range tasks {
		op.Notices = append(op.Notices, feed.Notice{Task: id})
	}
	w.must(op, Committed)
}

// notify lets some tasks lose their names.
func (w *world) notify(tasks ...addr.ID) {
	w.notice(tasks...)
	w.must(&Spread{w.Feed().Revision()}, Committed)
}

func TestANameLeavesATaskOnlyOnceItsNoticeHasSpread(t *testing.T) {
	w := newWorld(t, 1)
	blue, green := w.createNamed(0, "db"), w.createNamed(0, "green")
	take := &SetName{Task: Ref{ID: green}, Name: "db", Take: true}
	w.must(take, Refused)
	w.notify(blue)
	w.must(take, Refused)
	w.notify(green) // which withdraws the other
	w.must(take, Refused)
	w.notice(blue, green)
	w.must(take, Refused)
	w.notify(blue, green)
	w.Machine = restore(t, snapshot(t, w.Machine))
	if w.must(take, Committed); w.Feed().HasNotices() {
		t.Errorf("the notices %v still stand", w.Feed().Notices())
	}
}
