package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
)

// A check costs a source about a sixth of a small move. To check all its tasks at once took the cores just when the source
// had the most traffic, and the checks of its last tasks were stale by their moves, and were made again. So a drain
// checks small tasks a little ahead of their moves. See journal/cost-of-a-move.md.

const (
	// A source with up to fewTasks has them all checked at once.
	fewTasks = 8
	// A source has readyAhead checked tasks waiting for their starts, and pacedChecks under way at most.
	readyAhead, pacedChecks = 4, 2
	// One more is checked after each lookaheadInterval without any, so that checks which hang hold up no other.
	lookaheadInterval = time.Second
)

// A lookahead paces the checks of one source's tasks. Beyond those that its next starts need, it checks one more for each start.
// So it has found any large task, which should start early, by the time that half of the tasks have started.
type lookahead struct {
	waiting  []awaitedCheck // in the order in which they were offered
	underWay int
	extra    int // the checks that starts have earned
	interval timer.Timer
}

// An awaitedCheck is a task, with the assessment that its check will fill in.
type awaitedCheck struct {
	task addr.ID
	*assessed
}

// checkInTurn has a task's host asked about it, now or when its move draws near.
func (r *drainer) checkInTurn(c awaitedCheck, s *source) {
	if r.aborted[c.task] { // It has had its turn.
		r.ask(r.now, c, s)
		return
	}
	s.lookahead.waiting = append(s.lookahead.waiting, c)
	r.lookAhead(r.now, s)
}

// lookAheadOfStart follows the start of one of a source's moves.
func (r *drainer) lookAheadOfStart(now time.Time, s *source) {
	if len(s.lookahead.waiting) > 0 {
		s.lookahead.extra++
		r.lookAhead(now, s)
	}
}

// lookAhead sends the checks that are due.
func (r *drainer) lookAhead(now time.Time, s *source) {
	a := &s.lookahead
	for len(a.waiting) > 0 && !r.ended && !r.drain.Ended {
		switch {
		case r.needsAllSizes() || s.host.Tasks() <= fewTasks:
		case a.underWay >= pacedChecks:
			return
		case a.underWay+r.readyOn(s) < readyAhead:
		case a.extra > 0:
			a.extra--
		default:
			return
		}
		r.askNext(now, s)
	}
}

// needsAllSizes reports whether the drain plans by what its sources say of all their tasks.
func (r *drainer) needsAllSizes() bool { return r.inOrder || r.drain.Deadline != 0 }

func (r *drainer) askNext(now time.Time, s *source) {
	a := &s.lookahead
	next := a.waiting[0]
	a.waiting = a.waiting[1:]
	a.interval.Fire = func(now time.Time) {
		if len(a.waiting) > 0 && !r.drain.Ended {
			r.askNext(now, s)
			r.lookAhead(now, s)
		}
	}
	r.timers.Set(&a.interval, now.Add(lookaheadInterval))
	r.ask(now, next, s)
}

// readyOn counts, up to readyAhead, a source's tasks that wait for their starts. A task in a group may wait for that alone,
// and so does not count.
func (r *drainer) readyOn(s *source) (ready int) {
	for _, task := range r.m.TasksOn(s.host) {
		if r.queue.Has(task) && r.drain.Task(task).Group == "" {
			ready++
		}
		if ready == readyAhead {
			break
		}
	}
	return ready
}

// uncheckedBytes estimates the size of a source's tasks that have yet to be checked, by the mean of the others.
func (r *drainer) uncheckedBytes(s *source) uint64 {
	var checked, unchecked, bytes uint64
	for _, task := range r.m.TasksOn(s.host) {
		switch a := r.assessed[task]; {
		case a == nil:
		case a.Size.Bytes() > 0:
			checked, bytes = checked+1, bytes+a.Size.Bytes()
		case a.at.IsZero():
			unchecked++
		}
	}
	return bytes / max(checked, 1) * unchecked
}
