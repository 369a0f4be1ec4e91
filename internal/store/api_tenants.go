package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/store/state"
)

// A change of peerings is answered once every host has it, or after peeringPatience.
const peeringPatience, peeringPoll = 2 * time.Second, 20 * time.Millisecond

func (s service) SetPeering(ctx context.Context, call *connect.Request[perchv1.SetPeeringRequest]) (*connect.Response[perchv1.SetPeeringResponse], error) {
	req := call.Msg
	a, errA := addr.ParseTenant(req.GetPeering().GetA())
	b, errB := addr.ParseTenant(req.GetPeering().GetB())
	if err := cmp.Or(errA, errB); err != nil {
		return nil, invalid(err)
	}
	r, err := s.write(ctx, req, &state.SetPeering{A: a, B: b, Peered: req.Peered}, nil)
	res := &perchv1.SetPeeringResponse{Result: r}
	if err != nil || r.Outcome != perchv1.Outcome_OUTCOME_COMMITTED {
		return respond(res, err)
	}
	res.Changed = r.Detail != state.PeeringUnchanged
	if res.UnconfirmedHosts, err = s.awaitPeerings(ctx); err != nil { // "not the leader" would say that nothing was done
		res.Result = result(state.Outcome{Status: state.Unknown, Detail: "the hosts' answers were missed; ask again with the same request id"})
	}
	return connect.NewResponse(res), nil
}

func (s service) awaitPeerings(ctx context.Context) (unconfirmed []string, err error) {
	for began := time.Now(); ; {
		err = s.read(ctx, func(time.Time, *state.Machine) error {
			unconfirmed = s.core.LackPeerings()
			return nil
		})
		if err != nil || len(unconfirmed) == 0 || time.Since(began) >= peeringPatience || !wait.For(ctx, peeringPoll) {
			return unconfirmed, err
		}
	}
}

func (s service) ListPeerings(ctx context.Context, _ *connect.Request[perchv1.ListPeeringsRequest]) (*connect.Response[perchv1.ListPeeringsResponse], error) {
	res := new(perchv1.ListPeeringsResponse)
	err := s.read(ctx, func(_ time.Time, m *state.Machine) error {
		for _, pair := range m.Peerings().Pairs {
			res.Peerings = append(res.Peerings, peeringMessage(m, pair))
		}
		res.UnconfirmedHosts, res.Revision = s.core.LackPeerings(), m.Revision()
		return nil
	})
	slices.SortFunc(res.Peerings, func(x, y *perchv1.Peering) int { return cmp.Or(cmp.Compare(x.A, y.A), cmp.Compare(x.B, y.B)) })
	return respond(res, err)
}

func peeringMessage(m *state.Machine, pair peering.Pair) *perchv1.Peering {
	first, second := pair.Tenants()
	a, b := m.TenantText(first), m.TenantText(second)
	return &perchv1.Peering{A: min(a, b), B: max(a, b)}
}

// parseTenant takes an empty text for the default tenant.
func parseTenant(text string) (addr.Tenant, error) {
	tenant, err := addr.ParseTenant(addr.Tenant(text).String())
	if err != nil {
		return "", invalid(err)
	}
	return tenant, nil
}
