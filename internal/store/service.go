package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// The API's own limits. Package state has those on what a request may ask for.
const (
	MaxRequestID = 128

	// maxWait is how long a write may wait, for a move that stays open, before it is unknown.
	maxWait = time.Minute
)

// service implements the API. It only translates: every decision is the Core's.
type service struct{ *Store }

var errStopped = connect.NewError(connect.CodeUnavailable, errors.New("the replica is stopping"))

func invalid(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }

// await runs start on the log's thread, and waits until it calls done there. When await returns,
// neither start nor its callbacks will run again, provided that cancel stops them.
func (s service) await(ctx context.Context, start func(now time.Time, done func(error)) (cancel func())) error {
	result := make(chan error, 2)
	var cancel func()
	if !s.replica.Do(func(now time.Time, _ *replica.Core) { cancel = start(now, func(err error) { result <- err }) }) {
		return errStopped
	}
	for cancelled := ctx.Done(); ; cancelled = nil {
		select {
		case err := <-result:
			return s.translate(err)
		case <-s.stopped:
			return errStopped
		case <-cancelled:
			s.replica.Do(func(time.Time, *replica.Core) {
				cancel()
				result <- ctx.Err()
			})
		}
	}
}

func (s service) translate(err error) error {
	switch {
	case errors.Is(err, replica.ErrNotLeader), errors.Is(err, replica.ErrUnknown): // a read can simply be asked again
		return s.notLeader()
	case errors.Is(err, replica.ErrRefused):
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

func (s service) notLeader() error {
	v := s.view.Load()
	return rpc.NotLeader(v.Leader, v.Term)
}

// inspect runs look on the log's thread.
func (s service) inspect(ctx context.Context, look func(now time.Time) error) error {
	return s.await(ctx, func(now time.Time, done func(error)) func() {
		done(look(now))
		return func() {}
	})
}

// read runs look on the log's thread, once the machine holds all that had committed at the call.
func (s service) read(ctx context.Context, look func(now time.Time, m *state.Machine) error) error {
	return s.await(ctx, func(now time.Time, done func(error)) func() {
		cancelled := false
		answer := func(now time.Time, err error) {
			if cancelled {
				return
			}
			if err == nil && s.core.Machine.Rewound() {
				err = errNotWhole
			} else if err == nil && s.mayBeDeaf(now) {
				err = errDeaf
			} else if _, isHost := rpc.HostCaller(ctx); err == nil && s.core.MayBeReplaced() && !isHost { // a host reads in order to register
				err = errUnconfirmed
			} else if err == nil {
				err = look(now, s.core.Machine)
			}
			done(err)
		}
		s.core.Replica.Read(now, func(now time.Time, err error) {
			if err != nil {
				answer(now, err)
			} else {
				s.core.Confirm(now, answer)
			}
		})
		return func() { cancelled = true }
	})
}

var errUnconfirmed = rpc.Overloaded(driver.Unconfirmed.Detail)

// confirm fails if this replica leads a store that another may have replaced.
func (s service) confirm(ctx context.Context) error {
	return s.await(ctx, func(now time.Time, done func(error)) func() {
		s.core.Confirm(now, func(_ time.Time, err error) {
			if err == nil && s.core.MayBeReplaced() && s.core.Replica.State().Leading {
				err = errUnconfirmed
			}
			done(err)
		})
		return func() {}
	})
}

// A writeRequest may also have a term.
type writeRequest interface{ GetRequestId() string }

func command(ctx context.Context, req writeRequest, op state.Op, names ...string) (state.Command, error) {
	requestID, since, dated := rpc.CutDate(req.GetRequestId())
	if len(requestID) > MaxRequestID {
		return state.Command{}, invalid(fmt.Errorf("the request id takes %d bytes, and the limit is %d", len(requestID), MaxRequestID))
	}
	if requestID == "" {
		requestID = rand.Text()
	}
	origin := state.Origin{Caller: rpc.Caller(ctx), RequestID: requestID}
	if fenced, ok := req.(interface{ GetTerm() uint64 }); ok {
		origin.Term = fenced.GetTerm()
	}
	cmd, err := origin.Command(state.KeyOf(requestID), op, names...)
	if err != nil {
		return cmd, invalid(err)
	}
	if dated {
		cmd = cmd.Dated(since.Clock, since.Census)
	}
	if since.Belated || !dated && req.GetRequestId() != "" {
		cmd = cmd.Undated()
	}
	return cmd, nil
}

// write carries out a request. If it took effect, then is called on the log's thread with the
// outcome; it may be nil.
func (s service) write(ctx context.Context, req writeRequest, op state.Op, then func(*state.Machine, state.Outcome), names ...string) (*perchv1.Result, error) {
	cmd, err := command(ctx, req, op, names...)
	if err != nil {
		return nil, err
	}
	o, err := s.submit(ctx, cmd, then)
	return result(o), err
}

func (s service) submit(ctx context.Context, cmd state.Command, then func(*state.Machine, state.Outcome)) (state.Outcome, error) {
	if !s.view.Load().Leading {
		return state.Outcome{}, s.notLeader()
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	var outcome state.Outcome
	err := s.await(ctx, func(now time.Time, done func(error)) func() {
		err := s.permit(ctx, cmd.Op())
		if s.mayBeDeaf(now) {
			err = errDeaf
		}
		if err != nil {
			done(err)
			return func() {}
		}
		return s.core.Submit(now, cmd, func(_ time.Time, o state.Outcome, err error) {
			if outcome = o; err == nil && then != nil && o.Status != state.Refused && o.Status != state.Unknown {
				then(s.core.Machine, o)
			}
			done(err)
		})
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return state.Outcome{Status: state.Unknown, Detail: "it has not ended yet; ask again with the same request id"}, nil
	} else if err != nil {
		return state.Outcome{}, err
	}
	return outcome, nil
}

func respond[T any](response *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}
