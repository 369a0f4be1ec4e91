package store

import (
	"context"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/store/state"
)

func (s service) Cordon(ctx context.Context, call *connect.Request[perchv1.CordonRequest]) (*connect.Response[perchv1.CordonResponse], error) {
	req := call.Msg
	r, err := s.write(ctx, req, &state.Cordon{Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts}, Reason: req.Reason}, nil)
	return respond(&perchv1.CordonResponse{Result: r}, err)
}

func (s service) Uncordon(ctx context.Context, call *connect.Request[perchv1.UncordonRequest]) (*connect.Response[perchv1.UncordonResponse], error) {
	req := call.Msg
	op := &state.Cordon{Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts}, Undo: true, Reason: req.Reason, All: req.All}
	res := new(perchv1.UncordonResponse)
	var err error
	res.Result, err = s.write(ctx, req, op, func(_ *state.Machine, o state.Outcome) { res.StillCordoned = o.Count })
	return respond(res, err)
}

func (s service) SwitchOff(ctx context.Context, call *connect.Request[perchv1.SwitchOffRequest]) (*connect.Response[perchv1.SwitchOffResponse], error) {
	req := call.Msg
	op := &state.SwitchOff{
		Host: req.Host, Incarnation: req.ExpectedIncarnation,
		More: state.Selection{Rack: req.Rack, Hosts: req.Hosts}, IfEmpty: req.IfEmpty, IfSilent: req.IfSilent,
	}
	res := new(perchv1.SwitchOffResponse)
	var err error
	res.Result, err = s.write(ctx, req, op, func(_ *state.Machine, o state.Outcome) { res.LostTasks, res.MovingTasks = o.Count, o.Moving })
	return respond(res, err)
}
