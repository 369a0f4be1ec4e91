package store

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/rpc"
	"perch.example/perch/internal/store/state"
)

const (
	// relayPath is where the leader takes the registrations that other replicas pass on. It passes on none of them.
	relayPath = "/perch.replica/RegisterHost"
	// registeringPerCore bounds a replica's registrations that are with the leader. The rest wait where they came in,
	// so a herd slows down with the leader, and with the routers that must take in its lost tasks.
	registeringPerCore = 16
)

type (
	registration = connect.Request[perchv1.RegisterHostRequest]
	registered   = connect.Response[perchv1.RegisterHostResponse]
)

// A relay passes hosts' registrations to the leader over one connection. A host then needs one handshake, with
// any replica, and a herd's handshakes are shared among them all.
type relay struct {
	mu     sync.Mutex
	view   *view // that the connection was made under
	client *connect.Client[perchv1.RegisterHostRequest, perchv1.RegisterHostResponse]
}

func (s service) relayHandler() (string, http.Handler) {
	return relayPath, rpc.Only(connect.NewUnaryHandler(relayPath, s.registerHost, rpc.HandlerOptions()), cluster.Replica)
}

func (s service) RegisterHost(ctx context.Context, call *registration) (*registered, error) {
	select {
	case s.registering <- struct{}{}:
		defer func() { <-s.registering }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	client := s.relayClient()
	if client == nil {
		return s.registerHost(ctx, call)
	}
	answer, err := client.CallUnary(ctx, connect.NewRequest(call.Msg))
	if err == nil {
		return connect.NewResponse(answer.Msg), nil
	}
	if unproposed(err) {
		// This replica's own answer says what is invalid, or sends the host to the leader.
		return s.registerHost(ctx, call)
	}
	lost := state.Outcome{Status: state.Unknown, Detail: "the leader did not answer; ask again with the same request id"}
	return connect.NewResponse(&perchv1.RegisterHostResponse{Result: result(lost)}), nil
}

// unproposed reports whether a relayed call surely did not reach the log. A leader of an earlier release has no relay.
func unproposed(err error) bool {
	_, undialed := errors.AsType[*rpc.DialError](err)
	code := connect.CodeOf(err)
	return undialed || rpc.AsNotLeader(err) != nil || rpc.IsMismatch(err) || code == connect.CodeUnimplemented || code == connect.CodeInvalidArgument
}

// relayClient returns the way to the leader, or nil unless another replica is known to lead. The connection is
// closed when the view changes, which frees the calls that wait on a dead leader.
func (s service) relayClient() *connect.Client[perchv1.RegisterHostRequest, perchv1.RegisterHostResponse] {
	r := &s.relay
	r.mu.Lock()
	defer r.mu.Unlock()
	v := s.view.Load()
	if v.Leader == 0 || v.Leader == s.cfg.Listen {
		return nil
	}
	if v != r.view {
		conn, err := rpc.NewClient(rpc.ClientConfig{Cluster: s.cfg.Cluster, As: cluster.Replica, To: cluster.Replica, Network: s.cfg.Network, Server: v.Leader})
		if err != nil {
			return nil
		}
		r.view, r.client = v, connect.NewClient[perchv1.RegisterHostRequest, perchv1.RegisterHostResponse](conn, conn.URL()+relayPath, rpc.ClientOptions())
		go func() {
			defer conn.Close()
			select {
			case <-v.changed:
			case <-s.stopped:
			}
		}()
	}
	return r.client
}
