package netguest

import (
	"errors"
	"time"

	"perch.example/perch/internal/net/netns"
)

// A task is stuck if its mover has failed a Checkpoint, without saying that it touched nothing, and then its Resume.
// Nobody knows whether it works, so it is neither ended nor listed as running, and Resume is tried until it succeeds.
// The fact is in the namespace's record, which outlives the agent.

const firstUnstick, maxUnstick = time.Second, time.Minute

// recordStuck runs in a chore.
func (g *guest) recordStuck(a *netns.Attachment, stuck bool) {
	r := g.runtime
	if a == nil || a.Stuck == stuck {
		return
	}
	a.Stuck = stuck
	err := r.cfg.Machine.Update(*a, func(now *netns.Attachment) { now.Stuck = stuck })
	if errors.Is(err, netns.ErrNotAttached) {
		return
	} else if err != nil {
		r.cfg.Logger.Warn("cannot record whether the task is stuck", "task", a.ID, "error", err)
	}
	r.cfg.Enter(func(now time.Time) { g.showStuck(now, stuck) })
}

// showStuck runs on the loop.
func (g *guest) showStuck(now time.Time, stuck bool) {
	stuck = stuck && !g.stopped
	if g.port.SetStuck(stuck); !stuck {
		g.unstickWait = 0
		g.port.Timers().Stop(&g.unstick)
	} else if !g.unstick.Pending() {
		g.unstickWait = min(max(2*g.unstickWait, firstUnstick), maxUnstick)
		g.port.Timers().Set(&g.unstick, now.Add(g.unstickWait))
	}
}
