package netguest

import (
	"time"

	"golang.org/x/sys/unix"
)

// A freeze can outlast its agent, and is then at its longest. So its start is saved with the copy's ending.

// sinceBoot reads a clock that all of the agent's processes share, and that nobody can set.
func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It cannot fail.
	return time.Duration(now.Nano())
}

// noteFreeze begins to save that the freeze has begun, beside the mover's step. Nothing else may save the ending before await returns.
func (g *guest) noteFreeze() (await func()) {
	g.ending.FrozenAt = sinceBoot()
	e, saved := *g.ending, make(chan struct{})
	go func() {
		defer close(saved)
		if err := g.runtime.saveEnding(&e); err != nil {
			g.runtime.cfg.Logger.Warn("cannot note the start of a task's freeze, which a restart would forget", "task", e.Task.ID, "error", err)
		}
	}()
	return func() { <-saved }
}

// recallFreeze tells the keeper what the agent's last process has noted.
func (g *guest) recallFreeze(now time.Time) {
	if e := g.ending; e.FrozenAt != 0 {
		g.port.WasFrozen(now.Add(e.FrozenAt-sinceBoot()), e.Task.Cold)
	}
}
