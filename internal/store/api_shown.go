package store

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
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
		s.shownEarly.Delete(at)
		if o, decided = op.Foregone(m); !decided && m.Version() < version.V6 {
			s.shownEarly.Store(at, op)
			o, decided = state.NeedsVersion(version.V6), true
		}
		return nil
	})
	if err == nil && !decided {
		o, err = s.submitOnce(ctx, 0, op, nil)
	}
	return respond(&perchv1.ShowCertificateResponse{Result: result(o)}, err)
}

// recordShownEarly logs what this leader was shown before the log could hold it, so that a revocation may follow the
// finish at once. Each agent also shows its certificate again, which makes up for any failure here.
func (s service) recordShownEarly(ctx context.Context) {
	var writes sync.WaitGroup
	for at, op := range s.shownEarly.Range {
		s.shownEarly.Delete(at)
		writes.Go(func() { _, _ = s.submitOnce(ctx, 0, op.(*state.ShowCertificate), nil) })
	}
	writes.Wait()
}
