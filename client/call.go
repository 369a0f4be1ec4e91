package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/rpc"
)

// NewRequestID returns a request id that no other request has. It may be repeated for ten minutes. For one
// that is safe to repeat at any time, see [Client.NewRequestID].
func NewRequestID() string { return rand.Text() }

// A call is one request, through all its attempts.
type call struct {
	client    *Client
	requestID string // empty for a read
	term      uint64 // the client's, as the write began
	// undated is set for a write whose id must still be given a date, before it is first sent.
	undated bool
	// repeated is set if the id is the caller's, so that an earlier call may have sent it.
	repeated bool
	// inDoubt is set once an attempt may have reached the log. From then on, only
	// an answer that the log decided can end the call as anything but unknown.
	inDoubt bool
	sent    bool
	// harmless marks a write that may take effect twice, and so needs no date.
	harmless bool
	// optional are fields of the request that the last release lacks, and that the write can do without.
	optional []protoreflect.Name
	// ownDate is set if this call dated the id, and may therefore date it again.
	ownDate bool
	// route is nil for a call that goes to the leader.
	route route
	// stuckSince is when the call began to fail; zero while a leader works on it.
	stuckSince time.Time
	retry      backoff
}

// A route chooses the replica for each attempt of a call.
type route interface {
	view() *view
	failed(*Error)
	stop()
}

// An attempt sends the request once, to the replica that the route chose.
type attempt func(context.Context, *replica) error

func (c *Client) newRead() *call { return &call{client: c} }

// newWrite starts a write. An id from the caller may have been sent before, by
// a call that this client knows nothing of.
func (c *Client) newWrite(requestID string) *call {
	_, _, dated := rpc.CutDate(requestID)
	return &call{client: c, term: c.term.Load(), requestID: cmp.Or(requestID, NewRequestID()), undated: !dated, repeated: requestID != ""}
}

