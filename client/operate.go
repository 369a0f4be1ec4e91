package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// RetireHosts takes hosts that have no tasks out of the fleet, all or none. One
// that is still running is stopped.
func (c *Client) RetireHosts(ctx context.Context, r CordonRequest) error {
	k := c.newWrite(r.RequestID)
	_, err := unary(ctx, k, perchv1.StoreServiceClient.RetireHosts, &perchv1.RetireHostsRequest{RequestId: k.requestID, Rack: r.Rack, Hosts: r.Hosts})
	return err
}

// A ReplicaChange names a replica to add, one to remove, or both for a replacement.
type ReplicaChange struct{ Add, Remove addr.Locator }

// ChangeReplicas changes the store's members, and returns them. A newcomer must
// be running, and the call lasts until it has caught up and votes. A change that
// would leave no running majority is refused. It needs the admin role.
func (c *Client) ChangeReplicas(ctx context.Context, change ReplicaChange) (members []addr.Locator, err error) {
	var request perchv1.ChangeReplicasRequest
	if change.Add != 0 {
		request.Add = change.Add.String()
	}
	if change.Remove != 0 {
		request.Remove = change.Remove.String()
	}
	k := c.newWrite("")
	k.harmless = true
	err = k.run(ctx, func(ctx context.Context, r *replica) error {
		request.Resume, request.Term = k.inDoubt, k.term
		answer, err := changeReplicas.call(ctx, r, &request)
		if err != nil {
			return err
		}
		members, err = each(answer.Replicas, locatorFrom), resultError(answer.Result)
		if !k.inDoubt || ReasonOf(err) != WrongState && ReasonOf(err) != StaleTerm {
			return err
		}
		// The log remembers no request id for this call, so the members tell what became of the earlier attempt.
		if (change.Add == 0 || slices.Contains(members, change.Add)) && !slices.Contains(members, change.Remove) {
			return nil
		}
		return &Error{Outcome: Unknown, Detail: answer.Result.Detail}
	})
	if e, ok := errors.AsType[*Error](err); ok {
		e.RequestID = ""
	}
	return members, err
}

var changeReplicas = method[perchv1.ChangeReplicasRequest, perchv1.ChangeReplicasResponse](perchv1.StoreServiceClient.ChangeReplicas)

