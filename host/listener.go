package host

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

const (
	// programKind is the task that stands in for a blocking program.
	programKind = "program"
	// backlog streams may wait for Accept. More are reset.
	backlog = 1024
)

var errPinned = errors.New("the task belongs to a running program, and cannot move")

// A Listener is an address of this program's own: a task that stays on this host, since a goroutine cannot
// be checkpointed. Its peers may move freely.
type Listener struct {
	agent    *Agent
	token    string
	env      *Env // set before started is closed
	accepted chan *Conn
	started  chan struct{}
	stopped  chan struct{}
	reason   error // set before stopped is closed
	closed   bool  // belongs to the loop
}

// Listen asks the store for a new address, and accepts the streams that are dialed to it.
func (a *Agent) Listen(ctx context.Context) (*Listener, error) { return a.listen(ctx, backlog) }

// Dial opens a stream, and returns once the peer has answered. Nothing tells it that an address is unused,
// so give ctx a deadline. The first call asks the store for an address to dial from, which later ones share.
func (a *Agent) Dial(ctx context.Context, peer addr.ID) (*Conn, error) {
	l, err := a.sharedDialer(ctx)
	if err != nil {
		return nil, fmt.Errorf("dial %v: %w", peer, err)
	}
	return l.Dial(ctx, peer)
}

func (a *Agent) sharedDialer(ctx context.Context) (_ *Listener, err error) {
	select {
	case a.dialing <- struct{}{}:
		defer func() { <-a.dialing }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if a.dialer == nil || a.dialer.do(func() {}) != nil {
		a.dialer, err = a.listen(ctx, 0)
	}
	return a.dialer, err
}

func (a *Agent) listen(ctx context.Context, backlog int) (*Listener, error) {
	l := &Listener{agent: a, token: rand.Text(), started: make(chan struct{}), stopped: make(chan struct{})}
	if backlog > 0 {
		l.accepted = make(chan *Conn, backlog)
	}
	err := a.Do(func() {
		if a.listeners == nil {
			a.listeners = map[string]*Listener{}
		}
		a.listeners[l.token] = l
	})
	if err != nil {
		return nil, err
	}
	var created client.Created
	err = a.callStore(0, func(c *client.Client) (err error) {
		created, err = c.CreateTasks(ctx, client.CreateRequest{
			Groups: []client.TaskGroup{{Kind: programKind, Args: []byte(l.token), Host: a.cfg.Name}},
		})
		return err
	})
	if err == nil {
		err = a.wait(ctx, l.started)
	}
	if err != nil {
		// Without its token the task cannot start; if it has, it fails. Either way the store calls it lost.
		var env *Env
		a.enter(func(time.Time) { env = l.env; delete(a.listeners, l.token) })
		if env != nil {
			_ = env.Do(func() { env.Fail(err) }) // or it has stopped already
		}
		if created.First != 0 {
			_ = a.deleteTask(created.First) // a lost task does no harm
		}
		return nil, fmt.Errorf("get an address: %w", err)
	}
	return l, nil
}

func (a *Agent) deleteTask(id addr.ID) error {
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	return a.callStore(closePatience, func(c *client.Client) error {
		_, err := c.DeleteTasks(ctx, client.DeleteRequest{IDs: []addr.ID{id}})
		return err
	})
}

func (a *Agent) openListeners() (open []*Listener) {
	a.enter(func(time.Time) {
		for _, l := range a.listeners {
			if l.env != nil {
				open = append(open, l)
			}
		}
	})
	return open
}

// ID returns the address that peers dial.
func (l *Listener) ID() addr.ID { return l.env.ID() }

// Accept returns the next stream that a peer has opened.
func (l *Listener) Accept(ctx context.Context) (*Conn, error) {
	select {
	case c := <-l.accepted:
		if !l.isStopped() {
			return c, nil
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

// Close resets the listener's streams, and deletes its address from the store.
func (l *Listener) Close() error {
	if !l.resetAll() {
		return nil
	}
	if err := l.agent.deleteTask(l.ID()); err != nil {
		return fmt.Errorf("delete %v: %w", l.ID(), err) // Agent.Close tries again
	}
	l.agent.enter(func(time.Time) { delete(l.agent.listeners, l.token) })
	return nil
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

// resetAll ends every stream, and reports whether the listener was still open.
func (l *Listener) resetAll() bool {
	return l.do(func() {
		for s := range l.env.Streams() {
			s.Data.(*Conn).fail(ErrStreamClosed)
			s.Reset()
		}
		l.end(ErrStopped)
	}) == nil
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
	close(l.started)
	return (*program)(l), nil
}

func (p *program) Accept(s *Stream) {
	if p.closed {
		s.Reset()
		return
	}
	select {
	case p.accepted <- (*Listener)(p).newConn(s):
	default:
		s.Reset()
	}
}

func (p *program) Stop(reason error) {
	delete(p.agent.listeners, p.token)
	(*Listener)(p).end(reason)
	for s := range p.env.Streams() {
		s.Data.(*Conn).fail(reason)
	}
}

func (*program) Resume()                       {}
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
