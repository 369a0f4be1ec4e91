package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
)

func (s service) Move(ctx context.Context, call *connect.Request[perchv1.MoveRequest]) (*connect.Response[perchv1.MoveResponse], error) {
	req := call.Msg
	ref, err := parseRef(req.Address, req.ExpectedVersion)
	if err != nil {
		return nil, err
	}
	cmd, err := command(req.RequestId, &state.Begin{Task: ref, To: req.To, ExcludeRacks: req.ExcludeRacks})
	if err == nil && req.CheckRacks {
		err = s.checkRacks(ctx, cmd, req.ExcludeRacks)
	}
	if err != nil {
		return nil, err
	}
	res := new(perchv1.MoveResponse)
	o, err := s.submit(ctx, cmd, func(m *state.Machine, o state.Outcome) {
		res.MoveId, res.Task, res.From, res.To = uint64(o.Move), outcomeRow(m, o).message(), hostName(m, o.From), hostName(m, o.To)
	})
	res.Result = result(o)
	return respond(res, err)
}

// checkRacks fails if a new request excludes a rack that has no host. The state machine cannot refuse that,
// since entries that are already in logs must apply as they did.
func (s service) checkRacks(ctx context.Context, cmd state.Command, racks []string) error {
	if len(racks) == 0 {
		return nil
	}
	check := func(_ time.Time, m *state.Machine) error {
		if _, repeated := m.Recall(cmd); repeated {
			return nil
		}
		for _, rack := range racks {
			if m.Rack(rack) == nil {
				return connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no rack %q to exclude", rack))
			}
		}
		return nil
	}
	// Only a failure needs a current view, so a request that is right waits for no other replica.
	if s.inspect(ctx, func(now time.Time) error { return check(now, s.core.Machine) }) == nil {
		return nil
	}
	return s.read(ctx, check)
}

func (s service) Drain(ctx context.Context, call *connect.Request[perchv1.DrainRequest], stream *connect.ServerStream[perchv1.DrainResponse]) error {
	req := call.Msg
	over := time.Duration(min(req.OverMs, uint64(2*state.MaxOver.Milliseconds()))) * time.Millisecond // too long, but not overflowing
	cmd, err := command(req.RequestId, &state.StartDrain{
		Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts},
		Targets:   req.Targets, ExcludeRacks: req.ExcludeRacks, Over: over, Parallel: req.Parallel,
	})
	if err == nil && req.CheckRacks {
		err = s.checkRacks(ctx, cmd, req.ExcludeRacks)
	}
	if err != nil {
		return err
	}
	leave, err := s.admit()
	if err != nil {
		return err
	}
	defer leave()
	emit := func(events ...*perchv1.DrainEvent) error {
		return stream.Send(&perchv1.DrainResponse{Events: events})
	}

	var plan *perchv1.DrainPlan
	o, err := s.submit(ctx, cmd, func(m *state.Machine, _ state.Outcome) { plan = drainPlan(m, m.Drain(cmd.Key())) })
	if err != nil {
		return err
	}
	if plan == nil {
		return emit(drainDone(driver.Page{End: &o}))
	}
	if err := emit(&perchv1.DrainEvent{Event: &perchv1.DrainEvent_Plan{Plan: plan}}); err != nil {
		return err
	}
	for after := req.AfterSequence; ; {
		page, events, err := s.follow(ctx, cmd.Key(), after)
		if err != nil {
			return err
		}
		if page.End != nil {
			return emit(append(events, drainDone(page))...)
		}
		if err := emit(events...); err != nil {
			return err
		}
		after += uint64(len(events))
	}
}

func (s service) follow(ctx context.Context, key state.Key, after uint64) (driver.Page, []*perchv1.DrainEvent, error) {
	var page driver.Page
	var names [][2]string
	err := s.await(ctx, func(now time.Time, done func(error)) func() {
		return s.core.Follow(now, key, after, func(_ time.Time, p driver.Page, err error) {
			page = p
			for _, e := range p.Events {
				names = append(names, [2]string{hostName(s.core.Machine, e.From), hostName(s.core.Machine, e.To)})
			}
			done(err)
		})
	})
	if errors.Is(err, driver.ErrForgotten) {
		err = connect.NewError(connect.CodeOutOfRange, err)
	}
	if err != nil {
		return driver.Page{}, nil, err
	}
	events := make([]*perchv1.DrainEvent, len(page.Events))
	for i, e := range page.Events {
		events[i] = drainEvent(e, names[i][0], names[i][1])
		events[i].Sequence = page.First + uint64(i)
	}
	return page, events, nil
}

func drainPlan(m *state.Machine, d *state.Drain) *perchv1.DrainPlan {
	if d == nil {
		return nil
	}
	plan := new(perchv1.DrainPlan)
	for _, id := range d.Hosts {
		h := hostMessage(m.Host(id))
		plan.Hosts, plan.Tasks = append(plan.Hosts, h), plan.Tasks+h.Tasks
	}
	return plan
}

func drainEvent(e state.Event, from, to string) *perchv1.DrainEvent {
	out := new(perchv1.DrainEvent)
	switch e.Type {
	case state.MoveStarted:
		out.Event = &perchv1.DrainEvent_MoveStarted{MoveStarted: &perchv1.MoveStarted{
			Address: e.Task.ID.String(), From: from, To: to, MoveId: uint64(e.Move),
		}}
	case state.MoveEnded:
		out.Event = &perchv1.DrainEvent_MoveEnded{MoveEnded: &perchv1.MoveEnded{
			Address: e.Task.ID.String(), From: from, To: to, MoveId: uint64(e.Move),
			Result:  result(state.Outcome{Status: e.Status, Reason: e.Reason, Detail: e.Detail, Revision: e.Revision}),
			Locator: locatorText(e.Task.Locator), Version: uint64(e.Task.Version), Epoch: e.Task.Epoch,
		}}
	case state.HostEmptied:
		out.Event = &perchv1.DrainEvent_HostEmptied{HostEmptied: &perchv1.HostEmptied{Host: from}}
	case state.HostSafe:
		out.Event = &perchv1.DrainEvent_HostSafe{HostSafe: &perchv1.HostSafe{Host: from}}
	}
	return out
}

func drainDone(p driver.Page) *perchv1.DrainEvent {
	return &perchv1.DrainEvent{Event: &perchv1.DrainEvent_Done{Done: &perchv1.DrainDone{Result: result(*p.End), Moved: p.Moved, Lost: p.Lost}}}
}
