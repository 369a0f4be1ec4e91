package store

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/store/state"
)

func (s service) BeginTerm(ctx context.Context, call *connect.Request[perchv1.BeginTermRequest]) (*connect.Response[perchv1.BeginTermResponse], error) {
	req := call.Msg
	res := new(perchv1.BeginTermResponse)
	var err error
	res.Result, err = s.write(ctx, req, &state.BeginTerm{Holder: req.Holder, Previous: req.PreviousTerm}, func(_ *state.Machine, o state.Outcome) { res.Term = o.Term })
	return respond(res, err)
}

func (s service) GetScheduler(ctx context.Context, _ *connect.Request[perchv1.GetSchedulerRequest]) (*connect.Response[perchv1.GetSchedulerResponse], error) {
	res := new(perchv1.GetSchedulerResponse)
	return respond(res, s.read(ctx, func(_ time.Time, m *state.Machine) error {
		scheduler := m.Scheduler()
		res.Term, res.Holder, res.ExplicitPlacement = scheduler.Term, scheduler.Holder, scheduler.ExplicitPlacement
		res.HostBudget, res.HostsOut = scheduler.HostBudget, uint32(m.HostsOut())
		return nil
	}))
}

func (s service) SetPlacement(ctx context.Context, call *connect.Request[perchv1.SetPlacementRequest]) (*connect.Response[perchv1.SetPlacementResponse], error) {
	r, err := s.write(ctx, call.Msg, &state.SetPlacement{Explicit: call.Msg.Explicit}, nil)
	return respond(&perchv1.SetPlacementResponse{Result: r}, err)
}

func (s service) SetHostBudget(ctx context.Context, call *connect.Request[perchv1.SetHostBudgetRequest]) (*connect.Response[perchv1.SetHostBudgetResponse], error) {
	r, err := s.write(ctx, call.Msg, &state.SetHostBudget{Hosts: call.Msg.Hosts}, nil)
	return respond(&perchv1.SetHostBudgetResponse{Result: r}, err)
}

func (s service) RestartTasks(ctx context.Context, call *connect.Request[perchv1.RestartTasksRequest]) (*connect.Response[perchv1.RestartTasksResponse], error) {
	req := call.Msg
	op := &state.RestartMany{Tasks: make([]state.Restart, len(req.Tasks))}
	var names nameList
	for i, t := range req.Tasks {
		ref, err := names.parseRef(t.Address, t.ExpectedVersion)
		if err != nil {
			return nil, err
		}
		op.Tasks[i] = state.Restart{Task: ref, Host: t.Host, Args: string(t.Args), Kind: t.Kind, Tenant: t.Tenant, FromCheckpoint: t.FromCheckpoint}
	}
	res := new(perchv1.RestartTasksResponse)
	var err error
	res.Result, err = s.write(ctx, req, op, func(m *state.Machine, o state.Outcome) {
		for _, p := range o.Placements {
			res.Hosts = append(res.Hosts, hostName(m, p.Host))
		}
	}, names...)
	return respond(res, err)
}
