package driver

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// The log holds neither silence nor a lack of time against a target. So a host behind a cut link would stay the only one
// that has never failed a task, and get every try. The leader therefore counts those tries too, in order to rank targets.

const (
	// A failure or a silence gives a target fullMark. A move that only ran out of time may not have been its fault.
	fullMark, halfMark = 2, 1
	// A target that has left a task's moves unanswered for reachTimeout no longer keeps that task from going cold.
	reachTimeout = 30 * time.Second
)

// unanswered is what one target has left of one task's moves.
type unanswered struct {
	marks int
	// Every move there has met silence from silentSince to silentUntil. Both are zero if the last one did not.
	silentSince, silentUntil time.Time
}

func (r *drainer) noteUnanswered(now time.Time, mv state.ClosedMove) {
	task := mv.Task.ID
	was := r.unansweredAt[task][mv.To]
	next := unanswered{marks: was.marks}
	switch mv.Cause {
	case state.TargetSilent:
		next = unanswered{was.marks + fullMark, was.silentSince, now}
		if was.silentSince.IsZero() {
			next.silentSince = now
		}
	case state.DeadlineNear:
		next.marks += halfMark
	}
	if next.marks == 0 {
		return
	}
	if r.unansweredAt[task] == nil {
		r.unansweredAt[task] = make(map[state.HostID]unanswered)
	}
	r.unansweredAt[task][mv.To] = next
}

func (r *drainer) outOfReach(task addr.ID, to state.HostID) bool {
	u := r.unansweredAt[task][to]
	return u.silentUntil.Sub(u.silentSince) >= reachTimeout
}

// leastMarked gives a search more and more hosts to choose from, by their marks for a task, until it finds one.
func (r *drainer) leastMarked(t state.DrainTask, search func(allowed func(*state.Host) bool) *state.Host) *state.Host {
	marks := make(map[state.HostID]int)
	for id, u := range r.unansweredAt[t.Task] {
		marks[id] = u.marks
	}
	if len(marks) > 0 { // or else the log's own ranking by failures is enough
		for _, id := range t.FailedAt {
			marks[id] += fullMark
		}
	}
	for _, fewerThan := range slices.Compact(slices.Sorted(maps.Values(marks))) {
		if h := search(func(h *state.Host) bool { return marks[h.ID] < fewerThan }); h != nil {
			return h
		}
	}
	return search(func(*state.Host) bool { return true })
}

// whyOutOfReach says so if every host that is left for a task does not answer its source, and otherwise returns "".
func (r *drainer) whyOutOfReach(t state.DrainTask, on *state.Host) string {
	if len(r.unansweredAt[t.Task]) == 0 {
		return ""
	}
	next, _ := r.m.Target(r.drain, t)
	other, refusal := r.m.TargetAmong(r.drain, t, func(h *state.Host) bool { return !r.outOfReach(t.Task, h.ID) }, nil)
	if next == nil || other != nil || refusal.Reason == state.Overloaded {
		return ""
	}
	why := fmt.Sprintf("host %q does not answer host %q", next.Name, on.Name)
	if t.Detail != "" {
		why += "; the last move to another failed because " + t.Detail
	}
	return why
}