// Backup returns a backup file that holds every commit from before the call. The
// store goes on meanwhile. It needs the admin role.
func (c *Client) Backup(ctx context.Context) (file []byte, err error) {
	k := c.newRead()
	err = k.run(ctx, func(ctx context.Context, leader *replica) error {
		stream, err := leader.Backup(ctx, connect.NewRequest(new(perchv1.BackupRequest)))
		if err != nil {
			return err
		}
		defer func() { _ = stream.Close() }()
		for file = file[:0]; stream.Receive(); k.progress() {
			file = append(file, stream.Msg().Part...)
		}
		return stream.Err()
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// FollowBackup passes on a backup, and then every commit, until take or the call fails. It follows the leader, and begins
// another file whenever it cannot go on from the last. It needs the admin's or a router's role.
func (c *Client) FollowBackup(ctx context.Context, from BackupPosition, take func(BackupPart) error) error {
	k := c.newRead()
	var failure error
	err := k.run(ctx, func(ctx context.Context, leader *replica) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		request := &perchv1.FollowBackupRequest{StoreId: from.StoreID, Timeline: from.Timeline, Digest: from.Digest, Held: from.Held}
		if leader.earlier() {
			request.Held = 0
		}
		stream, err := leader.FollowBackup(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		defer func() { cancel(); _ = stream.Close() }()
		for ; failure == nil && stream.Receive(); k.progress() {
			m := stream.Msg()
			from = BackupPosition{m.StoreId, m.Timeline, m.Digest, cmp.Or(m.Digest, from.Held)}
			failure = take(BackupPart{m.Part, m.First, m.Whole, from, m.Supersedes})
		}
		return stream.Err()
	})
	return cmp.Or(failure, err)
}

// A BackupPosition names a state of the store. The zero BackupPosition is none.
type BackupPosition struct {
	StoreID, Timeline, Digest uint64
	// Held is the digest of the last state that the follower has whole. It may be given alone.
	Held uint64
}

// A BackupPart is the next bytes of a backup file that keeps growing.
type BackupPart struct {
	Bytes []byte
	// First says that they begin another file, and Whole that the file can now be restored, to Position.
	First, Whole bool
	Position     BackupPosition
	// Supersedes comes with First. Unless it is zero, the new file has every commit of one that ends at this digest.
	Supersedes uint64
}

// A Census is how far a store is with making up for lost history. It refuses
// other calls meanwhile, unless Serving is set.
type Census struct {
	// Halted says that the store found the loss by itself, and waits for Reconcile.
	Halted bool `json:"halted"`
	// Answered and SilentCount are the hosts that have yet to rejoin.
	Answered    int            `json:"answered"`
	SilentCount int            `json:"silent_count"`
	Silent      []addr.Locator `json:"silent,omitempty"` // at most 100
	SilentNames []string       `json:"silent_names,omitempty"`
	// Blind says that no node has answered, so another store may have the fleet.
	Blind bool `json:"blind"`
	// Rival is a replica of another store, which the fleet obeys.
	Rival addr.Locator `json:"rival,omitempty"`
	// OtherHistory says that the backup comes from another init than the fleet, whose store has FleetStoreID.
	OtherHistory bool   `json:"other_history,omitempty"`
	FleetStoreID uint64 `json:"fleet_store_id,omitempty,string"`
	// Serving says that the store takes calls, except for the tasks of hosts that have yet to rejoin.
	Serving bool `json:"serving"`
	// Closed says that it places no task and begins no drain until Reopen.
	Closed bool `json:"closed"`
}

func censusFrom(c *perchv1.Census) *Census {
	if c == nil {
		return nil
	}
	return &Census{
		Halted: c.Halted, Answered: int(c.Answered), SilentCount: int(c.SilentCount), Silent: each(c.Silent, locatorFrom), SilentNames: c.SilentNames,
		Blind: c.Blind, Rival: locatorFrom(c.Rival), OtherHistory: c.OtherHistory, FleetStoreID: c.FleetStoreId, Serving: c.Serving, Closed: c.Closed,
	}
}

// A ReconcileRequest is an operator's word to a store that has lost history.
type ReconcileRequest struct {
	// Ask names hosts to await, beside those that the store finds by itself.
	Ask []addr.Locator
	// TakeOver states that no other store has the fleet, or ever will again.
	TakeOver bool
}

// Reconcile lets a store that has lost history go on, and returns how far it is, or
// nil once every host has rejoined. It holds only for the present leader, so repeat
// it until then. It needs the admin role.
func (c *Client) Reconcile(ctx context.Context, r ReconcileRequest) (*Census, error) {
	k := c.newRead()
	k.term = c.term.Load()
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.Reconcile, &perchv1.ReconcileRequest{Ask: each(r.Ask, addr.Locator.String), TakeOver: r.TakeOver})
	if answer.GetRefusal() != nil {
		return nil, resultError(answer.Refusal)
	}
	return censusFrom(answer.GetCensus()), err
}

// A ReopenRequest ends a restore or a vouch.
type ReopenRequest struct {
	RequestID string
	// LeaveSilent goes on without the hosts that have yet to rejoin. They keep their tasks.
	LeaveSilent bool
	// LoseUnclaimed states that the store knows of every host. If no router kept its table, the tasks that no host has
	// claimed stay unknown until then.
	LoseUnclaimed bool
	// The peerings stand if every host has rejoined, and end if none has. Otherwise one of these must say which.
	KeepPeerings, EndPeerings bool
}

// Reopen lets a store that has lost history place tasks again, so repeat recent cordons
// first. It returns how many tasks no host had claimed, which are now lost.
func (c *Client) Reopen(ctx context.Context, r ReopenRequest) (lost int, err error) {
	reopened, err := c.ReopenStore(ctx, r)
	return reopened.Lost, err
}

// Reopened says what a reopening gave up.
type Reopened struct {
	Lost int
	// Notice lists the peerings that were ended, if any were.
	Notice string
}

// ReopenStore is Reopen with the notice.
func (c *Client) ReopenStore(ctx context.Context, r ReopenRequest) (Reopened, error) {
	k := c.newWrite(r.RequestID)
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.Reopen, &perchv1.ReopenRequest{
		RequestId: k.requestID, LeaveSilent: r.LeaveSilent, LoseUnclaimed: r.LoseUnclaimed, KeepPeerings: r.KeepPeerings, EndPeerings: r.EndPeerings,
	})
	if err != nil {
		return Reopened{}, err
	}
	return Reopened{int(answer.Lost), answer.Result.GetDetail()}, nil
}
