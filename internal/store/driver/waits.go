package driver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// Obstacle is a kind of thing that a drain waits for.
type Obstacle uint8

// Those up to Overdue are faults, and need someone's attention. The rest are what a caller asked for.
const (
	NoRouter Obstacle = iota + 1
	HungHost
	UnmovableTask
	NoTarget
	KeptCheckpoint
	Overdue
	Paused
	OtherDrain
	GroupHeld
	Unplanned
	HostBudget
)

// A Wait is one reason why some of a drain's tasks are not moving.
type Wait struct {
	Obstacle Obstacle
	Host     string  // the hung one, or that of Task
	Task     addr.ID // the first of them
	Tasks    int
	Detail   string
}

// Fault reports whether the drain is blocked by something that nobody asked for.
func (w Wait) Fault() bool { return w.Obstacle <= Overdue }

const (
	maxWaits  = 100 // that are listed for one drain
	waitsLife = 250 * time.Millisecond
	// waitsLifePerTask keeps the search under a hundredth of the leader's time.
	waitsLifePerTask = 20 * time.Microsecond
)

// Waits returns what an open drain waits for, faults first. Only the leader knows. Finding out takes time in
// proportion to the tasks that are left, so an answer stands for a while, or until the plan changes.
func (d *Driver) Waits(now time.Time, drain *state.Drain) []Wait {
	if d.leader == nil || drain.Ended || d.leader.drains[drain] == nil {
		return nil
	}
	r := d.leader.drains[drain]
	if now.Sub(r.waitsAt) >= waitsLife+time.Duration(drain.Total)*waitsLifePerTask {
		r.waits, r.waitsAt = r.findWaits(now), now
	}
	return r.waits
}

func (r *drainer) findWaits(now time.Time) []Wait {
	if r.drain.Queued {
		why := cmp.Or(r.m.QueueWait(r.drain), "the budget of hosts has just let it begin")
		return []Wait{{Obstacle: HostBudget, Tasks: int(r.drain.Total), Detail: why}}
	}
	type cause struct {
		obstacle Obstacle
		subject  any
	}
	var all []Wait
	places, searches := make(map[cause]int), make(map[search]string)
	note := func(task addr.ID, on *state.Host) {
		obstacle, subject := r.obstacle(now, task, on, searches)
		if obstacle == 0 && r.drain.Deadline > 0 && r.timeLeft(now) < 0 {
			obstacle, subject = Overdue, task
		}
		if obstacle == 0 {
			return
		}
		i, known := places[cause{obstacle, subject}]
		if !known {
			i, places[cause{obstacle, subject}] = len(all), len(all)
			all = append(all, describe(obstacle, subject, task, on))
		}
		all[i].Tasks++
	}
	for _, s := range r.emptying() {
		for _, task := range r.m.ListedOn(s.host) {
			if !s.host.Pins(task) {
				note(task, s.host)
			}
		}
		for _, task := range s.host.CheckpointedTasks() {
			all = append(all, r.checkpointWait(task, s.host))
		}
	}
	if now.Sub(r.routed) < unroutedAfter {
		all = append(all, r.gatewayWaits(now)...)
	} else if len(all) == 0 { // and so no emptied host becomes safe
		all = append(all, Wait{Obstacle: NoRouter, Detail: "no router serves, so senders cannot be told where the tasks went"})
	}
	slices.SortStableFunc(all, func(a, b Wait) int { return cmp.Compare(a.Obstacle, b.Obstacle) })
	return all[:min(len(all), maxWaits)]
}

