package host

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/gotask/stream"
	"perch.example/perch/internal/wire"
)

var errPinned = errors.New("the task belongs to a running program, and cannot move")

// A Listener is an address of this program's own: a task that stays on this host, since a goroutine cannot
// be checkpointed. Its peers may move freely.
type Listener struct {
	agent   *Agent
	token   string
	accepts bool // or it only dials
	env     *Env // set before started is closed
	started chan struct{}
	stopped chan struct{}
	reason  error        // set before stopped is closed
	closed  bool         // belongs to the loop
	unread  atomic.Int64 // bytes in its Conns' inboxes
	lease

	mu       sync.Mutex // guards backlog
	backlog  []*Conn
	nonEmpty chan struct{}
}

// Listen asks the store for a new address, and accepts the streams that are dialed to it. It keeps trying the store
// until ctx ends.
func (a *Agent) Listen(ctx context.Context) (*Listener, error) { return a.ListenAgain(ctx, 0) }

// ListenAgain is Listen at the address of a listener that was lost on this machine, as when its program crashed.
// With zero it is Listen.
func (a *Agent) ListenAgain(ctx context.Context, id addr.ID) (*Listener, error) {
	l, err := a.newListener(id, true)
	if err != nil {
		return nil, err
	}
	if err := l.awaitStart(ctx); err != nil {
		l.resetAll()
		return nil, err
	}
	a.enter(func(time.Time) { l.keep = l.keep && l.closed })
	return l, nil
}

