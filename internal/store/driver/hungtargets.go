package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// A source waits 30 s for a target that answers but makes no progress, as one whose disk hangs. A deadline may not have that long.
// So the source says early which moves are held up, and the leader takes one back if another host could have its task in time.
//
// A target that is only slow looks the same, and the others may be as slow. So the move is left until the last moment at which a
// quick host could still have the task. A target that went on only then could hardly finish in time either.

// switchTime is what it takes to cancel a move, and for a quick host to begin the next.
const switchTime = 2 * time.Second

// The next host need not be quick, so it gets at least a third as long as the first has had.
const waitPerSpare = 3

// leaveHungTargets does that once for a task at most. tasks are all of the source's.
func (r *drainer) leaveHungTargets(now time.Time, s *source, tasks []addr.ID) {
	for _, id := range r.roomOf(s.host).heldUp {
		mv := r.m.Move(id)
		if mv == nil || mv.From != s.host.ID || mv.Drain != r.drain.Key() {
			continue
		}
		t, a := r.drain.Task(mv.Task.ID).For(mv.Cold()), r.known(mv.Task.ID)
		needed := coldSlack
		if a.Cold.Possible() { // so a live move must end before it would go cold
			needed += a.StopTimeout + s.copyTime
		}
		nextMove := switchTime
		if !mv.Cold() {
			nextMove += r.liveCopyTime(now, s, tasks)
		}
		age := r.m.Since(mv.Begun) + now.Sub(r.stamped)
		needed += max(nextMove, age/waitPerSpare)
		if r.timeLeft(now) > needed || len(t.FailedAt) > 0 || t.To != "" {
			continue
		}
		t.FailedAt = append(slices.Clip(t.FailedAt), mv.To)
		if r.hasUntriedHost(t, a.AtTarget(mv.Cold())) {
			r.cancelMove(mv, state.TargetSlow)
		}
	}
}

// liveCopyTime returns how long it would take to copy some of a source's tasks from the start.
func (r *drainer) liveCopyTime(now time.Time, s *source, tasks []addr.ID) time.Duration {
	var bytes float64
	for _, task := range tasks {
		bytes += float64(r.known(task).Size.Bytes())
	}
	return CopyTime(bytes, CopyRate(r.bandwidth(now, s.host)))
}
