package store

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

const listedSilent = 100

var errNotWhole = rpc.Overloaded(state.NotWhole.Detail)

func (s service) RetireHosts(ctx context.Context, call *connect.Request[perchv1.RetireHostsRequest]) (*connect.Response[perchv1.RetireHostsResponse], error) {
	req := call.Msg
	r, err := s.write(ctx, req, &state.Retire{Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts}}, nil)
	return respond(&perchv1.RetireHostsResponse{Result: r}, err)
}

func (s service) Reconcile(ctx context.Context, call *connect.Request[perchv1.ReconcileRequest]) (*connect.Response[perchv1.ReconcileResponse], error) {
	ask, err := parseLocators(call.Msg.Ask)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.ReconcileResponse)
	return respond(res, s.inspect(ctx, func(now time.Time) error {
		if refusal, stale := s.core.Machine.KnownStale(call.Msg.Term); stale {
			res.Refusal = result(refusal)
			return nil
		}
		err := s.core.Reconcile(now, ask, call.Msg.TakeOver)
		if c := s.census(); !c.GetServing() || c.Answered+c.SilentCount > 0 {
			res.Census = c
		}
		return err
	}))
}

func (s service) census() *perchv1.Census {
	p, m := s.core.Progress(), s.core.Machine
	c := &perchv1.Census{
		Halted: p.History == state.Doubted, Blind: p.Unanswered, Rival: locatorText(p.Rival), OtherHistory: p.Foreign != 0, FleetStoreId: uint64(p.Foreign),
		Serving: p.History == state.Whole && !p.Unanswered, Closed: m.Closed(), Answered: uint32(p.Awaited - len(p.Silent)), SilentCount: uint32(len(p.Silent)),
	}
	if c.Serving && !c.Closed && p.Awaited == 0 {
		return nil
	}
	for _, at := range p.Silent[:min(len(p.Silent), listedSilent)] {
		c.Silent, c.SilentNames = append(c.Silent, at.String()), append(c.SilentNames, m.HostAt(at).Name)
	}
	return c
}

func (s service) Reopen(ctx context.Context, call *connect.Request[perchv1.ReopenRequest]) (*connect.Response[perchv1.ReopenResponse], error) {
	op := &state.Reopen{LeaveSilent: call.Msg.LeaveSilent, LoseUnclaimed: call.Msg.LoseUnclaimed}
	switch {
	case call.Msg.KeepPeerings && call.Msg.EndPeerings:
		return nil, invalid(errors.New("the peerings cannot be both kept and ended"))
	case call.Msg.KeepPeerings:
		op.Peerings = state.KeepPeerings
	case call.Msg.EndPeerings:
		op.Peerings = state.EndPeerings
	}
	res := new(perchv1.ReopenResponse)
	var err error
	res.Result, err = s.write(ctx, call.Msg, op, func(m *state.Machine, o state.Outcome) {
		res.Lost = cmp.Or(o.Count, uint32(m.Counts().LostTasks)) // the store may have been open already
	})
	return respond(res, err)
}

func (s service) ChangeReplicas(ctx context.Context, call *connect.Request[perchv1.ChangeReplicasRequest]) (*connect.Response[perchv1.ChangeReplicasResponse], error) {
	var add, remove addr.Locator
	var err error
	if call.Msg.Add != "" {
		add, err = parseLocator(call.Msg.Add)
	}
	if call.Msg.Remove != "" && err == nil {
		remove, err = parseLocator(call.Msg.Remove)
	}
	if err != nil {
		return nil, err
	} else if add == remove {
		return nil, invalid(errors.New("name a replica to add, one to remove, or two different ones"))
	}
	res := new(perchv1.ChangeReplicasResponse)
	if err := s.confirm(ctx); err != nil {
		return nil, err
	}
	return respond(res, s.await(ctx, func(now time.Time, done func(error)) func() {
		if refusal, stale := s.core.Machine.KnownStale(call.Msg.Term); stale {
			res.Result, res.Replicas = result(refusal), locatorTexts(s.members())
			done(nil)
			return func() {}
		}
		cancelled := false
		change := s.core.Replica.ChangeMembers
		if call.Msg.Resume {
			change = s.core.Replica.ResumeChange
		}
		change(now, add, remove, func(_ time.Time, err error) {
			switch {
			case cancelled:
			case errors.Is(err, replica.ErrNotLeader):
				done(err)
			default:
				res.Result, res.Replicas = result(changeOutcome(err)), locatorTexts(s.members())
				done(nil)
			}
		})
		return func() { cancelled = true }
	}))
}

func changeOutcome(err error) state.Outcome {
	if err == nil {
		return state.Outcome{Status: state.Committed}
	}
	detail := strings.TrimPrefix(err.Error(), replica.ErrRefused.Error()+": ")
	switch {
	case errors.Is(err, replica.ErrNoMajority):
		return state.Refusal(state.NoMajority, "%s", detail)
	case errors.Is(err, replica.ErrBusy):
		return state.Refusal(state.Overloaded, "%s", detail)
	case errors.Is(err, replica.ErrRefused):
		return state.Refusal(state.WrongState, "%s", detail)
	}
	return state.Outcome{Status: state.Unknown, Detail: "the leader changed, another change took this one's place, or the new members have not confirmed it"}
}

func parseLocators(texts []string) (nodes []addr.Locator, err error) {
	if len(texts) > state.MaxBulk {
		return nil, invalid(errors.New("too many nodes are named"))
	}
	nodes = make([]addr.Locator, len(texts))
	for i, text := range texts {
		if nodes[i], err = parseLocator(text); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
