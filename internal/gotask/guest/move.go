package guest

import (
	"context"
	"time"

	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/timer"
)

// From large bytes on, a state is gathered off the loop.
const large = 4 << 20

// A task that hurries its peers is ready to freeze once it holds one in settledShare of the segments that it did, or after settleFor.
const (
	settledShare           = 4
	settleEvery, settleFor = time.Millisecond, 10 * time.Millisecond
)

// PrepareOut implements agent.Guest. A task with many busy streams first has their segments acknowledged.
func (g *guest) PrepareOut(_ context.Context, now time.Time, _ agent.StateWriter, done agent.Done) {
	if g.phase != running || g.streams == nil {
		done(now, nil)
		return
	}
	g.begin(now)
	if !g.streams.Hurry() {
		done(now, nil)
		return
	}
	few, end := g.segments()/settledShare, now.Add(settleFor)
	var check timer.Timer
	timers := g.port.Timers() // and not its own, which may be seconds behind
	check.Fire = func(now time.Time) {
		if g.segments() > few && now.Before(end) {
			timers.Set(&check, now.Add(settleEvery))
		} else {
			g.runtime.offload(now, false, func() {}, func(now time.Time) { done(now, nil) }) // from this lane to control
		}
	}
	timers.Set(&check, now.Add(settleEvery))
	g.alarms().advance(now)
}

// PrepareIn implements agent.Guest.
func (*guest) PrepareIn(_ context.Context, now time.Time, _ agent.StateReader, done agent.Done) {
	done(now, nil)
}

// Stay implements agent.Guest.
func (*guest) Stay(time.Time) {}

// Freeze implements agent.Guest.
func (g *guest) Freeze(ctx context.Context, now time.Time, state agent.StateWriter, done agent.Done) {
	if g.phase == running {
		g.begin(now)
		g.finish() // the callbacks that this batch of packets has left due
	}
	if g.phase == running {
		g.call(g.task.Suspend)
		g.finish()
	}
	if g.phase == failed || g.phase == stopped {
		done(now, g.reason)
		return
	}
	g.halt(frozen)
	if task, ok := g.task.(Streamer); ok {
		w := state.Writer(ctx, g.runtime.enter)
		g.work(now, false, func() error { return g.checkpointTo(ctx, task, w) }, done)
		return
	}
	var parts [][]byte
	g.work(now, g.kind.Inline, func() (err error) {
		parts, err = g.checkpoint()
		return err
	}, func(now time.Time, err error) {
		for _, part := range parts {
			state.Put(now, part)
		}
		done(now, err)
	})
}

// Restore implements agent.Guest. A large state is read off the loop as it arrives, so that the host's packets do not
// wait while the kernel finds memory for it.
func (g *guest) Restore(ctx context.Context, now time.Time, state agent.StateReader, done agent.Done) {
	g.now = now
	if size, _ := state.Size(); g.kind.RestoreFrom != nil || !g.kind.Inline && size >= large {
		r := state.Reader(ctx, g.runtime.enter)
		g.work(now, false, func() error { return g.restoreFrom(ctx, r, size) }, done)
		return
	}
	state.Collect(now, func(now time.Time, b []byte) {
		g.work(now, g.kind.Inline, func() error { return g.restore(b) }, done)
	})
}

// work runs a step of the task's own, off the loop unless inline is set. A Stop that comes meanwhile waits for it.
func (g *guest) work(now time.Time, inline bool, step func() error, done agent.Done) {
	g.busy = true
	var err error
	g.runtime.offload(now, inline, func() { err = step() }, func(now time.Time) {
		g.busy = false
		if g.phase == stopped {
			g.stopTask(now)
		} else if !g.runtime.closed {
			done(now, err)
		}
	})
}
