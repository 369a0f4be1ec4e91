package store

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/state"
)

func (s service) ShowCertificate(ctx context.Context, call *connect.Request[perchv1.ShowCertificateRequest]) (*connect.Response[perchv1.ShowCertificateResponse], error) {
	at, err := parseLocator(call.Msg.Locator)
	if err != nil {
		return nil, err
	}
	member, _ := rpc.MemberCaller(ctx)
	op := &state.ShowCertificate{Locator: at, Incarnation: call.Msg.Incarnation, Credential: state.Credential{Member: member.Name, Stamp: member.Stamp}}
	var o state.Outcome
	var decided bool
	err = s.read(ctx, func(_ time.Time, m *state.Machine) error {
		if err := s.permit(ctx, op); err != nil {
			return err
		}
		o, decided = op.Foregone(m)
		return nil
	})
	if err == nil && !decided {
		o, err = s.submitOnce(ctx, 0, op, nil)
	}
	return respond(&perchv1.ShowCertificateResponse{Result: result(o)}, err)
}
