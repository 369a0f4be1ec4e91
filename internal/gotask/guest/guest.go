package guest

import (
	"fmt"
	"runtime/debug"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/gotask/stream"
)

// port is what a guest needs of agent.Port.
type port interface {
	ID() addr.ID
	Epoch() uint32
	Timers() *timer.Heap
	Send(now time.Time, to addr.ID, payload []byte)
	Congestion(now time.Time, to addr.ID) time.Duration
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
	kind    *Kind
	task    Task // nil until it is restored
	streams *stream.Endpoint
	alarm   *alarms
	now     time.Time
	reason  error // why it failed or stopped
	phase   phase
	busy    bool // Checkpoint or Restore is running, perhaps off the loop, and owns task, streams, alarm and now
}

// alarms puts all of a task's deadlines behind one timer of the agent's, so a freeze stops just that.
type alarms struct {
	lane *timer.Heap // the agent's, since the last Resume
	own  timer.Heap
	next timer.Timer

	overdrawn int       // segments that its timers have queued ahead of their turns
	heldUntil time.Time // their next turn, if the task is being held back
}

func (g *guest) alarms() *alarms {
	if g.alarm == nil {
		g.alarm = &alarms{lane: g.port.Timers(), next: timer.Timer{Fire: g.tick}}
	}
	return g.alarm
}

func (a *alarms) advance(at time.Time) { a.lane.Advance(&a.next, at) }

