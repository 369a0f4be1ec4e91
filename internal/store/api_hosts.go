package store

import (
	"context"
	"sort"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/replica"
	"perch.example/perch/internal/store/state"
)

// registerHost is RegisterHost without the relay.
func (s service) registerHost(ctx context.Context, call *registration) (*registered, error) {
	req := call.Msg
	l, err := parseLocator(req.Locator)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.RegisterHostResponse)
	op := &state.RegisterHost{Name: req.Name, Rack: req.Rack, Locator: l, Kinds: req.Kinds, Previous: req.PreviousIncarnation}
	cmd, err := command(req.RequestId, op)
	if err != nil {
		return nil, err
	}
	o, err := s.submit(ctx, cmd, func(m *state.Machine, o state.Outcome) {
		res.Floor, res.Routers, res.Replicas = uint64(o.Revision), locatorTexts(m.Feed().Routers()), locatorTexts(s.members())
	})
	if o.Detail == state.NotWhole.Detail {
		s.replica.Do(func(now time.Time, _ *replica.Core) { s.core.Restarted(now, l) })
	}
	res.Result, res.Incarnation = result(o), o.Incarnation
	return respond(res, err)
}

func (s service) RegisterRouter(ctx context.Context, call *connect.Request[perchv1.RegisterRouterRequest]) (*connect.Response[perchv1.RegisterRouterResponse], error) {
	req := call.Msg
	l, err := parseLocator(req.Locator)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.RegisterRouterResponse)
	res.Result, err = s.write(ctx, req.RequestId, &state.SetRouter{Locator: l}, func(m *state.Machine, _ state.Outcome) {
		res.Routers = locatorTexts(m.Feed().Routers())
	})
	return respond(res, err)
}

func (s service) RemoveRouter(ctx context.Context, call *connect.Request[perchv1.RemoveRouterRequest]) (*connect.Response[perchv1.RemoveRouterResponse], error) {
	req := call.Msg
	l, err := parseLocator(req.Locator)
	if err != nil {
		return nil, err
	}
	r, err := s.write(ctx, req.RequestId, &state.SetRouter{Locator: l, Remove: true}, nil)
	return respond(&perchv1.RemoveRouterResponse{Result: r}, err)
}

func (s service) Cordon(ctx context.Context, call *connect.Request[perchv1.CordonRequest]) (*connect.Response[perchv1.CordonResponse], error) {
	req := call.Msg
	r, err := s.write(ctx, req.RequestId, &state.Cordon{Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts}}, nil)
	return respond(&perchv1.CordonResponse{Result: r}, err)
}

func (s service) Uncordon(ctx context.Context, call *connect.Request[perchv1.UncordonRequest]) (*connect.Response[perchv1.UncordonResponse], error) {
	req := call.Msg
	r, err := s.write(ctx, req.RequestId, &state.Cordon{Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts}, Undo: true}, nil)
	return respond(&perchv1.UncordonResponse{Result: r}, err)
}

func (s service) SwitchOff(ctx context.Context, call *connect.Request[perchv1.SwitchOffRequest]) (*connect.Response[perchv1.SwitchOffResponse], error) {
	req := call.Msg
	var lost uint32
	r, err := s.write(ctx, req.RequestId, &state.SwitchOff{Host: req.Host, Incarnation: req.ExpectedIncarnation},
		func(_ *state.Machine, o state.Outcome) { lost = o.Count })
	return respond(&perchv1.SwitchOffResponse{Result: r, LostTasks: lost}, err)
}

func (s service) ListHosts(ctx context.Context, call *connect.Request[perchv1.ListHostsRequest]) (*connect.Response[perchv1.ListHostsResponse], error) {
	req := call.Msg
	first, limit, err := parsePage(req.PageToken, req.PageSize, MaxPage)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.ListHostsResponse)
	return respond(res, s.read(ctx, func(_ time.Time, m *state.Machine) error {
		res.Revision = m.Revision()
		hosts := m.Hosts()
		if h := m.HostNamed(req.Name); h != nil {
			hosts = []*state.Host{h}
		} else if req.Name != "" {
			hosts = nil
		} else if req.Rack != "" {
			hosts = m.Rack(req.Rack)
		}
		for _, h := range hosts[sort.Search(len(hosts), func(i int) bool { return uint64(hosts[i].ID) >= first }):] {
			if h.Retired || req.Rack != "" && req.Rack != h.Rack || req.State != 0 && req.State != hostState(h) {
				continue
			}
			if len(res.Hosts) == limit {
				res.NextPageToken = pageToken(uint64(h.ID))
				break
			}
			res.Hosts = append(res.Hosts, hostMessage(h))
		}
		return nil
	}))
}
