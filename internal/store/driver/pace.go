package driver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// This file connects package schedule, which decides when moves begin, to the state, the log and the routers.

// DefaultParallel bounds a drain's open moves.
const DefaultParallel = state.MaxOpenMoves / 2

// leastRoom moves may be unannounced whatever a router says.
const leastRoom = 32

// routerNews implements schedule.News.
type routerNews struct{ *Driver }

func (n routerNews) Told(now time.Time, c schedule.Class) addr.Revision { return n.told(now, c) }

func (n routerNews) Room(now time.Time) int {
	if !n.MayMove(now) {
		return 0
	}
	room := math.MaxInt32
	for r := range n.answerable(now) {
		room = min(room, max(int(min(r.served.Room, math.MaxInt32)), leastRoom))
	}
	return room
}

// Terms implements schedule.Owner.
func (r *drainer) Terms() schedule.Terms {
	return schedule.Terms{
		Held: r.drain.Paused || r.drain.Ended || r.surveying(),
		Open: r.open - len(r.stalled), Parallel: r.parallel(),
		Total: int(r.drain.Total), Over: r.over(),
	}
}

// A timing is the two terms that may conflict.
type timing struct{ over, deadline time.Duration }

func (r *drainer) over() time.Duration {
	if r.tooTight == (timing{r.drain.Over, r.drain.Deadline}) {
		return r.shortened
	}
	return r.drain.Over
}

// liveSlack is the least time that a spread leaves for its last live move. A share of the time would be too little when that
// is short, and a move that runs out of it costs its task its memory.
const liveSlack = 5 * time.Second

// fitSpread shortens the spread if the last move would begin too late to be live. The starts then take half of the time
// that there is, which leaves the rest for the moves themselves.
func (r *drainer) fitSpread(now time.Time) {
	if r.drain.Deadline == 0 || r.over() == 0 {
		return
	}
	left, cold := 0, time.Duration(0)
	for _, s := range r.emptying() {
		for _, task := range r.m.TasksOn(s.host) {
			if !r.queue.Has(task) {
				continue
			}
			if left++; r.known(task).Cold.Possible() {
				cold = max(cold, r.known(task).StopTimeout+s.copyTime+coldSlack+liveSlack)
			}
		}
	}
	room := max(r.timeLeft(now)-cold, 0)
	latest := room
	if r.over() != r.drain.Over { // It may have been shortened before every task was assessed and queued.
		latest = room * 3 / 4
	}
	if left > 0 && r.queue.UntilStart(now, left) >= latest {
		gap := room / 2 / time.Duration(left)
		r.shortened = min(r.over(), gap*time.Duration(r.drain.Total))
		r.tooTight = timing{r.drain.Over, r.drain.Deadline}
		r.queue.Retime(now)
		r.queue.Kick(now)
	}
}

// Begin implements schedule.Owner.
func (r *drainer) Begin(now time.Time, start *schedule.Start) bool {
	task := start.Task
	t := r.drain.Task(task)
	on := r.movable(t)
	if on == nil || r.source(on.ID).Host != start.Source {
		return false
	}
	op := r.eviction(now, t, on, start.Target)
	if op == nil {
		r.backOff(now, task)
		return false
	}
	if to := r.m.Host(op.To); to != nil {
		op.Neighbours = r.m.Neighbours(task, to)
	}
	start.Target = op.To
	delete(r.aborted, task)
	r.propose(op, func(now time.Time, o state.Outcome, err error) {
		r.logged(now, start, o, err)
		if o.Status != state.Open {
			r.endPromise(task)
		}
		switch {
		case err != nil || o.Reason == state.Overloaded:
			r.retry(now, task, busyBackOff)
		case o.Reason == state.NoTarget:
			r.backOff(now, task)
		case o.Status != state.Open: // a pause, or a change of the plan or the target, got in first
			r.offer(task)
		}
		r.lookAheadOfStart(now, r.source(on.ID))
		r.queue.Kick(now)
	})
	return true
}

// logged takes the log's answer to the start of any move.
func (l *leader) logged(now time.Time, start *schedule.Start, o state.Outcome, err error) {
	mv := l.m.Move(o.Move)
	if err != nil || o.Status != state.Open || l.ended {
		mv = nil
	}
	l.scheduler.Logged(now, start, mv)
	if mv != nil {
		l.await(now, &announcement{revision: mv.ID, done: func(now time.Time) { l.scheduler.Ordered(now, start) }}, mv.From, mv.To)
	}
}

// hearSource takes a source's fresh report.
func (r *drainer) hearSource(now time.Time, s *source, report *wire.Report) {
	r.noteAnswer(now)
	r.boundBriefing(now, s)
	r.queue.Hear(now, s.Host, report.Queued, report.Applied == s.host.LastOrder())
}

// Bound returns the limit that binds an open drain, and for how long each has under this leader.
func (d *Driver) Bound(now time.Time, drain *state.Drain) (schedule.Limit, schedule.Times) {
	if d.leader == nil || d.leader.drains[drain] == nil {
		return schedule.None, schedule.Times{}
	}
	return d.leader.drains[drain].queue.Bound(now)
}

// parallel is the least limit that a start may meet when the log applies it.
func (r *drainer) parallel() int {
	least := cmp.Or(r.drain.Parallel, DefaultParallel)
	for _, limit := range r.coming {
		least = min(least, limit)
	}
	return int(least)
}

// anticipate is given each request as it is proposed. The function that it returns must be called once the log is done with that.
func (l *leader) anticipate(op state.Op) (logged func(time.Time)) {
	if update, ok := op.(*state.UpdateDrain); ok && update.Parallel != nil {
		if r := l.drains[l.m.DrainWithID(update.ID)]; r != nil {
			limit := cmp.Or(*update.Parallel, DefaultParallel)
			r.coming = append(r.coming, limit)
			return func(now time.Time) {
				at := slices.Index(r.coming, limit)
				r.coming = slices.Delete(r.coming, at, at+1)
				r.queue.Kick(now)
			}
		}
	}
	return func(time.Time) {}
}

// MayMove reports whether a move may begin. A task that arrives on a host needs a router to find its peers
// from there, so with none in reach a move would stall streams that work.
func (d *Driver) MayMove(now time.Time) bool { return d.routable(now) > 0 }