// obstacle returns what keeps a task on one of the drain's hosts, or zero. Tasks with one subject share a Wait.
func (r *drainer) obstacle(now time.Time, task addr.ID, on *state.Host, known map[search]string) (_ Obstacle, subject any) {
	t, mv := r.drain.Task(task), r.m.MoveOf(task)
	a := r.known(task)
	cold := r.goesCold(t, a)
	outOfReach := r.whyOutOfReach(t.For(cold), on)
	switch {
	case mv != nil && !mv.SourceGone && r.hung(now, mv.From):
		return HungHost, r.m.Host(mv.From)
	case mv != nil && !mv.TargetGone && r.hung(now, mv.To):
		return HungHost, r.m.Host(mv.To)
	case mv == nil && r.hung(now, on.ID) && !r.tooOld(on):
		return HungHost, on
	case now.Sub(r.routed) >= unroutedAfter:
		return NoRouter, nil
	case outOfReach != "" && !t.Spent(cold) && !r.drain.Paused:
		return NoTarget, outOfReach
	case mv != nil:
		return 0, nil
	case r.drain.Mode != state.MoveNone && on.MovedBy() != r.drain:
		return OtherDrain, on.MovedBy()
	case t.Spent(cold):
		return UnmovableTask, fmt.Sprintf("task %v cannot be moved: %s%s", task, t.Detail, coldHint(t, a))
	case !r.m.Covers(r.drain, t):
		return Unplanned, "are not the drain's to move; plan, move or delete them"
	case a.Scheduled:
		return Unplanned, "can be moved only by their scheduler"
	case r.drain.Paused:
		return Paused, nil
	case r.tooOld(on):
		return HungHost, tooOldHost{on}
	case on.HeldGroup(task) != "":
		return GroupHeld, on.HeldGroup(task)
	case t.NoTarget:
		if why := r.whyNoTarget(t, on, known); why != "" {
			return NoTarget, why
		}
		if _, lack, _ := r.place(now, t, a.AtTarget(cold)); lack != "" {
			return NoTarget, lack
		}
	}
	return 0, nil
}

// coldHint ends the reason why a task is unmovable.
func coldHint(t state.DrainTask, a *assessed) string {
	switch {
	case a.Cold == wire.ColdForbidden && !t.Cold:
		return "; " + a.Cold.WhyNot()
	case a.Cold.Possible() && !t.Cold:
		return "; the drain could move it cold, if that were allowed"
	}
	return ""
}

// A search for a target may visit every host, so tasks that are alike in these ways share one.
type search struct {
	from            *state.Host
	to, kind, first string
}

func (r *drainer) whyNoTarget(t state.DrainTask, on *state.Host, known map[search]string) string {
	s := search{on, t.To, r.m.Kind(t.Task), t.Detail}
	if _, ok := known[s]; !ok {
		known[s] = r.m.WhyNoTarget(r.drain, t)
	}
	return known[s]
}

// A tooOldHost answers, but gets no work until it is upgraded.
type tooOldHost struct{ *state.Host }

func describe(obstacle Obstacle, subject any, task addr.ID, on *state.Host) Wait {
	w := Wait{Obstacle: obstacle, Host: on.Name, Task: task}
	switch obstacle {
	case NoRouter:
		w.Detail = "no router serves, and a move would stall its task's connections"
	case HungHost:
		if _, old := subject.(tooOldHost); old {
			w.Detail = fmt.Sprintf("host %q runs a release that is older than the cluster version; upgrade it", w.Host)
			break
		}
		w.Host = subject.(*state.Host).Name
		w.Detail = fmt.Sprintf("host %q does not answer; bring it back, or state that it is off", w.Host)
	case UnmovableTask:
		w.Detail = fmt.Sprint(subject, "; move or delete it, or resume the drain to try again")
	case NoTarget:
		w.Detail = fmt.Sprint("there is no target: ", subject)
	case Overdue:
		w.Detail = fmt.Sprintf("the deadline has passed, and task %v has not left", task)
	case Paused:
		w.Detail = "the drain is paused"
	case OtherDrain:
		w.Detail = fmt.Sprintf("drain %s came first, and moves these tasks", subject.(*state.Drain).ID())
	case GroupHeld:
		w.Detail = fmt.Sprintf("group %q has a limit of 0", subject)
	case Unplanned:
		w.Detail = fmt.Sprint("these tasks ", subject)
	}
	return w
}

func (r *drainer) checkpointWait(task addr.ID, on *state.Host) Wait {
	return Wait{Obstacle: KeptCheckpoint, Host: on.Name, Task: task, Tasks: 1, Detail: r.m.CheckpointWait(task, on)}
}

// A BlockedDrain is an open drain, and the first fault that holds it up.
type BlockedDrain struct {
	ID string
	Wait
}

// BlockedDrains returns them, oldest first. Only the leader knows of any.
func (d *Driver) BlockedDrains(now time.Time) []BlockedDrain {
	var all []BlockedDrain
	for _, drain := range d.m.Drains() {
		if waits := d.Waits(now, drain); len(waits) > 0 && waits[0].Fault() {
			all = append(all, BlockedDrain{drain.ID(), waits[0]})
		}
	}
	return all
}
