package handoff

import (
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// longestClearing is several times what a standby's last rounds and its freeze take on a clear link. A move that takes longer waits for
// something else.
const longestClearing = 100 * time.Millisecond

// A clearing keeps a source's link clear for a standby's freeze. The state of that is too small ever to count as backlogged, and yet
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
