package store

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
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
	mu   sync.Mutex
	link *link
}

// A link lasts for as long as one replica is thought to lead.
type link struct {
	*connect.Client[perchv1.RegisterHostRequest, perchv1.RegisterHostResponse]
	leader addr.Locator
	closed atomic.Bool
}

func (s service) relayHandler() (string, http.Handler) {
	return relayPath, rpc.Only(connect.NewUnaryHandler(relayPath, s.registerHost, rpc.HandlerOptions()), cluster.Replica)
}

func (s service) RegisterHost(ctx context.Context, call *registration) (*registered, error) {
	if from, isHost := rpc.HostCaller(ctx); isHost { // the leader would see only this replica
		l, err := parseLocator(call.Msg.Locator)
		if err := cmp.Or(err, hostScope{from}.permitLocator(l)); err != nil {
			return nil, err
		}
		member, _ := rpc.MemberCaller(ctx)
		call.Msg.Member, call.Msg.MemberStamp = member.Name, member.Stamp
	}
	select {
	case s.registering <- struct{}{}:
		defer func() { <-s.registering }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		own, refusal := s.registerHost(ctx, call)
		if rpc.AsNotLeader(refusal) == nil {
			return own, refusal
		}
		link := s.linkToLeader()
		if link == nil {
			return nil, refusal
		}
		switch answer, err := link.CallUnary(ctx, connect.NewRequest(call.Msg)); {
		case err == nil:
			return connect.NewResponse(answer.Msg), nil
		case !unproposed(err):
			lost := state.Outcome{Status: state.Unknown, Detail: "the leader did not answer; ask again with the same request id"}
			return connect.NewResponse(&perchv1.RegisterHostResponse{Result: result(lost)}), nil
		case !link.closed.Load() || ctx.Err() != nil:
			return nil, s.notLeader() // only a replica that cannot pass the call on may send a herd to the leader
		}
	}
}

// unproposed reports whether a relayed call surely did not reach the log.
func unproposed(err error) bool {
	_, undialed := errors.AsType[*rpc.DialError](err)
	code := connect.CodeOf(err)
	return undialed || rpc.AsNotLeader(err) != nil || rpc.IsMismatch(err) || code == connect.CodeInvalidArgument
}

// linkToLeader returns nil unless another replica is known to lead.
func (s service) linkToLeader() *link {
	r := &s.relay
	r.mu.Lock()
	defer r.mu.Unlock()
	leader := s.view.Load().Leader
	select {
	case <-s.stopped:
		return nil
	default:
	}
	if leader == 0 || leader == s.cfg.Listen {
		return nil
	}
	if r.link == nil || r.link.leader != leader || r.link.closed.Load() {
		conn, err := s.dialReplica(leader)
		if err != nil {
			return nil
		}
		r.link = &link{leader: leader, Client: connect.NewClient[perchv1.RegisterHostRequest, perchv1.RegisterHostResponse](conn, conn.URL()+relayPath, rpc.ClientOptions())}
		go s.closeWhenDeposed(r.link, conn)
	}
	return r.link
}

// closeWhenDeposed frees the calls that wait on a dead leader.
func (s service) closeWhenDeposed(l *link, conn *rpc.Client) {
	defer conn.Close()
	defer l.closed.Store(true)
	for v := s.view.Load(); v.Leader == l.leader; v = s.view.Load() {
		select {
		case <-v.changed:
		case <-s.stopped:
			return
		}
	}
}
