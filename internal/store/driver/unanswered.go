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
	// If its copy was still flowing then, the target is known to be sound and in reach, which no untried host is.
	soundMark = -1
	// A target that has left a task's moves unanswered for reachTimeout no longer keeps that task from going cold.
	reachTimeout = 30 * time.Second
)

// unanswered is what one target has left of one task's moves.
type unanswered struct {
	marks int
	// failedLive says that the target failed one of the task's live moves, which the log forgets once the task goes cold.
	failedLive bool
	// flowed says that the copy of the move that is being cancelled for the deadline was flowing.
	flowed bool
	// Every move there has met silence from silentSince to silentUntil. Both are zero if the last one did not.
	silentSince, silentUntil time.Time
}

func (r *drainer) noteUnanswered(now time.Time, mv state.ClosedMove) {
	task := mv.Task.ID
	was := r.unansweredAt[task][mv.To]
	next := unanswered{marks: was.marks, failedLive: was.failedLive}
	switch mv.Cause {
	case state.TargetSilent:
		next.marks, next.silentSince, next.silentUntil = was.marks+fullMark, was.silentSince, now
		if was.silentSince.IsZero() {
			next.silentSince = now
		}
	case state.TargetSlow:
		if mv.Drain != r.drain.Key() { // The log counts only the drain's own moves.
			next.marks += fullMark
		}
	case state.DeadlineNear:
		next.marks += halfMark
		if was.flowed {
			next.marks = soundMark
		}
	}
	r.setUnanswered(task, mv.To, next)
}

// noteFlow comes as the deadline cancels a move, since its source may no longer list the copy by the time that the move closes.
func (r *drainer) noteFlow(mv *state.Move) {
	room := r.roomOf(r.m.Host(mv.From))
	if room != nil && room.flows(r.now, mv.ID) {
		u := r.unansweredAt[mv.Task.ID][mv.To]
		u.flowed = true
		r.setUnanswered(mv.Task.ID, mv.To, u)
	}
}

// noteLiveFailures comes before a task's first cold move.
func (r *drainer) noteLiveFailures(t state.DrainTask) {
	for _, to := range t.FailedAt {
		u := r.unansweredAt[t.Task][to]
		u.failedLive = true
		r.setUnanswered(t.Task, to, u)
	}
}

func (r *drainer) setUnanswered(task addr.ID, to state.HostID, u unanswered) {
	if u == (unanswered{}) {
		delete(r.unansweredAt[task], to)
		return
	}
	if r.unansweredAt[task] == nil {
		r.unansweredAt[task] = make(map[state.HostID]unanswered)
	}
	r.unansweredAt[task][to] = u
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
		if t.Cold && u.failedLive && u.marks != soundMark {
			marks[id] += fullMark
		}
	}
	if len(marks) > 0 { // or else the log's own ranking by failures is enough
		for _, id := range t.FailedAt {
			marks[id] += fullMark
		}
	}
	levels := slices.Sorted(maps.Values(marks))
	if len(levels) > 0 && levels[0] == soundMark {
		levels[0] = 0 // No host has fewer marks than the sound one, and the untried ones come after it.
	}
	for _, fewerThan := range slices.Compact(levels) {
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
