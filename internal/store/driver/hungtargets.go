package driver

import (
	"slices"
	"time"

	"perch.example/perch/internal/store/state"
)

// A source waits 30 s for a target that answers but makes no progress, as one whose disk hangs. A deadline may not have that long.
// So the source says early which moves are held up, and the leader takes one back if another host could have its task in time.

// sourceTimeout is the source's own wait, which is handoff.StepPatience.
const sourceTimeout = 30 * time.Second

// leaveHungTargets does that once for a task at most, since its targets may all be merely slow.
func (r *drainer) leaveHungTargets(now time.Time, s *source) {
	for _, id := range r.roomOf(s.host).heldUp {
		mv := r.m.Move(id)
		if mv == nil || mv.From != s.host.ID || mv.Drain != r.drain.Key() {
			continue
		}
		t, a := r.drain.Task(mv.Task.ID).For(mv.Cold()), r.known(mv.Task.ID)
		canWait := r.timeLeft(now) > sourceTimeout+a.StopTimeout+s.copyTime+coldSlack
		if canWait || len(t.FailedAt) > 0 || t.To != "" {
			continue
		}
		t.FailedAt = append(slices.Clip(t.FailedAt), mv.To)
		if r.hasUntriedHost(t, a.AtTarget(mv.Cold())) {
			r.cancelMove(mv, state.TargetSlow)
		}
	}
}