// Dial opens a stream, and returns once the peer has answered. Nothing tells it that an address is unused,
// so give ctx a deadline. The first call asks the store for an address to dial from, which later ones share.
func (a *Agent) Dial(ctx context.Context, peer addr.ID) (*Conn, error) {
	l, err := a.sharedDialer()
	if err == nil {
		err = l.awaitStart(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("dial %v: %w", peer, err)
	}
	return l.Dial(ctx, peer)
}

func (a *Agent) sharedDialer() (_ *Listener, err error) {
	a.dialing.Lock()
	defer a.dialing.Unlock()
	if a.dialer == nil || a.dialer.isStopped() {
		a.dialer, err = a.newListener(0, false)
	}
	return a.dialer, err
}

// dialers returns the tasks that accept no streams. It runs on the loop.
func (a *Agent) dialers() (ids []addr.ID) {
	for _, l := range a.listeners {
		if !l.accepts && l.env != nil {
			ids = append(ids, l.env.ID())
		}
	}
	return ids
}

// newListener begins to get the address id, or a new one.
func (a *Agent) newListener(id addr.ID, accepts bool) (*Listener, error) {
	l := &Listener{
		agent: a, token: wire.ProgramToken + rand.Text(), accepts: accepts,
		started: make(chan struct{}), stopped: make(chan struct{}), nonEmpty: make(chan struct{}, 1),
	}
	l.keep, l.ended = id != 0, make(chan struct{})
	err := ErrClosed
	a.loop.Do(func(time.Time) {
		if !a.leaving {
			a.listeners[l.token], err = l, nil
		}
	})
	if err != nil {
		return nil, err
	}
	go l.hold(id)
	return l, nil
}

func (l *Listener) awaitStart(ctx context.Context) (err error) {
	select {
	case <-l.started:
		return nil
	case <-l.stopped:
		err = l.reason
	case <-l.agent.Done():
		err = cmp.Or(l.agent.Err(), ErrClosed)
	case <-ctx.Done():
		err = l.withTrouble(context.Cause(ctx))
	}
	return fmt.Errorf("get an address: %w", err)
}

// ID returns the address that peers dial.
func (l *Listener) ID() addr.ID { return l.env.ID() }

// Accept returns the next stream that a peer has opened. As many may wait for it as a task may have.
func (l *Listener) Accept(ctx context.Context) (*Conn, error) {
	select {
	case <-l.nonEmpty:
		if !l.isStopped() {
			return l.next(), nil
		}
	case <-l.stopped:
	case <-l.agent.Done():
		if !l.isStopped() {
			return nil, cmp.Or(l.agent.Err(), ErrClosed)
		}
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	return nil, l.reason
}

// next is for the caller that has taken nonEmpty's one token.
func (l *Listener) next() (c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c, l.backlog[0], l.backlog = l.backlog[0], nil, l.backlog[1:]; len(l.backlog) > 0 {
		l.nonEmpty <- struct{}{}
	}
	return c
}

func (l *Listener) isStopped() bool {
	select {
	case <-l.stopped:
		return true
	default:
		return false
	}
}

// Dial is Agent.Dial from the listener's address.
func (l *Listener) Dial(ctx context.Context, peer addr.ID) (*Conn, error) {
	var c *Conn
	var refusal error
	err := l.do(func() {
		var s *Stream
		if s, refusal = l.env.Dial(peer); refusal == nil {
			c = l.newConn(s)
		}
	})
	if err = errors.Join(err, refusal); err == nil {
		if err = c.await(ctx, func() (bool, error) { return c.established, c.err }); err != nil {
			_ = l.do(c.stream.Reset) // or the task has stopped, and the stream with it
		}
	}
	if err != nil {
		return nil, fmt.Errorf("dial %v: %w", peer, err)
	}
	return c, nil
}

// Close resets the listener's streams, and returns nil once the store has deleted its address. If that takes over
// 2 s it returns an error, and goes on trying until the agent is closed. Calling it again waits again.
func (l *Listener) Close() error {
	l.resetAll()
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	return l.awaitEnd(ctx)
}

func (l *Listener) do(f func()) (err error) {
	if stopped := l.env.Do(func() {
		if l.closed {
			err = ErrStopped
		} else {
			f()
		}
	}); stopped != nil {
		return stopped
	}
	return err
}

// resetAll ends every stream, and the listener.
func (l *Listener) resetAll() {
	var env *Env
	l.agent.enter(func(time.Time) {
		if !l.closed {
			env = l.env
		}
		if env == nil {
			l.end(ErrStopped)
		}
	})
	if env == nil {
		return
	}
	reset := func() {
		for s := range env.Streams() {
			s.Data.(*Conn).fail(ErrStreamClosed)
			s.Reset()
		}
		l.end(ErrStopped)
		l.giveBack()
	}
	if l.do(reset) != nil { // it has yet to run, or has stopped
		l.agent.enter(func(time.Time) { l.end(ErrStopped) })
	}
}

func (l *Listener) end(reason error) {
	if !l.closed {
		l.closed, l.reason = true, reason
		close(l.stopped)
	}
}

// program is the Task behind a Listener.
type program Listener

func (a *Agent) newProgram(env *Env, args []byte) (Task, error) {
	l := a.listeners[string(args)]
	if l == nil || l.env != nil {
		return nil, errors.New("no program on this host is waiting for the task")
	}
	l.env = env
	return (*program)(l), nil
}

func (p *program) Resume() {
	(*Listener)(p).giveBack()
	select {
	case <-p.started: // after a move was refused
	default:
		close(p.started)
	}
}

func (p *program) Accept(s *Stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || !p.accepts || len(p.backlog) >= stream.MaxStreams {
		s.Reset()
	} else if p.backlog = append(p.backlog, (*Listener)(p).newConn(s)); len(p.backlog) == 1 {
		p.nonEmpty <- struct{}{}
	}
}

func (p *program) Stop(reason error) {
	(*Listener)(p).end(reason)
	for s := range p.env.Streams() {
		s.Data.(*Conn).fail(reason)
	}
}

func (*program) Suspend()                      {}
func (*program) Checkpoint() ([]byte, error)   { return nil, errPinned }
func (*program) Message(s *Stream, msg []byte) { s.Data.(*Conn).arrived(msg) }
func (*program) Closed(s *Stream, err error)   { s.Data.(*Conn).peerClosed(err) }

func (*program) Established(s *Stream) {
	c := s.Data.(*Conn)
	c.update(func() { c.established = true })
}

func (*program) Delivered(s *Stream) {
	c := s.Data.(*Conn)
	c.update(func() { c.inDoubt = false })
}

func (*program) Writable(s *Stream) {
	c := s.Data.(*Conn)
	c.update(func() { c.full = false })
}
