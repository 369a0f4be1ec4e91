package store

import (
	"context"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/store/state"
)

func (s service) SetSpreadGroup(ctx context.Context, call *connect.Request[perchv1.SetSpreadGroupRequest]) (*connect.Response[perchv1.SetSpreadGroupResponse], error) {
	req := call.Msg
	op := &state.SetSpreadGroup{Name: req.SpreadGroup}
	var names nameList
	for _, address := range req.Addresses {
		ref, err := names.parseRef(address, 0)
		if err != nil {
			return nil, err
		}
		op.Tasks = append(op.Tasks, ref)
	}
	r, err := s.write(ctx, req, op, nil, names...)
	return respond(&perchv1.SetSpreadGroupResponse{Result: r}, err)
}