// endpoint returns the streams of a running task.
func (g *guest) endpoint() *stream.Endpoint {
	if g.streams == nil {
		g.streams = stream.New(g.runtime.streamsOf(g.port.ID()), (*link)(g), g.port.Epoch())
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

// finish returns when the task next needs a tick, or the zero time for never.
func (g *guest) finish() (next time.Time) {
	if g.streams != nil {
		g.streams.Flush()
		next = g.streams.Deadline()
	}
	if g.phase != running || g.alarm == nil && next.IsZero() {
		return time.Time{}
	}
	a := g.alarms()
	next = timer.Earliest(next, g.nextTurn(g.now))
	if !next.IsZero() && next.Before(g.now) { // or the lane would take it for a wait for CPU
		next = g.now
	}
	a.lane.Set(&a.next, next)
	return next
}

// halt leaves the running phase.
func (g *guest) halt(next phase) {
	if g.phase == running {
		if g.streams != nil {
			g.streams.Halt()
		}
		if g.alarm != nil {
			g.alarm.lane.Stop(&g.alarm.next)
		}
	}
	g.phase = next
}

// A task that is behind fires so many timers in a turn, and they queue so many segments on average. Its lane reads
// packets between turns. So an overloaded host keeps finishing work, and does not only begin more.
const turnTimers, turnSegments = 32, 8

// On an overloaded lane, the turns of a task whose streams are backed up are so far apart. What it would queue could not
// be sent, and would only make the move that relieves the host longer.
const heldTurn = 100 * time.Millisecond

// heldDebt is a second of such turns. One large message would otherwise stop all of the task's timers for ten.
const heldDebt = turnSegments * int(time.Second/heldTurn)

// heldBack reports whether the task's timers should wait for its streams.
func (g *guest) heldBack(now time.Time) bool {
	overloaded := g.runtime.cfg.Overloaded
	return g.streams != nil && g.streams.BackedUp() && overloaded != nil && overloaded(g.port.ID(), now)
}

// nextTurn returns when the task's own timers should have one, or the zero time for never.
func (g *guest) nextTurn(now time.Time) time.Time {
	a := g.alarm
	at := a.own.Deadline()
	if !at.IsZero() && at.Before(a.heldUntil) && g.heldBack(now) {
		return a.heldUntil
	}
	return at
}

// fireTimers gives the task's own timers a turn.
func (g *guest) fireTimers(now time.Time) {
	a := g.alarm
	if g.heldBack(now) {
		if now.Before(a.heldUntil) {
			return
		}
		a.heldUntil, a.overdrawn = now.Add(heldTurn), min(a.overdrawn, heldDebt)
	}
	a.overdrawn = max(a.overdrawn-turnSegments, 0)
	for n := 0; n < turnTimers && a.overdrawn < turnSegments; n++ {
		before := g.segments()
		if !a.own.RunFirst(now) {
			break
		}
		a.overdrawn += max(g.segments()-before, 0)
	}
	if at := a.own.Deadline(); at.IsZero() || at.After(now) {
		a.overdrawn = 0
	}
}

func (g *guest) segments() int {
	if g.streams == nil {
		return 0
	}
	return g.streams.Segments()
}

func (g *guest) tick(now time.Time) {
	g.begin(now)
	g.fireTimers(now)
	if g.streams != nil {
		g.streams.Tick()
	}
	if at := g.finish(); !at.IsZero() && !at.After(now) {
		g.alarm.lane.Set(&g.alarm.next, now.Add(time.Nanosecond)) // after the lane's other work
	}
}

// Resume implements agent.Guest.
func (g *guest) Resume(now time.Time, done agent.Done) {
	if g.phase != frozen {
		done(now, g.reason)
		return
	}
	g.phase = running
	if g.alarm != nil {
		g.alarm.lane = g.port.Timers()
	}
	if g.streams != nil {
		g.streams.Resume(now)
	}
	g.begin(now)
	g.call(g.task.Resume)
	if g.streams != nil && g.phase == running {
		g.streams.ResetOld()
	}
	g.finish()
	done(now, g.reason)
}

// Deliver implements agent.Guest.
func (g *guest) Deliver(now time.Time, from addr.ID, fromEpoch uint32, payload []byte) {
	if g.phase == running {
		g.begin(now)
		g.endpoint().Receive(from, fromEpoch, payload)
		// Replies wait for the end of the batch, so that those on one stream share packets.
		if g.phase == running {
			g.alarms().advance(now)
		}
	}
}

// Refused implements path.Refusable.
func (g *guest) Refused(now time.Time, peer addr.ID, payload []byte) {
	if g.phase == running && g.streams != nil {
		g.streams.Refused(peer, payload)
		g.alarms().advance(now)
	}
}

// Denied implements path.Deniable.
func (g *guest) Denied(now time.Time, peer addr.ID, payload []byte) {
	if g.phase == running && g.streams != nil {
		g.streams.Denied(peer, payload)
		g.alarms().advance(now)
	}
}

// PeerDeleted implements path.DeletionWatcher.
func (g *guest) PeerDeleted(now time.Time, peer addr.ID) {
	if g.phase == running && g.streams != nil {
		g.streams.PeerDeleted(peer)
		g.alarms().advance(now)
	}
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
	if !g.busy {
		g.stopTask(now)
	}
}

func (g *guest) stopTask(now time.Time) {
	if g.task == nil {
		return
	}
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
	case agent.StopUnmapped:
		return fmt.Errorf("%w: it was deleted or given up for lost, and no router or replica answers to say which", ErrStopped)
	default:
		return ErrStopped
	}
}

func (g *guest) fail(err error) {
	if g.phase == running {
		g.reason = err
		g.halt(failed)
		// This may be one lane of several, which must not touch what the whole host shares.
		g.runtime.offload(g.now, len(g.runtime.streams) == 1, func() {}, func(now time.Time) {
			if !g.runtime.closed {
				g.port.Fail(now, err)
			}
		})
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

func (l *link) Congestion(to addr.ID) time.Duration { return l.port.Congestion(l.now, to) }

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

func (l *link) Delivered(s *stream.Stream) {
	if t, ok := l.task.(interface{ Delivered(*stream.Stream) }); ok {
		(*guest)(l).call(func() { t.Delivered(s) })
	}
}

func (l *link) Retransmitted(s *stream.Stream) {
	if t, ok := l.task.(interface{ Retransmitted(*stream.Stream) }); ok {
		(*guest)(l).call(func() { t.Retransmitted(s) })
	}
}
