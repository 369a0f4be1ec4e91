package store

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/store/state"
)

func (s service) Move(ctx context.Context, call *connect.Request[perchv1.MoveRequest]) (*connect.Response[perchv1.MoveResponse], error) {
	req := call.Msg
	var names nameList
	ref, err := names.parseRef(req.Address, req.ExpectedVersion)
	if err != nil {
		return nil, err
	}
	cmd, err := command(ctx, req, &state.Begin{Task: ref, To: req.To, ExcludeRacks: req.ExcludeRacks, Cold: req.Cold, MaxStall: parseOver(req.MaxStallMs)}, names...)
	if err == nil {
		err = s.checkRacks(ctx, cmd, req.ExcludeRacks, req.CheckRacks)
	}
	if err != nil {
		return nil, err
	}
	res := new(perchv1.MoveResponse)
	o, err := s.submit(ctx, cmd, func(m *state.Machine, o state.Outcome) {
		res.MoveId, res.Task, res.From, res.To = uint64(o.Move), s.outcomeRow(m, o).message(), hostName(m, o.From), hostName(m, o.To)
	})
	res.Result, res.FrozenUs = result(o), uint64(o.Frozen.Microseconds())
	return respond(res, err)
}

// checkRacks fails if a new request excludes a rack that has no host, unless it has asked for no check. The state
// machine cannot refuse that, since entries that are already in logs must apply as they did.
func (s service) checkRacks(ctx context.Context, cmd state.Command, racks []string, wanted *bool) error {
	if len(racks) == 0 || wanted != nil && !*wanted {
		return nil
	}
	return s.checkNew(ctx, cmd, func(m *state.Machine) error {
		for _, rack := range racks {
			if m.Rack(rack) == nil {
				return connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no rack %q to exclude", rack))
			}
		}
		return nil
	})
}

// checkNew holds a request to a rule, unless it is a repeat.
func (s service) checkNew(ctx context.Context, cmd state.Command, rule func(*state.Machine) error) error {
	check := func(_ time.Time, m *state.Machine) error {
		if _, repeated := m.Recall(cmd); repeated {
			return nil
		}
		return rule(m)
	}
	// Only a failure needs a current view, so a request that is right waits for no other replica.
	if s.inspect(ctx, func(now time.Time) error { return check(now, s.core.Machine) }) == nil {
		return nil
	}
	return s.read(ctx, check)
}

func (s service) CancelMove(ctx context.Context, call *connect.Request[perchv1.CancelMoveRequest]) (*connect.Response[perchv1.CancelMoveResponse], error) {
	req := call.Msg
	var names nameList
	ref, err := names.parseRef(req.Address, 0)
	if err != nil {
		return nil, err
	}
	r, err := s.write(ctx, req, &state.Cancel{Task: ref.ID, Move: addr.Revision(req.MoveId)}, nil, names...)
	return respond(&perchv1.CancelMoveResponse{Result: r}, err)
}
