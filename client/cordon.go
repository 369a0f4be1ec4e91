package client

import (
	"context"

	"perch.example/perch/api/perchv1"
)

// A CordonRequest names a rack, some hosts, or both. A rack's cordon covers the hosts that join it later.
type CordonRequest struct {
	RequestID string // see MoveRequest
	Rack      string
	Hosts     []string
	// Reason may be empty. A host stays cordoned until each of its reasons has been lifted.
	Reason string
	All    bool // lift every reason; only for an uncordon
}

// Cordon stops hosts from taking new tasks.
func (c *Client) Cordon(ctx context.Context, r CordonRequest) error {
	if r.All {
		return invalid("only an uncordon takes All")
	}
	_, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.Cordon, &perchv1.CordonRequest{Rack: r.Rack, Hosts: r.Hosts, Reason: r.Reason})
	return err
}

// Uncordon is LiftCordon for a caller that does not care what other cordons there are.
func (c *Client) Uncordon(ctx context.Context, r CordonRequest) error {
	_, err := c.LiftCordon(ctx, r)
	return err
}

// Lifted says what an uncordon left.
type Lifted struct {
	StillCordoned int    // of the hosts, for other reasons
	Detail        string // names the first, or else a rack that stays cordoned
}

// LiftCordon lifts the cordon that has the request's reason. Hosts that have no other take tasks again.
func (c *Client) LiftCordon(ctx context.Context, r CordonRequest) (Lifted, error) {
	answer, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.Uncordon, &perchv1.UncordonRequest{Rack: r.Rack, Hosts: r.Hosts, Reason: r.Reason, All: r.All})
	if err != nil {
		return Lifted{}, err
	}
	return Lifted{int(answer.StillCordoned), answer.Result.Detail}, nil
}
