package guest

import (
	"errors"
	"iter"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/gotask/stream"
)

// The reasons given to Task.Stop.
var (
	ErrMoved     = errors.New("task moved to another host")
	ErrDeleted   = errors.New("task was deleted")
	ErrFenced    = errors.New("the store has given this copy of the task up for lost")
	ErrClosed    = errors.New("host agent was closed")
	ErrAbandoned = errors.New("the move that brought this copy was aborted")
)

// The errors of Env.Do.
var (
	ErrFrozen  = errors.New("task is frozen for a move")
	ErrStopped = errors.New("task no longer runs on this host")
)

// An Env is a task's handle on its host. ID and Epoch are safe anywhere, Do is for other goroutines, and
// the rest is for the task's callbacks.
type Env guest

// ID returns the task's identifier.
func (e *Env) ID() addr.ID { return e.port.ID() }

// Epoch returns the task's incarnation, which rises when it is restarted.
func (e *Env) Epoch() uint32 { return e.port.Epoch() }

// Now returns the time at which the current event began.
func (e *Env) Now() time.Time { return e.now }

// Dial opens a stream, which can be sent to at once.
func (e *Env) Dial(peer addr.ID) (*stream.Stream, error) {
	if e.phase != running {
		return nil, stream.ErrNotRunning
	}
	return (*guest)(e).endpoint().Dial(peer)
}

// Stream returns the stream with this ID, or nil if it has ended.
func (e *Env) Stream(id stream.ID) *stream.Stream {
	if e.streams == nil {
		return nil
	}
	return e.streams.Stream(id)
}

// Streams yields the task's streams, in order of peer.
func (e *Env) Streams() iter.Seq[*stream.Stream] {
	if e.streams == nil {
		return func(func(*stream.Stream) bool) {}
	}
	return e.streams.Streams()
}

// Do runs f as a callback of the task, and waits for it. It deadlocks if called from a callback.
func (e *Env) Do(f func()) error {
	v := visits.Get().(*visit)
	v.guest, v.f, v.err = (*guest)(e), f, ErrStopped
	e.runtime.cfg.Enter(v.enter)
	err := v.err
	*v = visit{enter: v.enter}
	visits.Put(v)
	return err
}

// visit is one call of Do. They are reused, since a blocking program makes one for each message.
type visit struct {
	guest *guest
	f     func()
	err   error
	enter func(time.Time) // run, bound once
}

var visits = sync.Pool{New: func() any {
	v := new(visit)
	v.enter = v.run
	return v
}}

func (v *visit) run(now time.Time) {
	switch g := v.guest; g.phase {
	case running:
		g.begin(now)
		g.call(v.f)
		g.finish()
		v.err = g.reason
	case frozen:
		v.err = ErrFrozen
	case failed, stopped:
	}
}

// Fail ends the task. It gets no further callback but Stop, and the store marks it lost.
func (e *Env) Fail(err error) {
	if err == nil {
		err = errors.New("task gave no reason")
	}
	(*guest)(e).fail(err)
}

// A Timer calls its function as a callback of its task. It waits while the task is frozen, and does not
// travel with it.
type Timer struct {
	timer  timer.Timer
	timers *timer.Heap
}

// NewTimer returns a timer that is not set.
func (e *Env) NewTimer(f func()) *Timer {
	g := (*guest)(e)
	return &Timer{timers: &g.alarms().own, timer: timer.Timer{Fire: func(time.Time) { g.call(f) }}}
}

// Set makes the timer fire once, at the given time, in place of any earlier setting.
func (t *Timer) Set(at time.Time) { t.timers.Set(&t.timer, at) }

// Stop keeps the timer from firing.
func (t *Timer) Stop() { t.timers.Stop(&t.timer) }
