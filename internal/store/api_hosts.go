package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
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
	op := &state.RegisterHost{Name: req.Name, Rack: req.Rack, Locator: l, Kinds: req.Kinds, Previous: req.PreviousIncarnation, Cordon: req.Cordon}
	op.Credential = state.Credential{Member: req.Member, Stamp: req.MemberStamp}
	op.Machine = machineHash(req.Machine)
	cmd, err := command(ctx, req, op)
	if err != nil {
		return nil, err
	}
	o, err := s.submit(ctx, cmd, func(m *state.Machine, o state.Outcome) {
		res.Floor, res.Routers, res.Replicas = uint64(o.Revision), locatorTexts(m.Feed().Routers()), locatorTexts(s.members())
		res.ClusterVersion, res.KeyStep = uint32(m.Version()), uint32(m.Keys().Step)
	})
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
	res.Result, err = s.write(ctx, req, &state.SetRouter{Locator: l}, func(m *state.Machine, _ state.Outcome) {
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
	r, err := s.write(ctx, req, &state.SetRouter{Locator: l, Remove: true, Stopped: req.Stopped}, nil)
	return respond(&perchv1.RemoveRouterResponse{Result: r}, err)
}

func (s service) ListHosts(ctx context.Context, call *connect.Request[perchv1.ListHostsRequest]) (*connect.Response[perchv1.ListHostsResponse], error) {
	req := call.Msg
	first, limit, err := parsePage(req.PageToken, req.PageSize, MaxPage)
	if err != nil {
		return nil, err
	}
	if _, isHost := rpc.HostCaller(ctx); isHost && req.Name == "" {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("a host may look a host up by its name, and not list them"))
	}
	if _, known := perchv1.HostState_name[int32(req.State)]; !known {
		return nil, invalid(fmt.Errorf("there is no host state %d", req.State))
	}
	res := new(perchv1.ListHostsResponse)
	return respond(res, s.scan(ctx, func(_ time.Time, m *state.Machine) error {
		res.Revision, res.Warning = m.Revision(), absence(m, req.Name, req.Rack)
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

// absence keeps a mistyped host or rack from passing for an empty one. It is no error, since a caller may list one
// that has been retired.
func absence(m *state.Machine, host, rack string) string {
	present := func(h *state.Host) bool { return h != nil && !h.Retired }
	switch {
	case host != "" && !present(m.HostNamed(host)):
		return fmt.Sprintf("there is no host %q", host)
	case rack != "" && !slices.ContainsFunc(m.Rack(rack), present):
		return fmt.Sprintf("there is no rack %q", rack)
	}
	return ""
}

// machineHash is what the log keeps of a machine's secret, if it has one.
func machineHash(secret []byte) string {
	if len(secret) == 0 {
		return ""
	}
	if len(secret) == sha256.Size+1 {
		return machineHash(secret[:sha256.Size]) + state.WithoutRoot
	}
	sum := sha256.Sum256(secret)
	return string(sum[:16])
}
