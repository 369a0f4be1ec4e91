package driver

import (
	"cmp"
	"math"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// This file decides how each of a drain's tasks goes: to which host, and live or cold.

const (
	// A drain whose tasks must start in some order waits up to surveyFor to hear of them all. Any other starts each task as
	// soon as it has heard of that one.
	surveyFor = time.Second
	// A task that is offered again is assessed again, if it was last that long ago.
	assessmentLife = 5 * time.Second
	// Under a deadline, a check that has failed is repeated after recheckAfter.
	recheckAfter = time.Second
	// A task goes cold for an obstacle only if a check found that within pinnedLife, or a move failed within unmovableLife,
	// which outlasts the pause after a failure. After maxDoubts it goes anyway, or a long queue could make each finding stale.
	pinnedLife, unmovableLife = 2 * time.Second, 10 * time.Second
	maxDoubts                 = 3

	// Under a deadline, a cold move is allowed the task's stop timeout, the time for its host's files at coldRate bytes
	// a second or its link's lower speed, and coldSlack to start the task and call the host safe.
	coldRate  = 50 << 20
	coldSlack = 5 * time.Second
)

// survey holds what a drain's sources have said of their tasks.
type survey struct {
	assessed      map[addr.ID]*assessed
	obstacles     map[addr.ID]obstacleDoubt
	hungMoves     map[addr.ID]hungMove
	unanswered    int
	surveyEnds    time.Time
	inOrder       bool   // the plan gives some task an order, or some task is large
	allowedCold   bool   // as of the last replan
	measuredUnder uint64 // the drain's bandwidth, likewise
}

// An obstacleDoubt says how far the leader trusts that a task still cannot move live.
type obstacleDoubt struct {
	metAt time.Time // when its last move aborted; zero if that was under another leader, or other settings
	times int       // that it has been checked or tried again
}

type assessed struct {
	wire.Assessment
	at      time.Time // zero while the source is being asked
	failed  bool      // the check drew no answer, or failed, so nothing is known
	hurried bool      // the deadline leaves no more time for a live move
}

// assessment returns nil while a task's host is being asked, and offers the task when it has answered. A task that has
// no size gets a zero one, and so does a task whose host is silent: its move is checked there in any case.
func (r *drainer) assessment(task addr.ID, on *state.Host) *assessed {
	if !r.measured(task, on) {
		return unmeasured
	}
	a := r.assessed[task]
	if a == nil {
		a = new(assessed)
		r.assessed[task] = a
	} else if a.at.IsZero() {
		return nil
	} else if a.hurried || a.Scheduled || r.now.Sub(a.at) < assessmentLife {
		return a
	}
	a.at = time.Time{}
	r.unanswered++
	r.checkInTurn(awaitedCheck{task, a}, r.source(on.ID))
	return nil
}

// ask checks a task whose assessment is awaited, and offers the task when its host has answered.
func (r *drainer) ask(now time.Time, c awaitedCheck, s *source) {
	task, a := c.task, c.assessed
	s.lookahead.underWay++
	r.Check(now, s.host.ID, wire.Check{Task: task}, func(now time.Time, reply wire.CheckReply, err error) {
		a.Assessment, a.at, a.failed = reply.Assessment, now, err != nil || reply.Assessment.Failed
		r.inOrder = r.inOrder || a.Size.Bytes() > schedule.LargeTask
		r.unanswered--
		s.lookahead.underWay--
		if !r.ended {
			a.hurried = r.outOfTime(now, s, task, a)
			r.offer(task)
			r.lookAhead(now, s)
			r.queue.Kick(now)
		}
	})
}

// askWhoMeasures saves a new leader the wait for the roll call.
func (r *drainer) askWhoMeasures(now time.Time) {
	for _, s := range r.emptying() {
		if r.roomOf(s.host) == nil {
			r.contact(now, s.host)
		}
	}
}

// reassess has a task's host asked again when the task is next offered.
func (r *drainer) reassess(task addr.ID) {
	if a := r.assessed[task]; a != nil && !a.at.IsZero() && !a.Scheduled {
		delete(r.assessed, task)
	}
}

var unmeasured = new(assessed)

func (r *drainer) known(task addr.ID) *assessed {
	if a := r.assessed[task]; a != nil {
		return a
	}
	return unmeasured
}

func (r *drainer) surveying() bool {
	return r.inOrder && r.unanswered > 0 && r.now.Before(r.surveyEnds)
}

// goesCold reports whether a task's next move is cold.
func (r *drainer) goesCold(t state.DrainTask, a *assessed) bool {
	needed := a.hurried || a.Pinned() || t.LiveFailed(func() bool { return r.hasUntriedHost(t, a.AtTarget(false)) })
	return needed && a.Cold.Allowed(r.drain.AllowsCold())
}

// eviction returns the command that begins a task's move, or nil if there is nothing to tell the log yet. beside is the
// target of its source's run, or zero.
func (r *drainer) eviction(now time.Time, t state.DrainTask, on *state.Host, beside state.HostID) *state.Evict {
	a := r.known(t.Task)
	op := &state.Evict{Drain: r.drain.Key(), Task: t.Task, Cold: r.goesCold(t, a)}
	if op.Cold && !r.confirmCold(now, t, a, op) {
		return nil
	}
	if op.Cold && !t.Cold {
		r.noteLiveFailures(t)
	}
	t = t.For(op.Cold)
	if on.HeldGroup(t.Task) != "" || t.NoTarget {
		// The log need not hear of a task that another drain holds, or again of one that has no target.
		if to, _ := r.m.Target(r.drain, t); to == nil {
			return nil
		}
	}
	need := a.AtTarget(op.Cold)
	if need == (wire.Resources{}) {
		op.To = r.placeUnsized(now, t, beside)
		return op
	}
	to, lack, wait := r.place(now, t, need)
	if to == nil {
		if op.NoRoom = lack; wait || t.NoTarget {
			return nil
		}
		return op
	}
	op.To = to.ID
	if room := r.roomOf(to); room != nil {
		r.endPromise(t.Task)
		room.promised, r.promises[t.Task] = room.promised.Plus(a.Held()), promise{room, a.Held()}
	}
	return op
}

// confirmCold keeps a task from losing its memory to an obstacle that has passed while it waited for its turn. It reports
// false if the source must first be asked again, and it may turn op into another live try.
func (r *drainer) confirmCold(now time.Time, t state.DrainTask, a *assessed, op *state.Evict) bool {
	doubt := r.obstacles[t.Task]
	switch {
	case a.hurried || t.Cold || doubt.times >= maxDoubts:
		return true
	case a.Pinned() && now.Sub(a.at) >= pinnedLife:
		r.obstacles[t.Task], r.aborted[t.Task] = obstacleDoubt{doubt.metAt, doubt.times + 1}, true // it has had its turn
		r.reassess(t.Task)
		return false
	case !a.Pinned() && t.Unmovable && now.Sub(doubt.metAt) >= unmovableLife && r.m.Version() >= version.V8:
		r.obstacles[t.Task] = obstacleDoubt{doubt.metAt, doubt.times + 1}
		op.Cold, op.Again = false, true
	}
	return true
}

// timeLeft is for a drain that has a deadline.
func (r *drainer) timeLeft(now time.Time) time.Duration {
	return r.drain.Deadline - r.m.Since(r.drain.Begun) - now.Sub(r.stamped)
}

func (r *drainer) outOfTime(now time.Time, s *source, task addr.ID, a *assessed) bool {
	left, copyTime := r.timeLeft(now)+r.hungMoves[task].overrun, s.copyTime
	if copyTime/2 > left && !a.hurried { // Either the speed misleads, or going cold now would save nothing.
		copyTime = s.leastCopyTime
	}
	if r.drain.Deadline == 0 || !MustGoCold(&a.Assessment, copyTime, left) {
		return false
	}
	// A cold move sends the files again, so on a slow link live moves that are far enough along do better.
	return a.hurried || s.liveTime == 0 || s.liveTime > s.copyTime
}

// MustGoCold reports whether the time that is left only covers a task's cold move. Its host's files take copyTime.
func MustGoCold(a *wire.Assessment, copyTime, left time.Duration) bool {
	return a.Cold.Possible() && left <= a.StopTimeout+copyTime+coldSlack
}

// CopyRate returns the bytes a second that a deadline expects of a host, given its share of the drain's bandwidth or zero.
func CopyRate(share uint64) float64 { return float64(min(cmp.Or(share, coldRate), coldRate)) }

// CopyTime returns how long so many bytes take at a rate.
func CopyTime(bytes, rate float64) time.Duration {
	return time.Duration(min(bytes/rate*float64(time.Second), math.MaxInt64/2))
}

// timeCopies works out how long a host's tasks would take to send.
func (r *drainer) timeCopies(now time.Time, s *source, tasks []addr.ID) {
	room := r.roomOf(s.host)
	var files, live float64
	for _, task := range tasks {
		files, live = files+float64(r.known(task).Size.Disk), live+float64(r.copyOf(room, task).Left)
	}
	rate := CopyRate(r.bandwidth(now, s.host))
	s.leastCopyTime = CopyTime(files, rate)
	if measured, ok := room.speed.rate(r.timeLeft(now)); ok {
		rate = min(rate, measured)
	}
	if s.copyTime, s.liveTime = CopyTime(files, rate), 0; rate < coldRate && room.speed.flows(now) {
		s.liveTime = max(CopyTime(live, rate), 1)
	}
}

// keepDeadline has each task go cold when only the time for that is left, and takes back its live move.
func (r *drainer) keepDeadline(now time.Time) {
	if r.drain.Paused {
		return
	}
	for _, s := range r.emptying() {
		if r.drain.Deadline != 0 {
			r.cancelArrivals(now, s.host)
			r.lookAhead(now, s)
		}
		if r.roomOf(s.host) == nil || s.briefing.underWay() || (r.drain.Deadline == 0 && !s.Hurried) {
			continue
		}
		tasks := r.busiestFirst(s.host)
		for _, task := range tasks {
			if a := r.known(task); a.failed && now.Sub(a.at) >= recheckAfter { // or the task could never go cold
				r.reassess(task)
			}
			if r.assessed[task] == nil { // as when an earlier leader began its move
				r.assessment(task, s.host)
			}
		}
		r.timeCopies(now, s, tasks)
		if r.drain.Deadline != 0 {
			r.leaveHungTargets(now, s, tasks)
		}
		s.Hurried = false
		for _, task := range tasks {
			if a := r.known(task); r.outOfTime(now, s, task, a) {
				r.hurry(s, task, a)
			} else if a.hurried { // the deadline was put off
				a.hurried = false
			}
		}
	}
}

// cancelArrivals takes back the moves to a host that is about to end, since their tasks would have to move again in what
// time is left. It spares a task that flees from a much nearer deadline, which gains time by arriving, and a cold
// move under any deadline, which allows for only one stop.
func (r *drainer) cancelArrivals(now time.Time, h *state.Host) {
	for _, mv := range h.Moves() {
		if mv.To != h.ID || mv.SourceGone {
			continue
		}
		source := r.drains[r.m.Host(mv.From).MovedBy()]
		flees := source != nil && source.drain.Deadline != 0 && (mv.Cold() || source.timeLeft(now) <= r.timeLeft(now)/2)
		if !flees {
			r.cancelMove(mv, state.DeadlineNear)
		}
	}
}

// mayReplace reports whether the deadline may take a move back, in order to begin a cold or a live one. It may take a
// scheduler's too, but only if this drain could then move the task itself.
func (r *drainer) mayReplace(mv *state.Move, cold bool) bool {
	if mv.Drain == r.drain.Key() {
		return true
	}
	t, a, from := r.drain.Task(mv.Task.ID).For(cold), r.known(mv.Task.ID), r.m.Host(mv.From)
	if from.MovedBy() != r.drain || !r.m.Covers(r.drain, t) || t.Unmovable || from.HeldGroup(t.Task) != "" || a.at.IsZero() || a.Scheduled {
		return false
	}
	to, refusal := r.m.TargetAmong(r.drain, t, func(h *state.Host) bool {
		room := r.roomOf(h)
		return h.ID == mv.To || !r.outOfReach(t.Task, h.ID) && (room == nil || room.free.Holds(a.AtTarget(cold)))
	}, nil)
	return to != nil || refusal.Reason == state.Overloaded
}

func (r *drainer) hurry(s *source, task addr.ID, a *assessed) {
	if mv := r.m.MoveOf(task); mv != nil && !mv.Cold() && r.mayReplace(mv, true) {
		if s.copyTime <= r.timeLeft(r.now) { // At a lower speed the same target is sure to be too late, and another may not be.
			r.noteFlow(mv)
		}
		r.cancelMove(mv, state.DeadlineNear)
	}
	if s.Hurried = true; !a.hurried {
		a.hurried = true
		r.offer(task)
	}
}
