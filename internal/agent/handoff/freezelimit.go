package handoff

import (
	"fmt"
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// thawTimeout is how long a source holds back its word on an aborted move while the cancelled checkpoint goes on. The
// word has the whole freeze if the task runs by then. A checkpoint that hangs must not keep the move open.
const thawTimeout = 2 * time.Second

// A freezeLimit holds a live move to its greatest stall, and times its freeze.
type freezeLimit struct {
	asked time.Duration // by the move's caller, or zero
	// timer aborts a freeze that has reached the limit. After an abort it runs for thawTimeout.
	timer timer.Timer
	// running says that the freeze has begun, and has yet to be counted.
	running bool
}

// limitForecast turns a forecast that is too long into an obstacle.
func (k *Keeper) limitForecast(mv *move, a *wire.Assessment) {
	if !mv.cold {
		a.LimitStall(mv.out.limit.asked)
	}
}

// limitFreeze is called as a freeze begins. Until the release, an abort always ends the stall sooner than the move would.
// The default limit aborts nothing: another try would most likely take as long, and only add its stall to this one.
func (k *Keeper) limitFreeze(now time.Time, mv *move) {
	l := &mv.out.limit
	l.running = true
	limit := mv.out.assessment.StallLimit(l.asked)
	if mv.cold || limit == 0 {
		return
	}
	l.timer.Fire = func(now time.Time) {
		k.keep(now, mv, wire.CauseStalled, fmt.Sprintf("its freeze reached the limit of %v", limit))
	}
	k.timers.Set(&l.timer, now.Add(limit))
}

// settleFreeze follows the source's decision. A released task's freeze goes on at the target, and a kept one's until it runs.
func (k *Keeper) settleFreeze(now time.Time, mv *move) {
	l := &mv.out.limit
	k.timers.Stop(&l.timer)
	if !l.running {
		return
	}
	if mv.phase != kept {
		k.endFreeze(now, mv)
		return
	}
	mv.frozen = now.Sub(mv.out.frozenAt)
	if hung := mv.frozen >= StepPatience; mv.task.state == freezing && !mv.cold && !hung {
		l.timer.Fire = func(now time.Time) {
			mv.frozen = now.Sub(mv.out.frozenAt)
			k.reportNews()
		}
		k.timers.Set(&l.timer, now.Add(thawTimeout))
	}
}

// thawing reports whether a task that has been kept is about to run again, and so its freeze is not yet known.
func (mv *move) thawing() bool {
	return mv.task != nil && (mv.task.state == resuming || mv.task.state == frozen && mv.task.awaitsStore ||
		mv.task.state == freezing && mv.out.limit.timer.Pending())
}

// endFreeze counts a source's freeze, once.
func (k *Keeper) endFreeze(now time.Time, mv *move) {
	if mv.out == nil || !mv.out.limit.running {
		return
	}
	k.timers.Stop(&mv.out.limit.timer)
	mv.out.limit.running, mv.frozen = false, now.Sub(mv.out.frozenAt)
	k.stats.FreezeTimes.Observe(mv.frozen)
}

// seenFrozen returns what a target knows of its task's freeze. The source knows of more, but may not be heard.
func (mv *move) seenFrozen(now time.Time) time.Duration {
	switch {
	case !mv.in.firstChunk.IsZero():
		return max(now.Sub(mv.in.firstChunk), wire.PerhapsFrozen)
	case mv.phase == ready:
		return wire.PerhapsFrozen
	}
	return 0
}
