package client

import (
	"context"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A Peering is two tenants whose tasks reach each other.
type Peering struct{ A, B addr.Tenant }

// A PeeringRequest begins a peering, or ends it and its open connections. It needs the role of an admin.
type PeeringRequest struct {
	RequestID string // see MoveRequest
	Peering
	Peered bool
}

// PeeringChange is what came of a PeeringRequest.
type PeeringChange struct {
	Changed bool // false if things were so already
	// UnconfirmedHosts may still go by earlier peerings. Each catches up when it hears the store.
	UnconfirmedHosts []string
}

// SetPeering returns once every host has the change, or after 2 s.
func (c *Client) SetPeering(ctx context.Context, r PeeringRequest) (PeeringChange, error) {
	answer, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.SetPeering, &perchv1.SetPeeringRequest{
		Peering: &perchv1.Peering{A: r.A.String(), B: r.B.String()}, Peered: r.Peered,
	})
	return PeeringChange{answer.GetChanged(), answer.GetUnconfirmedHosts()}, err
}

// ListPeerings returns all that stand, and the hosts that have not confirmed them.
func (c *Client) ListPeerings(ctx context.Context) (all []Peering, unconfirmedHosts []string, err error) {
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.ListPeerings, new(perchv1.ListPeeringsRequest))
	return each(answer.GetPeerings(), func(p *perchv1.Peering) Peering { return Peering{tenantFrom(p.A), tenantFrom(p.B)} }), answer.GetUnconfirmedHosts(), err
}

func tenantFrom(text string) addr.Tenant {
	if text == addr.DefaultTenant.String() {
		return addr.DefaultTenant
	}
	return addr.Tenant(text)
}
