package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/wire"
)

// leaseRetry is the pause before the store is asked again.
const leaseRetry = 10 * time.Millisecond

// startPoll is how often the store is asked about a task that it has created, and that has not started.
const startPoll = time.Second

var errGivenUp = errors.New("the store gave the task up before it started, as it does in a restore")

// A lease is a listener's task in the store. One goroutine sees it from its creation to its deletion, so that no
// caller's deadline leaves a write in doubt.
type lease struct {
	keep    bool                  // it is an old address that no caller has got back yet; belongs to the loop
	trouble atomic.Pointer[error] // why the store has not done as asked so far
	ended   chan struct{}
	left    error // why the task is still in the store; set before ended is closed
}

func (l *Listener) hold(again addr.ID) {
	a := l.agent
	task, err := l.obtain(again)
	select {
	case <-l.stopped:
	case <-a.Done():
	}
	var reason error
	var keep bool
	a.enter(func(time.Time) {
		l.end(ErrClosed)
		if reason, keep = l.reason, l.keep; l.env != nil {
			task.ID, task.Epoch = l.env.ID(), l.env.Epoch()
		}
	})
	switch {
	case keep || errors.Is(reason, ErrDeleted) || task.ID == 0 && client.OutcomeOf(err) == client.Refused:
	case task.ID == 0:
		l.left = fmt.Errorf("a task may yet be created for this program: %w", err)
	default:
		if errors.Is(reason, ErrStopped) || err != nil {
			reason = l.release(task)
		}
		if reason != nil {
			l.left = fmt.Errorf("delete %v: %w", task.ID, reason)
		}
	}
	a.enter(func(time.Time) { delete(a.listeners, l.token) })
	close(l.ended)
}

// obtain returns once the listener has its task, or has ended.
func (l *Listener) obtain(again addr.ID) (addr.Mapping, error) {
	task, err := l.acquire(again)
	if err == nil {
		err = l.watchStart(task)
	}
	if err != nil {
		l.agent.enter(func(time.Time) {
			if l.env != nil {
				err = nil // the task is proof of the commit, whatever became of the answer
			} else {
				l.end(err)
			}
		})
	}
	return task, err
}

// watchStart fails if the task will never start.
func (l *Listener) watchStart(task addr.Mapping) error {
	for a := l.agent; ; {
		select {
		case <-l.started:
			return nil
		case <-l.stopped:
			return nil
		case <-a.Done():
			return nil
		case <-time.After(startPoll):
		}
		if a.givenUp(a.life, task) {
			return errGivenUp
		}
	}
}

// givenUp reports whether the store is known to have given up a task that has not started. A census drops the orders
// that are on their way, and tells a host nothing of a task that it does not have.
func (a *Agent) givenUp(ctx context.Context, own addr.Mapping) bool {
	c, err := a.shared.borrow(a)
	if err != nil {
		return false
	}
	defer a.shared.giveBack()
	ctx, cancel := context.WithTimeout(ctx, closePatience)
	defer cancel()
	task, err := c.GetTask(ctx, own.ID)
	if err != nil {
		return client.ReasonOf(err) == client.NotFound
	}
	return task.State == client.TaskLost || task.State == client.TaskDeleted || task.Epoch > own.Epoch
}

// giveBack leaves an old address lost, and not deleted, if its caller has stopped waiting for it. It is a callback.
func (l *Listener) giveBack() {
	if l.keep && l.closed {
		l.env.Fail(errors.New("the program stopped waiting for the address"))
	}
}

// acquire creates the listener's task, or restarts a lost one.
func (l *Listener) acquire(again addr.ID) (got addr.Mapping, err error) {
	a, args := l.agent, []byte(l.token)
	group := client.TaskGroup{Kind: wire.ProgramKind, Args: args, Host: a.cfg.Name, Tenant: a.cfg.Tenant, Owner: wire.DialerOwner}
	if l.accepts {
		group.Owner = wire.ListenerOwner
	}
	var request string // set once an attempt may have taken effect
	err = l.persist(func(c *client.Client) (retry bool, err error) {
		if again == 0 {
			var created client.Created
			created, err = c.CreateTasks(a.life, client.CreateRequest{RequestID: request, Groups: []client.TaskGroup{group}})
			got = addr.Mapping{ID: created.First, Version: created.FirstVersion, Epoch: 1}
		} else {
			var task client.Task
			task, err = c.RestartTask(a.life, client.RestartRequest{RequestID: request, ID: again, Host: a.cfg.Name, Args: args})
			got = task.Mapping
			if reason := client.ReasonOf(err); reason == client.Moving || reason == client.WrongState && a.awaitsLoss(c, again) {
				request = ""
				return !l.isStopped(), err
			}
		}
		if e, ok := errors.AsType[*client.Error](err); ok && e.Outcome == client.Unknown {
			request = e.RequestID
		}
		return passing(err) && (request != "" || !l.isStopped()), err
	})
	return got, err
}

