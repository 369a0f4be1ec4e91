package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

const nobody = -1

// A fakeStore is five real servers whose leadership and answers a test scripts.
// It is also its clients' network, on which a replica can die without a sound.
type fakeStore struct {
	transport.Network
	tb      testing.TB
	cluster *cluster.Cluster
	servers []*rpc.Server
	silent  [5]atomic.Bool
	earlier atomic.Bool          // it is of the release before
	batches chan context.Context // of calls that hold an unanswered write
	// stale, while set, is the answer to every poll, as from replicas that have not heard of an election.
	stale atomic.Pointer[perchv1.GetLeaderResponse]
	// redirecting, if set, runs before a replica that does not lead says so to a move.
	redirecting func(context.Context)

	// relay, if set, is every replica's answer to a registration. Otherwise only the leader takes one.
	relay func(context.Context) *perchv1.Result

	// The leader's answers. Set them before the first call.
	date  func() string
	move  func(ctx context.Context, attempt int) (*perchv1.Result, error)
	drain func(ctx context.Context, attempt int, r *perchv1.DrainRequest, send func(...*perchv1.DrainEvent)) error
	watch func(ctx context.Context, attempt int, r *perchv1.WatchRequest, send func(*perchv1.WatchResponse)) error

	mu         sync.Mutex
	leader     int
	term       uint64
	elected    chan struct{}
	requestIDs []string // of each attempt that reached a leader
}

func newFakeStore(tb testing.TB) *fakeStore {
	f := &fakeStore{Network: transport.OS, tb: tb, term: 1, elected: make(chan struct{}), batches: make(chan context.Context, 1)}
	f.date = func() string { return rpc.Date(0, 0) }
	f.cluster = must(cluster.Generate(testnet.Locators(len(f.silent))))
	for i, at := range f.cluster.Replicas {
		_, handler := perchv1.NewStoreServiceHandler(fakeReplica{fakeStore: f, index: i}, rpc.HandlerOptions())
		server := must(rpc.Serve(rpc.ServerConfig{Cluster: f.cluster, Role: cluster.Replica, Listen: at, Handler: f.ofItsRelease(handler)}))
		f.servers = append(f.servers, server)
		tb.Cleanup(func() { server.Close() })
	}
	return f
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (f *fakeStore) client(role cluster.Role, patience time.Duration) *Client {
	c := must(New(Config{Cluster: f.cluster, Role: role, Network: f, Patience: patience}))
	f.tb.Cleanup(c.Close)
	return c
}

func (f *fakeStore) elect(leader int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leader = leader
	f.term++
	close(f.elected)
	f.elected = make(chan struct{})
}

// failOver kills the leader silently, and elects another.
func (f *fakeStore) failOver(next int) {
	f.mu.Lock()
	f.silent[f.leader].Store(true)
	f.mu.Unlock()
	f.elect(next)
}

func (f *fakeStore) attempts() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.requestIDs
}

func (f *fakeStore) total() (sum rpc.Stats) {
	for _, s := range f.servers {
		sum.Connections += s.Stats().Connections
		sum.Requests += s.Stats().Requests
	}
	return sum
}

func (f *fakeStore) Dial(ctx context.Context, at addr.Locator) (net.Conn, error) {
	conn, err := f.Network.Dial(ctx, at)
	if err != nil {
		return nil, err
	}
	return mutableConn{conn, &f.silent[at.AddrPort().Addr().As4()[3]-1]}, nil
}

type mutableConn struct {
	net.Conn
	silent *atomic.Bool
}

func (c mutableConn) Write(p []byte) (int, error) {
	if c.silent.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c mutableConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.silent.Load() {
			return n, err
		}
	}
}

type fakeReplica struct {
	perchv1.UnimplementedStoreServiceHandler
	*fakeStore
	index int
}

// leaderLocked returns the leader's locator. The caller holds mu.
func (f *fakeStore) leaderLocked() addr.Locator {
	if f.leader == nobody {
		return 0
	}
	return f.cluster.Replicas[f.leader]
}

func (r fakeReplica) admit(requestID string) (attempt int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leader != r.index {
		return 0, rpc.NotLeader(r.leaderLocked(), r.term)
	}
	r.requestIDs = append(r.requestIDs, requestID)
	return len(r.requestIDs) - 1, nil
}

func (r fakeReplica) GetLeader(ctx context.Context, request *connect.Request[perchv1.GetLeaderRequest]) (*connect.Response[perchv1.GetLeaderResponse], error) {
	if request.Msg.Date {
		return connect.NewResponse(&perchv1.GetLeaderResponse{RequestDate: r.date()}), nil
	}
	if stale := r.stale.Load(); stale != nil {
		return connect.NewResponse(stale), nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.Msg.WaitMs)*time.Millisecond)
	defer cancel()
	for {
		r.mu.Lock()
		leader, answer, elected := r.leaderLocked(), &perchv1.GetLeaderResponse{Term: r.term}, r.elected
		r.mu.Unlock()
		if leader != 0 {
			answer.Leader = leader.String()
		}
		if ctx.Err() != nil || leader != 0 && answer.Term > request.Msg.AfterTerm {
			return connect.NewResponse(answer), nil
		}
		select {
		case <-elected:
		case <-ctx.Done():
		}
	}
}

func (r fakeReplica) Move(ctx context.Context, request *connect.Request[perchv1.MoveRequest]) (*connect.Response[perchv1.MoveResponse], error) {
	attempt, err := r.admit(request.Msg.RequestId)
	if err != nil {
		if r.redirecting != nil {
			r.redirecting(ctx)
		}
		return nil, err
	}
	answer := &perchv1.MoveResponse{Result: committed}
	if r.move != nil {
		if answer.Result, err = r.move(ctx, attempt); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(answer), nil
}

func (r fakeReplica) RegisterHost(ctx context.Context, request *connect.Request[perchv1.RegisterHostRequest]) (*connect.Response[perchv1.RegisterHostResponse], error) {
	answer := &perchv1.RegisterHostResponse{Result: committed}
	if r.relay != nil {
		answer.Result = r.relay(ctx)
	} else if _, err := r.admit(request.Msg.RequestId); err != nil {
		return nil, err
	}
	return connect.NewResponse(answer), nil
}

func (r fakeReplica) Drain(ctx context.Context, request *connect.Request[perchv1.DrainRequest], out *connect.ServerStream[perchv1.DrainResponse]) error {
	attempt, err := r.admit(request.Msg.RequestId)
	if err != nil {
		return err
	}
	return r.drain(ctx, attempt, request.Msg, func(events ...*perchv1.DrainEvent) { _ = out.Send(&perchv1.DrainResponse{Events: events}) })
}

func (r fakeReplica) Watch(ctx context.Context, request *connect.Request[perchv1.WatchRequest], out *connect.ServerStream[perchv1.WatchResponse]) error {
	attempt, err := r.admit("")
	if err != nil {
		return err
	}
	return r.watch(ctx, attempt, request.Msg, func(m *perchv1.WatchResponse) { _ = out.Send(m) })
}

var (
	committed = &perchv1.Result{Outcome: perchv1.Outcome_OUTCOME_COMMITTED}
	unknown   = &perchv1.Result{Outcome: perchv1.Outcome_OUTCOME_UNKNOWN}
)

func refusal(reason perchv1.Reason) *perchv1.Result {
	return &perchv1.Result{Outcome: perchv1.Outcome_OUTCOME_REFUSED, Reason: reason}
}
