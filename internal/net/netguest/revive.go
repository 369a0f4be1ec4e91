package netguest

import (
	"errors"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/tcpstate"
	"perch.example/perch/internal/task/records"
)

// Whole implements agent.Revivable. Only a mover makes a second copy.
func (g *guest) Whole() bool { return g.way == carried && !g.left }

// Revive implements agent.Revivable. The keeper is about to save the new epoch, so the next process must find the copy by it.
func (g *guest) Revive(time.Time) {
	g.revived, g.ending.Revived = true, g.port.Epoch()
	if err := g.runtime.saveEnding(g.ending); err != nil {
		g.runtime.cfg.Logger.Warn("cannot save the task's new epoch, which a restart would forget", "task", g.port.ID(), "error", err)
	}
}

// inheritEnding takes the one that the last process left for a copy, or returns nil.
func (r *Runtime) inheritEnding(id addr.ID, epoch uint32) *ending {
	name := records.EndingName(id, epoch)
	found := r.inherited[name]
	delete(r.inherited, name)
	for name, e := range r.inherited {
		if e.Task.ID == id && e.Revived == epoch {
			delete(r.inherited, name)
			return e
		}
	}
	return found
}

// renew brings a revived copy under its new epoch, and resets its connections. It runs in a chore, and may be repeated.
func (g *guest) renew() error {
	r, e, epoch := g.runtime, g.ending, g.port.Epoch()
	if err := g.reopen(epoch); err != nil {
		return err
	}
	g.mend()
	var err error
	if g.outbox, err = g.tap.Reset(); err != nil {
		return fmt.Errorf("reset the task's connections: %w", err)
	}
	old := *e
	e.Epoch, e.Revived = epoch, 0
	if err := r.saveEnding(e); err != nil {
		r.cfg.Logger.Warn("cannot save the task's resumption, which a restart would forget", "task", e.Task.ID, "error", err)
	}
	r.forgetEnding(&old)
	return nil
}

// reopen opens the device as a new process would, which drops its queue and all that the tap knows.
func (g *guest) reopen(epoch uint32) error {
	r := g.runtime
	g.connecting.Lock()
	err := g.disconnect("")
	r.cfg.Enter(func(time.Time) { g.tap, g.newcomer = tap{tcpstate.NewWatch(g.port.ID())}, false })
	if a := g.ending.Attachment; a != nil && err == nil {
		err = r.cfg.Machine.Update(*a, func(a *netns.Attachment) { a.Epoch = epoch })
		a.Epoch = epoch
	}
	g.connecting.Unlock()
	if err == nil || errors.Is(err, netns.ErrNotAttached) { // the mover's Resume may attach another
		_, err = g.connect()
	}
	return err
}
