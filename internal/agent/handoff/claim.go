package handoff

import (
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// When a task resumes in a move, the other host still has a whole copy, which is revived if this one dies. Both have the
// messages that were acknowledged and unread at the freeze. So this host claims those, and the task gets them only once
// the other has yielded its copy, or the store has closed the move.

// A Withholder is a Guest that can keep such messages from its task.
type Withholder interface {
	// Withhold comes before Resume, and reports whether there are any.
	Withhold() bool
	// Disclose lets the task have them.
	Disclose(now time.Time)
}

type claim struct {
	retry timer.Timer
	wait  time.Duration
}

// withhold comes before a move's task resumes.
func (k *Keeper) withhold(mv *move) {
	twinned := mv.phase == starting && k.Version() >= version.V5 || mv.phase == kept && mv.out.sentAll
	if guest, can := mv.task.guest.(Withholder); can && twinned && guest.Withhold() {
		mv.claim = &claim{wait: firstHandoffRetry}
		mv.claim.retry.Fire = func(now time.Time) { k.sendClaim(now, mv) }
	}
}

// sendClaim waits until the task runs, since the other copy is needed if it fails to.
func (k *Keeper) sendClaim(now time.Time, mv *move) {
	if c := mv.claim; c != nil && mv.task.state != gone {
		k.tell(mv, wire.Handoff{Step: wire.StepRunning, Busy: true})
		k.timers.Set(&c.retry, now.Add(c.wait))
		c.wait = min(2*c.wait, maxHandoffRetry)
	}
}

// yield answers a claim, unless the store may have been promised this host's copy.
func (k *Keeper) yield(mv *move) {
	if mv.task == nil || mv.abandoned || k.checkpointOf(mv.task) != nil {
		return
	}
	mv.yielded = true
	k.tell(mv, wire.Handoff{Step: wire.StepYield})
}

// disclose ends a move's claim, if it has one.
func (k *Keeper) disclose(now time.Time, mv *move) {
	if mv.claim == nil {
		return
	}
	k.timers.Stop(&mv.claim.retry)
	mv.claim = nil
	if guest, runs := mv.task.guest.(Withholder); runs {
		guest.Disclose(now)
	}
}
