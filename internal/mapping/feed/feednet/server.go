// Package feednet carries the feed between processes: the server that replicas
// and routers both mount, and the client with which routers follow it.
package feednet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/mapping/feed"
)

const (
	// Heartbeat is the longest that a healthy stream stays silent.
	Heartbeat = 30 * time.Millisecond

	changesPerMessage = 8192
	maxMessageBytes   = 1 << 20
	maxRequestBytes   = 1 << 10
)

// Limits bound what followers can cost a server. Zero fields take the defaults.
// A follower has no queue: it reads the source's log at its own pace.
type Limits struct {
	Followers   int           // open Follow streams; default 256
	Snapshots   int           // snapshots being sent; default 4
	SendTimeout time.Duration // for a follower to accept one message; default 5 s
}

// Stats counts a server's work since it started.
type Stats struct {
	Followers int    // now
	Requests  uint64 // Follow and Snapshot calls
	Snapshots uint64 // sent in full
	Refused   uint64 // calls over a limit
	Slow      uint64 // calls ended by SendTimeout
	BytesOut  uint64 // of changes and snapshots
}

// A Server serves one feed.Source. The caller authenticates the followers.
type Server struct {
	source      feed.Source
	sendTimeout time.Duration
	followers   chan struct{} // semaphores
	snapshots   chan struct{}
	changed     atomic.Pointer[chan struct{}] // closed and replaced by Notify
	catchingUp  atomic.Bool
	closed      context.Context
	close       context.CancelFunc

	requests, sent, refused, slow, bytesOut atomic.Uint64
}

// NewServer returns a server of source. Its owner must call Notify.
func NewServer(source feed.Source, limits Limits) *Server {
	s := &Server{
		source:      source,
		sendTimeout: cmp.Or(limits.SendTimeout, 5*time.Second),
		followers:   make(chan struct{}, cmp.Or(limits.Followers, 256)),
		snapshots:   make(chan struct{}, cmp.Or(limits.Snapshots, 4)),
	}
	s.closed, s.close = context.WithCancel(context.Background())
	s.changed.Store(new(make(chan struct{})))
	return s
}

// Notify wakes the followers after the source has advanced. It never blocks,
// and may be called under the source's lock.
func (s *Server) Notify() { close(*s.changed.Swap(new(make(chan struct{})))) }

// SetCatchingUp tells followers whether the source has yet to catch up after a
// restart. They take its changes either way, but do not measure themselves by it.
func (s *Server) SetCatchingUp(catchingUp bool) { s.catchingUp.Store(catchingUp) }

// Close ends every stream and refuses new ones.
func (s *Server) Close() { s.close() }

// Stats returns the counters.
func (s *Server) Stats() Stats {
	return Stats{
		Followers: len(s.followers), Requests: s.requests.Load(), Snapshots: s.sent.Load(),
		Refused: s.refused.Load(), Slow: s.slow.Load(), BytesOut: s.bytesOut.Load(),
	}
}

type controllerKey struct{}

// Handler returns the arguments for http.ServeMux.Handle.
func (s *Server) Handler(options ...connect.HandlerOption) (string, http.Handler) {
	path, handler := perchv1.NewFeedServiceHandler(service{s},
		connect.WithHandlerOptions(options...), connect.WithReadMaxBytes(maxRequestBytes), withoutGzip)
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// connect has no write deadlines of its own, so pass it the means to set them.
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), controllerKey{}, http.NewResponseController(w)))
		defer cancel()
		defer context.AfterFunc(s.closed, cancel)()
		handler.ServeHTTP(w, r.WithContext(ctx))
	})
}

// The payloads are already packed, and gzip would take longer than sending them.
var withoutGzip = connect.WithCompression("gzip", nil, nil)

// admit takes a place in a semaphore, which the caller must give back.
func (s *Server) admit(places chan struct{}, what string) error {
	s.requests.Add(1)
	if s.closed.Err() != nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("the feed is closed"))
	}
	select {
	case places <- struct{}{}:
		return nil
	default:
		s.refused.Add(1)
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("already serving %d %s", cap(places), what))
	}
}

// send writes one message of the given payload size, within the send timeout.
func send[T any](ctx context.Context, s *Server, stream *connect.ServerStream[T], message *T, size int) error {
	// A deadline set beforehand could pass just after a write that succeeded, and end the call uncounted.
	cutOff := make(chan struct{})
	timer := time.AfterFunc(s.sendTimeout, func() {
		defer close(cutOff)
		s.slow.Add(1)
		if controller, ok := ctx.Value(controllerKey{}).(*http.ResponseController); ok {
			_ = controller.SetWriteDeadline(time.Unix(1, 0)) // it fails only if the stream has ended
		}
	})
	err := stream.Send(message)
	if !timer.Stop() {
		<-cutOff // the controller must not outlive the handler
		err = cmp.Or(err, os.ErrDeadlineExceeded)
	}
	if err != nil {
		return err
	}
	s.bytesOut.Add(uint64(size))
	return nil
}

// service keeps the RPC methods out of Server's API.
type service struct{ *Server }

func (s service) Follow(ctx context.Context, req *connect.Request[perchv1.FollowRequest], stream *connect.ServerStream[perchv1.FollowResponse]) error {
	if err := s.admit(s.followers, "followers"); err != nil {
		return err
	}
	defer func() { <-s.followers }()

	after := addr.Revision(req.Msg.GetAfter())
	heartbeat := time.NewTimer(Heartbeat)
	defer heartbeat.Stop()
	var (
		changes []feed.Change
		message perchv1.FollowResponse
	)
	for due := true; ctx.Err() == nil; {
		// Both are read before the source, so that no change is slept through
		// and no head from before catching up is passed off as current.
		changed, catchingUp := *s.changed.Load(), s.catchingUp.Load()
		store := s.source.StoreID()
		batch, head, ok := s.source.Changes(changes[:0], after, changesPerMessage)
		if s.source.StoreID() != store { // the changes may be of either
			continue
		}
		if !ok {
			return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the change after revision %d is no longer kept", after))
		}
		if changes = feed.Fit(batch, maxMessageBytes/2); due || len(changes) > 0 {
			message.Store, message.Head, message.CatchingUp = uint64(store), uint64(head), catchingUp
			message.Changes = feed.AppendChanges(message.Changes[:0], changes)
			if err := send(ctx, s.Server, stream, &message, len(message.Changes)); err != nil {
				return err
			}
			after += addr.Revision(len(changes))
			heartbeat.Reset(Heartbeat)
		}
		if due = false; len(batch) == changesPerMessage || len(changes) < len(batch) {
			continue
		}
		select {
		case <-changed:
		case <-heartbeat.C:
			due = true
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (s service) Snapshot(ctx context.Context, _ *connect.Request[perchv1.SnapshotRequest], stream *connect.ServerStream[perchv1.SnapshotResponse]) error {
	if err := s.admit(s.snapshots, "snapshots"); err != nil {
		return err
	}
	defer func() { <-s.snapshots }()

	state := s.source.Snapshot()
	err := state.WriteSnapshot(writerFunc(func(part []byte) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return send(ctx, s.Server, stream, &perchv1.SnapshotResponse{Size: uint64(state.SnapshotSize()), Part: part}, len(part))
	}))
	if err == nil {
		s.sent.Add(1)
	}
	return err
}

type writerFunc func([]byte) error

func (f writerFunc) Write(b []byte) (int, error) {
	if err := f(b); err != nil {
		return 0, err
	}
	return len(b), nil
}
