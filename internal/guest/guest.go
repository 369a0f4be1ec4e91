package guest

import (
	"fmt"
	"runtime/debug"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/stream"
	"perch.example/perch/internal/timer"
)

// port is what a guest needs of agent.Port.
type port interface {
	ID() addr.ID
	Epoch() uint32
	Timers() *timer.Heap
	Send(now time.Time, to addr.ID, payload []byte)
	Fail(now time.Time, err error)
}

type phase uint8

const (
	frozen phase = iota // also before the first Resume
	running
	failed // and waiting for the agent to stop it
	stopped
)

// guest implements agent.Guest. Most tasks are idle, so streams and timers are made on first use.
type guest struct {
	runtime *Runtime
	port    port
	task    Task
	streams *stream.Endpoint
	alarm   *alarms
	now     time.Time
	reason  error // why it failed or stopped
	phase   phase
	inline  bool
	saving  bool // Checkpoint is running, perhaps off the loop, and owns task, streams, alarm and now
}

// alarms puts all of a task's deadlines behind one timer of the agent's, so a freeze stops just that.
type alarms struct {
	own  timer.Heap
	next timer.Timer
}

func (g *guest) alarms() *alarms {
	if g.alarm == nil {
		g.alarm = &alarms{next: timer.Timer{Fire: g.tick}}
	}
	return g.alarm
}

// endpoint returns the streams of a running task.
func (g *guest) endpoint() *stream.Endpoint {
	if g.streams == nil {
		g.streams = stream.New(&g.runtime.streams, (*link)(g), g.port.Epoch())
		g.streams.Resume(g.now)
	}
	return g.streams
}

// begin and finish surround every event of a running task.
func (g *guest) begin(now time.Time) {
	g.now = now
	if g.streams != nil {
		g.streams.Advance(now)
	}
}

func (g *guest) finish() {
	var next time.Time
	if g.streams != nil {
		g.streams.Flush()
		next = g.streams.Deadline()
	}
	if g.phase != running || g.alarm == nil && next.IsZero() {
		return
	}
	a := g.alarms()
	g.port.Timers().Set(&a.next, timer.Earliest(next, a.own.Deadline()))
}

// halt leaves the running phase.
func (g *guest) halt(next phase) {
	if g.phase == running {
		if g.streams != nil {
			g.streams.Halt()
		}
		if g.alarm != nil {
			g.port.Timers().Stop(&g.alarm.next)
		}
	}
	g.phase = next
}

func (g *guest) tick(now time.Time) {
	g.begin(now)
	g.alarm.own.Run(now)
	if g.streams != nil {
		g.streams.Tick()
	}
	g.finish()
}

// Resume implements agent.Guest.
func (g *guest) Resume(now time.Time) {
	if g.phase != frozen {
		return
	}
	g.phase = running
	if g.streams != nil {
		g.streams.Resume(now)
	}
	g.begin(now)
	g.call(g.task.Resume)
	g.finish()
}

// Deliver implements agent.Guest.
func (g *guest) Deliver(now time.Time, from addr.ID, fromEpoch uint32, payload []byte) {
	if g.phase == running {
		g.begin(now)
		g.endpoint().Receive(from, fromEpoch, payload)
		// Replies wait for the end of the batch, so that those on one stream share packets.
		if g.phase == running {
			g.port.Timers().Advance(&g.alarms().next, now)
		}
	}
}

// Freeze implements agent.Guest.
func (g *guest) Freeze(now time.Time, done func(time.Time, []byte, error)) {
	if g.phase == running {
		g.begin(now)
		g.finish() // the callbacks that this batch of packets has left due
	}
	if g.phase == running {
		g.call(g.task.Suspend)
		g.finish()
	}
	if g.phase == failed || g.phase == stopped {
		done(now, nil, g.reason)
		return
	}
	g.halt(frozen)
	g.saving = true
	var state []byte
	var err error
	g.runtime.offload(now, g.inline, func() { state, err = g.checkpoint() }, func(now time.Time) {
		g.saving = false
		if g.phase == stopped {
			g.stopTask(now)
			state, err = nil, g.reason
		}
		if !g.runtime.closed {
			done(now, state, err)
		}
	})
}

// Stop implements agent.Guest.
func (g *guest) Stop(now time.Time, why agent.StopReason) {
	if g.phase == stopped {
		return
	}
	if g.phase != failed {
		g.reason = stopError(why)
	}
	g.halt(stopped)
	if !g.saving {
		g.stopTask(now)
	}
}

func (g *guest) stopTask(now time.Time) {
	g.now = now
	if err := protect(func() error { g.task.Stop(g.reason); return nil }); err != nil {
		g.runtime.cfg.Logger.Error("task failed while stopping", "task", g.port.ID(), "err", err)
	}
}

func stopError(why agent.StopReason) error {
	switch why {
	case agent.StopMoved:
		return ErrMoved
	case agent.StopDeleted:
		return ErrDeleted
	case agent.StopAbandoned:
		return ErrAbandoned
	case agent.StopFenced:
		return ErrFenced
	case agent.StopShutdown:
		return ErrClosed
	default:
		return ErrStopped
	}
}

func (g *guest) fail(err error) {
	if g.phase == running {
		g.reason = err
		g.halt(failed)
		g.port.Fail(g.now, err)
	}
}

// call runs a callback of a running task, and fails the task if it panics.
func (g *guest) call(f func()) {
	defer func() {
		if p := recover(); p != nil {
			g.fail(panicError(p))
		}
	}()
	if g.phase == running {
		f()
	}
}

// protect turns a panic in a task's code into an error.
func protect(f func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = panicError(p)
		}
	}()
	return f()
}

func panicError(p any) error { return fmt.Errorf("task panicked: %v\n%s", p, debug.Stack()) }

// link is a guest as its streams see it.
type link guest

func (l *link) Transmit(to addr.ID, packet []byte) { l.port.Send(l.now, to, packet) }

func (l *link) NextTimer() time.Time {
	if l.alarm == nil {
		return time.Time{}
	}
	return l.alarm.own.Deadline()
}

func (l *link) Accept(s *stream.Stream)   { (*guest)(l).call(func() { l.task.Accept(s) }) }
func (l *link) Writable(s *stream.Stream) { (*guest)(l).call(func() { l.task.Writable(s) }) }

func (l *link) Message(s *stream.Stream, msg []byte) {
	(*guest)(l).call(func() { l.task.Message(s, msg) })
}

func (l *link) Closed(s *stream.Stream, err error) {
	(*guest)(l).call(func() { l.task.Closed(s, err) })
}

func (l *link) Established(s *stream.Stream) {
	if t, ok := l.task.(interface{ Established(*stream.Stream) }); ok {
		(*guest)(l).call(func() { t.Established(s) })
	}
}

func (l *link) Retransmitted(s *stream.Stream) {
	if t, ok := l.task.(interface{ Retransmitted(*stream.Stream) }); ok {
		(*guest)(l).call(func() { t.Retransmitted(s) })
	}
}
