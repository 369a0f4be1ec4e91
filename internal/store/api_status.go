package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/replica"
)

const listedMoves, listedHosts = 100, 100

var roles = map[string]perchv1.ReplicaRole{
	replica.RoleLeader.String():    perchv1.ReplicaRole_REPLICA_ROLE_LEADER,
	replica.RoleFollower.String():  perchv1.ReplicaRole_REPLICA_ROLE_FOLLOWER,
	replica.RoleCandidate.String(): perchv1.ReplicaRole_REPLICA_ROLE_CANDIDATE,
	replica.RoleLearner.String():   perchv1.ReplicaRole_REPLICA_ROLE_LEARNER,
	replica.RoleUnproven.String():  perchv1.ReplicaRole_REPLICA_ROLE_UNPROVEN,
	replica.RoleFailed.String():    perchv1.ReplicaRole_REPLICA_ROLE_FAILED,
}

func (s service) GetLeader(ctx context.Context, call *connect.Request[perchv1.GetLeaderRequest]) (*connect.Response[perchv1.GetLeaderResponse], error) {
	req := call.Msg
	if req.Date {
		return s.requestDate(ctx)
	}
	timeout := time.NewTimer(min(time.Duration(req.WaitMs)*time.Millisecond, maxWait))
	defer timeout.Stop()
	for {
		v := s.view.Load()
		res := &perchv1.GetLeaderResponse{Term: v.Term}
		// A new leader names itself only once it will take calls.
		if v.Leader != s.cfg.Listen || v.Leading {
			res.Leader = locatorText(v.Leader)
		}
		if res.Leader != "" && v.Term > req.AfterTerm {
			return connect.NewResponse(res), nil
		}
		select {
		case <-v.changed:
		case <-timeout.C:
			return connect.NewResponse(res), nil
		case <-s.stopped:
			return nil, errStopped
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// requestDate answers a caller that is about to make request ids. A deposed leader's clock is only behind, which is safe.
func (s service) requestDate(ctx context.Context) (*connect.Response[perchv1.GetLeaderResponse], error) {
	v := s.view.Load()
	if !v.Leading {
		return nil, s.notLeader()
	}
	res := &perchv1.GetLeaderResponse{Leader: locatorText(v.Leader), Term: v.Term}
	return respond(res, s.inspect(ctx, func(time.Time) error {
		res.RequestDate = rpc.Date(s.core.Machine.Date())
		return nil
	}))
}

// awaitRouters waits until each router has spoken since the call, or counts as unreachable. A rolling restart asks
// just after it has stopped one, and must not be given that one's last word. It leaves the caller half its time.
func (s service) awaitRouters(ctx context.Context, called time.Time) error {
	deadline, hurried := ctx.Deadline()
	for {
		var awaited bool
		err := s.inspect(ctx, func(now time.Time) error {
			awaited = slices.ContainsFunc(s.core.Routers(now), func(r driver.RouterInfo) bool { return r.Reachable && r.Heard.Before(called) })
			return nil
		})
		if err != nil || !awaited || hurried && time.Since(called) > time.Until(deadline) {
			return err
		}
		if !wait.For(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (s service) Status(ctx context.Context, _ *connect.Request[perchv1.StatusRequest]) (*connect.Response[perchv1.StatusResponse], error) {
	called := time.Now()
	if err := s.awaitRouters(ctx, called); err != nil {
		return nil, err
	}
	res := new(perchv1.StatusResponse)
	return respond(res, s.inspect(ctx, func(now time.Time) error {
		st, m := s.core.Replica.Status(), s.core.Machine
		res.Replica, res.Replicas, res.Census = s.replicaStatus(st), locatorTexts(s.members()), s.census()
		res.Versions = s.versions(s.core.Laggards(time.Time{}))
		for _, p := range st.Peers {
			if p.Diverged {
				res.Diverged = append(res.Diverged, p.Address.String())
			}
		}
		if !s.core.Replica.State().Serving {
			return nil
		}
		n := m.Counts()
		res.Tasks, res.LostTasks, res.OpenMoves = uint64(n.Tasks), uint64(n.LostTasks), uint32(n.Moves)
		res.UnknownTasks = uint64(n.UnknownTasks)
		res.Hosts, res.CordonedHosts, res.OffHosts = uint32(n.Hosts), uint32(n.CordonedHosts), uint32(n.OffHosts)
		res.UnreachableHosts = uint32(n.MissingHosts())
		for _, h := range m.Hosts() {
			if len(res.Unreachable) == min(n.MissingHosts(), listedHosts) {
				break
			} else if h.Unreachable && !h.Resting() {
				res.Unreachable = append(res.Unreachable, h.Name)
			}
		}
		for _, mv := range m.Moves()[:min(n.Moves, listedMoves)] {
			res.Moves = append(res.Moves, s.openMove(now, mv))
		}
		s.describeDrains(now, res)
		for _, r := range s.core.Routers(now) {
			res.Routers = append(res.Routers, &perchv1.RouterStatus{
				Locator: r.Locator.String(), Reachable: r.Reachable && !r.Heard.Before(called), Serving: r.Serving, Revision: uint64(r.Applied),
				Lag: m.Revision() - min(uint64(r.Applied), m.Revision()),
			})
		}
		return nil
	}))
}

func (s service) Vouch(ctx context.Context, call *connect.Request[perchv1.VouchRequest]) (*connect.Response[perchv1.VouchResponse], error) {
	res := new(perchv1.VouchResponse)
	return respond(res, s.inspect(ctx, func(now time.Time) error {
		if refusal, stale := s.core.Machine.KnownStale(call.Msg.Term); stale {
			res.Refusal = result(refusal)
			return nil
		}
		if err := s.core.Replica.Vouch(now); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
		res.Replica = s.replicaStatus(s.core.Replica.Status())
		return nil
	}))
}

// replicaStatus gives the table's digest, which follows from the revision. The whole state's also changes between revisions.
func (s service) replicaStatus(st replica.Status) *perchv1.ReplicaStatus {
	return &perchv1.ReplicaStatus{
		Locator: st.Self.String(), Role: roles[st.Role], Leader: locatorText(st.Leader), Term: st.Term,
		Revision: st.Revision, Digest: fmt.Sprintf("%016x", s.core.Machine.Feed().Digest()), WaitingFor: st.Waiting, AppliedIndex: st.Applied,
		CertificateEnd: s.cfg.Cluster.Expires(cluster.Replica).Unix(), DatagramsBlocked: s.blocked(),
	}
}
