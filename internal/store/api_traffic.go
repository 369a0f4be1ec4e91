package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/node/trace"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func (s service) GetTraffic(ctx context.Context, call *connect.Request[perchv1.GetTrafficRequest]) (*connect.Response[perchv1.GetTrafficResponse], error) {
	name := call.Msg.Host
	var at addr.Locator
	err := s.readOwn(ctx, func(_ time.Time, m *state.Machine) error {
		h := m.HostNamed(name)
		if h == nil || h.Off {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("no host named %q is running", name))
		}
		at = h.Locator
		return nil
	})
	if err != nil {
		return nil, err
	}
	tasks, err := s.inbox.tracer.Traffic(ctx, at)
	if errors.Is(err, trace.ErrSilent) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("host %q: %w", name, err))
	} else if err != nil {
		return nil, err
	}
	res := new(perchv1.GetTrafficResponse)
	for _, t := range tasks {
		res.Tasks = append(res.Tasks, trafficMessage(t))
	}
	return respond(res, s.readOwn(ctx, func(_ time.Time, m *state.Machine) error {
		for i, t := range tasks {
			if _, status := m.Feed().Table().Get(t.ID); status == table.Present {
				res.Tasks[i].Name, res.Tasks[i].Tenant = m.Name(t.ID), string(m.Tenant(t.ID))
			}
			for j, p := range t.Peers {
				res.Tasks[i].Peers[j].Name = m.Name(p.ID)
			}
		}
		return nil
	}))
}

func trafficMessage(t wire.TaskTraffic) *perchv1.TaskTraffic {
	m := &perchv1.TaskTraffic{Address: t.ID.String(), BytesIn: t.BytesIn, BytesOut: t.BytesOut, PacketsIn: t.PacketsIn, PacketsOut: t.PacketsOut, Drops: t.Drops}
	for _, p := range t.Peers {
		m.Peers = append(m.Peers, &perchv1.PeerTraffic{Address: p.ID.String(), BytesIn: p.BytesIn, BytesOut: p.BytesOut})
	}
	return m
}