// awaitsLoss reports whether a refused restart may have outrun the news that the task has ended here. An agent that
// carries on after a crash, and so does not register, sends that in a datagram.
func (a *Agent) awaitsLoss(c *client.Client, id addr.ID) bool {
	task, err := c.GetTask(a.life, id)
	if err != nil {
		return passing(err)
	}
	ended := task.Kind == wire.ProgramKind && (task.State == client.TaskLost || task.Host == a.cfg.Name)
	a.enter(func(time.Time) {
		for _, l := range a.listeners {
			ended = ended && (l.env == nil || l.env.ID() != id)
		}
	})
	return ended
}

// release deletes the listener's task, unless it has been lost, and perhaps taken up by another program.
func (l *Listener) release(own addr.Mapping) error {
	a := l.agent
	return l.persist(func(c *client.Client) (retry bool, err error) {
		if own.Version == 0 { // otherwise many deletions share a batch, with no read for each
			task, err := c.GetTask(a.life, own.ID)
			switch {
			case err != nil:
				return passing(err), err
			case task.State == client.TaskDeleted:
				return false, nil
			case task.Epoch != own.Epoch:
				return false, ErrFenced
			}
			own.Version = task.Version
		}
		_, err = c.DeleteTasks(a.life, client.DeleteRequest{Tasks: []client.TaskRef{{ID: own.ID, Version: own.Version}}})
		switch client.ReasonOf(err) {
		case client.VersionMismatch, client.NotFound:
			own.Version = 0
			return true, err
		case client.Moving, client.Forgotten, client.WrongState: // a drain's attempts all fail, and a census will count this host
			return true, err
		default:
			return passing(err), err
		}
	})
}

func passing(err error) bool {
	reason := client.ReasonOf(err)
	return reason == client.NoMajority || reason == client.Overloaded || err != nil && reason == ""
}

// persist repeats a call for as long as it asks, and the agent lives.
func (l *Listener) persist(call func(*client.Client) (retry bool, err error)) error {
	a := l.agent
	c, err := a.shared.borrow(a)
	if err != nil {
		return &client.Error{Outcome: client.Refused, Reason: client.Invalid, Err: err}
	}
	defer a.shared.giveBack()
	for pause := leaseRetry; ; pause = min(2*pause, closePatience/8) {
		retry, err := call(c)
		if l.trouble.Store(&err); !retry || !wait.For(a.life, pause) {
			return err
		}
	}
}

func (l *lease) withTrouble(err error) error {
	if last := l.trouble.Load(); last != nil && *last != nil {
		return fmt.Errorf("%w, after: %w", err, *last)
	}
	return err
}

func (l *Listener) awaitEnd(ctx context.Context) error {
	select {
	case <-l.ended:
		return l.left
	case <-ctx.Done():
		return l.withTrouble(fmt.Errorf("the store has not deleted %v yet", l.ID()))
	}
}

// closeListeners runs while the agent still does, since a task cannot be deleted until its open move has failed.
func (a *Agent) closeListeners() error {
	var open []*Listener
	a.enter(func(time.Time) {
		a.leaving = true
		for _, l := range a.listeners {
			if !l.closed || errors.Is(l.reason, ErrStopped) {
				open = append(open, l)
			}
		}
	})
	defer a.endLife()
	ended := make(chan error, len(open))
	for _, l := range open {
		l.resetAll()
		go func() { <-l.ended; ended <- l.left }()
	}
	patience := time.AfterFunc(closePatience, a.endLife)
	defer patience.Stop()
	left := make([]error, len(open))
	for i := range left {
		left[i] = <-ended
		patience.Reset(closePatience) // many take longer than one
	}
	return errors.Join(left...)
}

// A sharedClient is open while any lease is calling the store.
type sharedClient struct {
	mu     sync.Mutex
	client *client.Client
	users  int
}

func (s *sharedClient) borrow(a *Agent) (_ *client.Client, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.users == 0 {
		if s.client, err = a.newClient(0); err != nil {
			return nil, err
		}
	}
	s.users++
	return s.client, nil
}

func (s *sharedClient) giveBack() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.users--; s.users == 0 {
		s.client.Close()
		s.client = nil
	}
}