type method[Request, Response any] func(perchv1.StoreServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

func (m method[Request, Response]) call(ctx context.Context, r *replica, request *Request) (*Response, error) {
	response, err := m(r.StoreServiceClient, ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// unary runs a call of one method. The response of a write is returned even if
// its result is an error.
func unary[Request, Response any](ctx context.Context, k *call, m method[Request, Response], request *Request) (*Response, error) {
	var response *Response
	err := k.run(ctx, func(ctx context.Context, r *replica) (err error) {
		k.sign(any(request).(proto.Message), r)
		if response, err = m.call(ctx, r, request); err != nil {
			return err
		}
		if write, ok := any(response).(interface{ GetResult() *perchv1.Result }); ok {
			return resultError(write.GetResult())
		}
		return nil
	})
	return response, err
}

// run makes attempts until one settles the call, or patience or ctx runs out.
func (k *call) run(ctx context.Context, send attempt) error {
	leaders := k.client.leaders
	ctx, cancel := both(ctx, k.client.closed)
	defer cancel()
	route := k.route
	if route == nil {
		route = newWatcher(leaders)
	}
	defer route.stop()
	k.stuckSince, k.retry = time.Now(), newBackoff(leaders.pace)
	for {
		v := route.view()
		err := k.try(ctx, v, send)
		if err == nil {
			return nil
		}
		failure, settled := k.judge(err)
		if settled {
			return k.fail(failure)
		}
		if k.stuckSince.IsZero() {
			k.stuckSince = time.Now()
		}
		route.failed(failure)
		left := k.client.patience - time.Since(k.stuckSince)
		if left > 0 {
			pause, done := both(ctx, v.ctx)
			wait.For(pause, min(k.retry.next(), left))
			done()
		}
		unanswered := k.route == nil && failure.Reason != Overloaded
		switch {
		case k.client.closed.Err() != nil:
			return k.fail(failure.interrupted(net.ErrClosed))
		case ctx.Err() != nil:
			failure = failure.interrupted(ctx.Err())
		case time.Since(k.stuckSince) < k.client.patience:
			continue
		}
		if unanswered {
			leaders.linger()
		}
		return k.fail(failure)
	}
}

// An unsentError is the failure of an attempt that sent nothing.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

func (k *call) try(ctx context.Context, v *view, send attempt) error {
	if err := ctx.Err(); err != nil {
		return unsentError{err}
	}
	if v.leader == nil {
		return unsentError{k.client.leaders.whyNoLeader()}
	}
	ctx, cancel := both(ctx, v.ctx)
	defer cancel()
	if conn := v.leader.conn; !conn.Connected() {
		dial, cancel := context.WithTimeout(ctx, k.client.patience-time.Since(k.stuckSince))
		defer cancel()
		if err := conn.Connect(dial); err != nil {
			return unsentError{err}
		}
	}
	if err := k.date(ctx, v); err != nil {
		return unsentError{err}
	}
	sent := time.Now()
	err := v.leader.send(ctx, send)
	// Waiting for a slow move uses up no patience. An attempt outlasts the limit
	// on silence only if its leader was alive.
	if !k.sent || time.Since(sent) > 2*silencePaces*k.client.leaders.pace {
		k.progress()
	}
	k.sent = true
	if err != nil && v.ctx.Err() != nil && isTransportError(err) {
		return context.Cause(v.ctx)
	}
	return err
}

// progress notes that a leader has been working on the call.
func (k *call) progress() {
	k.stuckSince, k.retry = time.Time{}, newBackoff(k.client.leaders.pace)
}

// isTransportError reports whether err is anything but the store's own answer.
func isTransportError(err error) bool {
	_, answered := errors.AsType[*Error](err)
	return !answered && !connect.IsWireError(err)
}

// judge says what a failed attempt means, and whether another could do better.
func (k *call) judge(err error) (failure *Error, settled bool) {
	if result, ok := errors.AsType[*Error](err); ok {
		switch {
		case result.Reason == Forgotten:
			return result, !k.redate()
		case result.Outcome == Unknown:
			k.inDoubt = true
			return result, false
		case result.Reason == NoMajority || result.Reason == Overloaded:
			return result, false
		}
		k.inDoubt, k.repeated = false, false // the log has decided, for every attempt with this id
		return result, true
	}
	failure = &Error{Outcome: Refused, Reason: NoMajority, Err: err}
	if hint := rpc.AsNotLeader(err); hint != nil {
		k.client.leaders.observe(hint.Leader, hint.Term)
		return failure, false
	}
	if detail, busy := rpc.AsOverloaded(err); busy {
		return &Error{Outcome: Refused, Reason: Overloaded, Detail: detail, Err: err}, false
	}
	if rpc.IsMismatch(err) {
		return rejected(err), true
	}
	_, unsent := errors.AsType[unsentError](err)
	if _, undialed := errors.AsType[*rpc.DialError](err); unsent || undialed {
		return failure, false
	}
	if rejection := rejected(err); rejection != nil {
		return rejection, true
	}
	k.inDoubt = true
	return failure, false
}

// fail completes the error that ends the call.
func (k *call) fail(e *Error) error {
	e.RequestID = k.requestID
	rejected := e.Reason == Invalid || e.Reason == Denied
	if k.requestID != "" && (k.inDoubt || k.repeated && !rejected) {
		e.Outcome = Unknown
	}
	return e
}

// A watcher is the route to the leader. It has the tracker poll for as long as one call is slow or failing.
type watcher struct {
	leaders *tracker
	timer   *time.Timer
	release chan func()
}

func newWatcher(leaders *tracker) *watcher {
	w := &watcher{leaders: leaders, release: make(chan func(), 1)}
	w.timer = time.AfterFunc(leaders.pace, func() { w.release <- leaders.watch() })
	return w
}

func (w *watcher) view() *view { return w.leaders.current() }

func (w *watcher) failed(failure *Error) {
	if failure.Reason != Overloaded && w.timer.Stop() {
		w.release <- w.leaders.watch()
	}
}

func (w *watcher) stop() {
	if !w.timer.Stop() {
		(<-w.release)()
	}
}
