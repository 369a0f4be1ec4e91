package client

import (
	"context"
	"errors"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

// A ReplicaRole is the part that a replica plays in the store.
type ReplicaRole string

// The roles of a replica.
const (
	Leader    ReplicaRole = "leader"
	Follower  ReplicaRole = "follower"
	Candidate ReplicaRole = "candidate"
	Learner   ReplicaRole = "learner"  // catching up, without a vote
	Unproven  ReplicaRole = "unproven" // cannot trust its disk yet; neither votes nor answers
	Failed    ReplicaRole = "failed"   // stopped serving
)

// ReplicaStatus is a replica's account of itself.
type ReplicaStatus struct {
	Locator      addr.Locator
	Role         ReplicaRole
	Leader       addr.Locator // zero if it knows of none
	Term         uint64
	Revision     addr.Revision
	Digest       string // of the table at Revision
	WaitingFor   string // what keeps it from serving, for people
	AppliedIndex uint64
	// CertificateEnd is when the certificate that it serves stops working. It is zero if the replica does not say.
	CertificateEnd time.Time
	// DatagramsBlocked says that others reach it over TCP, but none answers its datagrams. Its word on who else is
	// silent then means nothing.
	DatagramsBlocked bool
}

// RouterStatus is what a replica knows of a router.
type RouterStatus struct {
	Locator   addr.Locator
	Reachable bool
	Revision  addr.Revision
	Lag       uint64 // in revisions
	Serving   bool   // false while it catches up or is stranded
}

// Status is what one replica knows.
type Status struct {
	Replica   ReplicaStatus
	Replicas  []addr.Locator
	Diverged  []addr.Locator // replicas whose state differed from a majority's
	Routers   []RouterStatus
	Moves     []OpenMove // the oldest of OpenMoves, at most 100
	OpenMoves int
	Census    *Census // nil unless the store has lost part of its history

	DrainStatus
	Versions Versions

	Tasks, LostTasks, UnknownTasks int
	Hosts, CordonedHosts, OffHosts int
	// UnreachableHosts do not answer the leader's datagrams. Unreachable names at most 100 of them.
	// Those that a drain has made safe to switch off are left out.
	UnreachableHosts int
	Unreachable      []string
}

// Leader returns the replica that leads, by its own word.
func (c *Client) Leader(ctx context.Context) (leader addr.Locator, err error) {
	err = c.newRead().run(ctx, func(ctx context.Context, r *replica) error {
		answer, err := getLeader.call(ctx, r, &perchv1.GetLeaderRequest{})
		if err != nil {
			return err
		}
		if named := locatorFrom(answer.Leader); named != r.locator {
			return rpc.NotLeader(named, answer.Term)
		}
		leader = r.locator
		return nil
	})
	return leader, err
}

// Status asks one replica what it knows, once, and waits no longer than the
// client's patience. It needs no majority.
func (c *Client) Status(ctx context.Context, replica addr.Locator) (Status, error) {
	s, err := direct(ctx, c, replica, perchv1.StoreServiceClient.Status, &perchv1.StatusRequest{})
	if OutcomeOf(err) == Unknown {
		return Status{}, &Error{Outcome: Refused, Err: err} // as any read that fails
	} else if err != nil {
		return Status{}, err
	}
	return Status{
		Replica:  replicaStatusFrom(s.Replica),
		Replicas: each(s.Replicas, locatorFrom),
		Diverged: each(s.Diverged, locatorFrom),
		Routers: each(s.Routers, func(r *perchv1.RouterStatus) RouterStatus {
			return RouterStatus{locatorFrom(r.Locator), r.Reachable, addr.Revision(r.Revision), r.Lag, r.Serving}
		}),
		Moves:     each(s.Moves, openMoveFrom),
		OpenMoves: int(s.OpenMoves), Census: censusFrom(s.Census),
		DrainStatus: drainStatusFrom(s), Versions: versionsFrom(s.Versions),
		Tasks: int(s.Tasks), LostTasks: int(s.LostTasks), UnknownTasks: int(s.UnknownTasks),
		Hosts: int(s.Hosts), CordonedHosts: int(s.CordonedHosts), OffHosts: int(s.OffHosts),
		UnreachableHosts: int(s.UnreachableHosts), Unreachable: s.Unreachable,
	}, nil
}

// Vouch tells a replica that the disks in its reach are the best left, so that a
// store that waits for proof starts again. If that is untrue, committed moves
// are lost. It needs the admin role, and is tried once.
func (c *Client) Vouch(ctx context.Context, replica addr.Locator) (ReplicaStatus, error) {
	answer, err := direct(ctx, c, replica, perchv1.StoreServiceClient.Vouch, &perchv1.VouchRequest{Term: c.term.Load()})
	if answer.GetRefusal() != nil {
		return ReplicaStatus{}, resultError(answer.Refusal)
	}
	return replicaStatusFrom(answer.GetReplica()), err
}

// direct calls one replica, leader or not.
func direct[Request, Response any](ctx context.Context, c *Client, at addr.Locator, m method[Request, Response], request *Request) (*Response, error) {
	r, err := c.leaders.replica(at)
	if err != nil {
		return nil, err
	}
	patient, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	var response *Response
	err = r.send(patient, func(ctx context.Context, r *replica) (err error) {
		response, err = m.call(ctx, r, request)
		return err
	})
	if err == nil {
		return response, nil
	}
	if rejection := rejected(err); rejection != nil {
		return nil, rejection
	}
	if unsendable, ok := errors.AsType[*Error](err); ok {
		return nil, unsendable
	}
	if dial, ok := errors.AsType[*rpc.DialError](err); ok {
		return nil, dial
	}
	// The replica may have died silently. A caller that leaves shows no such thing, and others share the connection.
	if patient.Err() != nil && ctx.Err() == nil && r != c.leaders.current().leader {
		r.conn.Reset()
	}
	return nil, err
}

func replicaStatusFrom(r *perchv1.ReplicaStatus) ReplicaStatus {
	var end time.Time
	if seconds := r.GetCertificateEnd(); seconds != 0 {
		end = time.Unix(seconds, 0)
	}
	return ReplicaStatus{
		Locator:      locatorFrom(r.GetLocator()),
		Role:         nameOf[ReplicaRole](r.GetRole(), "REPLICA_ROLE_"),
		Leader:       locatorFrom(r.GetLeader()),
		Term:         r.GetTerm(),
		Revision:     addr.Revision(r.GetRevision()),
		Digest:       r.GetDigest(),
		WaitingFor:   r.GetWaitingFor(),
		AppliedIndex: r.GetAppliedIndex(),

		CertificateEnd:   end,
		DatagramsBlocked: r.GetDatagramsBlocked(),
	}
}
