package handoff

import (
	"slices"
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// longestClearing is several times what a standby's last rounds and its freeze take on a clear link. A move that takes longer waits for
// something else.
const longestClearing = 100 * time.Millisecond

// A clearing keeps a source's link, or a target's, clear for a standby's freeze. The state of that is too small ever to count as backlogged, and yet
// it and the release would each wait behind all that other copies have queued. So those pause from the move's turn, which gives the
// queue the last rounds to empty in. Large copies go on, since a pause would look like a slow link to them, and throttle their tasks.
type clearing struct {
	// move is nil unless the link is being kept clear. timer ends that.
	move  *move
	timer timer.Timer
}

// clearLink comes at a move's turn to freeze.
func (k *Keeper) clearLink(now time.Time, mv *move) {
	if mv.out.assessment.Engine.Name != wire.Standby {
		return
	}
	k.link.clearing.move = mv
	k.timers.Set(&k.link.clearing.timer, now.Add(longestClearing))
	k.pausePrefaces(true)
}

// endClearing does nothing unless the link is being kept clear for that move.
func (k *Keeper) endClearing(mv *move) {
	if c := &k.link.clearing; c.move == mv {
		c.move = nil
		k.timers.Stop(&c.timer)
		k.pausePrefaces(false)
	}
}

func (k *Keeper) pausePrefaces(paused bool) {
	for _, mv := range k.moves {
		if mv.out != nil && mv.out.stream != nil {
			mv.out.stream.Pause(paused && mv.phase == asking && !mv.large())
		}
	}
}

// clearIntake comes at an arrival's turn. Its sources pause as they do for a state that waits for the link, and ask until they may go on.
func (k *Keeper) clearIntake(now time.Time, mv *move) {
	if mv.engine.Name != wire.Standby {
		return
	}
	k.intake.clearing.move = mv
	k.timers.Set(&k.intake.clearing.timer, now.Add(longestClearing))
	k.answerPausable(now)
}

// endIntakeClearing does nothing unless the link is being kept clear for that arrival.
func (k *Keeper) endIntakeClearing(now time.Time, mv *move) {
	if c := &k.intake.clearing; c.move == mv {
		c.move = nil
		k.timers.Stop(&c.timer)
		k.answerPausable(now)
	}
}

func (k *Keeper) answerPausable(now time.Time) {
	for _, mv := range k.moves {
		if k.isPausable(mv) {
			k.answerSoon(now, mv)
		}
	}
}

// isPausable reports whether a move is a small arrival that is still being copied.
func (k *Keeper) isPausable(mv *move) bool {
	return mv.phase == expecting && mv.in.inlet != nil && !mv.in.converged && !slices.Contains(k.link.in, mv)
}

// pausesArrival reports whether a move's source should pause for another's freeze.
func (k *Keeper) pausesArrival(mv *move) bool {
	return k.intake.clearing.move != nil && k.isPausable(mv)
}
