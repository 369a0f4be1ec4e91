package client

import (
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
		request.Resume = k.inDoubt
		answer, err := changeReplicas.call(ctx, r, &request)
		if err != nil {
			return err
		}
		members, err = each(answer.Replicas, locatorFrom), resultError(answer.Result)
		if !k.inDoubt || ReasonOf(err) != WrongState {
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

// A Census is how far a store that has lost part of its history is with asking
// hosts and routers for it. The store refuses other calls meanwhile, unless Serving is set.
type Census struct {
	// Halted says that the store found the loss by itself, and waits for Reconcile.
	Halted      bool           `json:"halted"`
	Answered    int            `json:"answered"`
	SilentCount int            `json:"silent_count"`
	Silent      []addr.Locator `json:"silent,omitempty"` // at most 100
	// Blind says that no router can tell which hosts were added in the lost part.
	Blind bool `json:"blind"`
	// Rival is a replica of the store that had the fleet, if that is why this one halted.
	Rival addr.Locator `json:"rival,omitempty"`
	// OtherHistory says that it halted because the backup comes from another init than the fleet.
	OtherHistory bool `json:"other_history,omitempty"`
	// Serving says that the store takes calls, except for the tasks of the silent hosts.
	Serving bool `json:"serving"`
}

func censusFrom(c *perchv1.Census) *Census {
	if c == nil {
		return nil
	}
	return &Census{c.Halted, int(c.Answered), int(c.SilentCount), each(c.Silent, locatorFrom), c.Blind, locatorFrom(c.Rival), c.OtherHistory, c.Serving}
}

// A ReconcileRequest steers a census.
type ReconcileRequest struct {
	// Ask names hosts and routers beside those that the store finds by itself.
	Ask []addr.Locator
	// GiveUp states that the hosts which stay silent are switched off. Their tasks are lost.
	GiveUp bool
	// AcceptOtherHistory lets a backup that comes from another init take the fleet.
	AcceptOtherHistory bool
	// TakeOver states that the store which the fleet last obeyed, at other addresses, is stopped for good.
	TakeOver bool
}

// Reconcile lets a census go ahead, and returns how far it is, or nil once the
// store is whole. It holds only for the present leader, so repeat it until then.
// It needs the admin role.
func (c *Client) Reconcile(ctx context.Context, r ReconcileRequest) (*Census, error) {
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.Reconcile, &perchv1.ReconcileRequest{
		Ask: each(r.Ask, addr.Locator.String), GiveUp: r.GiveUp, AcceptOtherHistory: r.AcceptOtherHistory, TakeOver: r.TakeOver,
	})
	return censusFrom(answer.GetCensus()), err
}
