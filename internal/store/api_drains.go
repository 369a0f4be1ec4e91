package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
)

// waitsEvery is how often a drain's stream looks for a change in what the drain waits for.
const waitsEvery = time.Second

type drainStream = connect.ServerStream[perchv1.DrainResponse]

func (s service) StartDrain(ctx context.Context, call *connect.Request[perchv1.DrainRequest]) (*connect.Response[perchv1.StartDrainResponse], error) {
	res := new(perchv1.StartDrainResponse)
	o, err := s.startDrain(ctx, call.Msg, func(_ *state.Machine, d *state.Drain) { res.Id = d.ID() })
	if res.Id != "" {
		o = state.Outcome{Status: state.Committed}
	}
	res.Result = result(o)
	return respond(res, err)
}

func (s service) Drain(ctx context.Context, call *connect.Request[perchv1.DrainRequest], stream *drainStream) error {
	var plan *perchv1.DrainPlan
	var key state.Key
	o, err := s.startDrain(ctx, call.Msg, func(m *state.Machine, d *state.Drain) { plan, key = drainPlan(m, d), d.Key() })
	switch {
	case err != nil:
		return err
	case plan == nil:
		return emit(stream, drainDone(nil, driver.Page{End: &o}))
	}
	return s.streamDrain(ctx, stream, key, plan, call.Msg.AfterSequence)
}

func (s service) WatchDrain(ctx context.Context, call *connect.Request[perchv1.WatchDrainRequest], stream *drainStream) error {
	var plan *perchv1.DrainPlan
	var key state.Key
	if err := s.readDrain(ctx, call.Msg.Id, func(_ time.Time, m *state.Machine, d *state.Drain) { plan, key = drainPlan(m, d), d.Key() }); err != nil {
		return err
	}
	return s.streamDrain(ctx, stream, key, plan, call.Msg.AfterSequence)
}

func (s service) drainCommand(ctx context.Context, req *perchv1.DrainRequest) (state.Command, error) {
	var names nameList
	plan, err := names.parsePlan(req.Plan, req.GroupLimits)
	if err != nil {
		return state.Command{}, err
	}
	mode := slices.Index(drainModes[:], cmp.Or(req.Mode, perchv1.DrainMode_DRAIN_MODE_ALL))
	if mode < 0 {
		return state.Command{}, invalid(fmt.Errorf("there is no drain mode %d", req.Mode))
	}
	cmd, err := command(ctx, req, &state.StartDrain{
		Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts},
		Targets:   req.Targets, ExcludeRacks: req.ExcludeRacks, Over: parseOver(req.OverMs), Parallel: req.Parallel,
		Plan: plan, Mode: state.DrainMode(mode), Paused: req.Paused, Reason: req.Reason,
		AllowCold: req.AllowCold, Deadline: parseOver(req.DeadlineMs), Bandwidth: req.BandwidthBps, MaxStall: parseOver(req.MaxStallMs),
	}, names...)
	if err != nil {
		return cmd, err
	}
	return cmd, s.checkRacks(ctx, cmd, req.ExcludeRacks, req.CheckRacks)
}

// findUnheardName tells a mistyped name in a plan from that of a task which has just gone.
func (s service) findUnheardName(ctx context.Context, cmd state.Command) (refusal state.Outcome, err error) {
	if len(cmd.Names()) == 0 {
		return refusal, nil
	}
	err = s.checkNew(ctx, cmd, func(m *state.Machine) error {
		if name := m.Unheard(cmd.Names()); name != "" {
			refusal = state.NoSuchName(name)
			return connect.NewError(connect.CodeNotFound, errors.New(refusal.Detail))
		}
		return nil
	})
	return refusal, err
}

// checkPlannedNames refuses a write with such a name for good.
func (s service) checkPlannedNames(ctx context.Context, cmd state.Command) error {
	refusal, unheard := s.findUnheardName(ctx, cmd)
	if connect.CodeOf(unheard) != connect.CodeNotFound {
		return unheard
	}
	switch o, err := s.submit(ctx, cmd.Declined(refusal), nil); {
	case err != nil:
		return err
	case o.Reason == state.NotFound:
		return unheard
	case o.Reason == state.Overloaded, o.Reason == state.NoMajority, o.Status == state.Unknown && o.Reason != state.Forgotten:
		return connect.NewError(connect.CodeUnavailable, errors.New(o.Detail))
	}
	return nil // the store has another answer under its id, and repeats that
}

// startDrain begins a drain, or finds the one that the request began. It calls found on the log's thread if there is one.
func (s service) startDrain(ctx context.Context, req *perchv1.DrainRequest, found func(*state.Machine, *state.Drain)) (state.Outcome, error) {
	cmd, err := s.drainCommand(ctx, req)
	if err == nil {
		err = s.checkPlannedNames(ctx, cmd)
	}
	if err != nil {
		return state.Outcome{}, err
	}
	// A repeat is answered without the log, and a deposed leader's state may call a host safe that no longer is.
	var repeated bool
	recall := func(_ time.Time, m *state.Machine) error {
		_, repeated = m.Recall(cmd)
		return nil
	}
	err = s.inspect(ctx, func(now time.Time) error { return recall(now, s.core.Machine) })
	if err == nil && (repeated || req.AfterSequence > 0) {
		err = s.read(ctx, recall)
	}
	switch {
	case err != nil:
		return state.Outcome{}, err
	case !repeated && req.AfterSequence > 0:
		return state.Outcome{Status: state.Unknown, Reason: state.Forgotten, Detail: "the store does not have the drain that this request resumes, and has begun no other"}, nil
	}
	return s.submit(ctx, cmd, func(m *state.Machine, _ state.Outcome) {
		if d := m.Drain(cmd.Key()); d != nil {
			found(m, d)
		}
	})
}

// parseOver keeps a time that is too long from overflowing.
func parseOver(ms uint64) time.Duration {
	return time.Duration(min(ms, uint64(2*state.MaxOver.Milliseconds()))) * time.Millisecond
}

func (l *nameList) parsePlan(steps []*perchv1.PlanStep, limits map[string]uint32) (plan state.Plan, err error) {
	for _, step := range steps {
		ref, err := l.parseRef(step.Address, 0)
		if err != nil {
			return plan, err
		}
		plan.Steps = append(plan.Steps, state.Step{Task: ref.ID, To: step.To, Order: step.Order, Group: step.Group})
	}
	for _, name := range slices.Sorted(maps.Keys(limits)) { // so that a repeat is the same request
		plan.Groups = append(plan.Groups, state.GroupLimit{Name: name, Most: limits[name]})
	}
	return plan, nil
}

func emit(stream *drainStream, events ...*perchv1.DrainEvent) error {
	if len(events) == 0 {
		return nil
	}
	return stream.Send(&perchv1.DrainResponse{Events: events})
}

func (s service) streamDrain(ctx context.Context, stream *drainStream, key state.Key, plan *perchv1.DrainPlan, after uint64) error {
	if err := emit(stream, &perchv1.DrainEvent{Event: &perchv1.DrainEvent_Plan{Plan: plan}}); err != nil {
		return err
	}
	var shown *perchv1.DrainProgress
	said, look := new(perchv1.DrainWaiting), time.Now().Add(waitsEvery)
	for {
		page, events, err := s.follow(ctx, look, key, after)
		if err != nil {
			return err
		}
		if page.End != nil {
			return emit(stream, events...)
		}
		after += uint64(len(events))
		if !time.Now().Before(look) {
			waiting, progress, err := s.standing(ctx, key)
			if err != nil {
				return err
			}
			if !proto.Equal(waiting, said) {
				events = append(events, &perchv1.DrainEvent{Event: &perchv1.DrainEvent_Waiting{Waiting: waiting}})
			}
			if progress != nil && !proto.Equal(progress, shown) {
				events = append(events, &perchv1.DrainEvent{Event: &perchv1.DrainEvent_Progress{Progress: progress}})
			}
			shown = progress
			said, look = waiting, time.Now().Add(waitsEvery)
		}
		if err := emit(stream, events...); err != nil {
			return err
		}
	}
}

func (s service) standing(ctx context.Context, key state.Key) (*perchv1.DrainWaiting, *perchv1.DrainProgress, error) {
	waiting := new(perchv1.DrainWaiting)
	var progress *perchv1.DrainProgress
	if err := s.inspect(ctx, func(now time.Time) error {
		if d := s.core.Machine.Drain(key); d != nil {
			waiting.Waits, progress = waitMessages(s.core.Waits(now, d)), s.progressMessage(now, d)
		}
		return nil
	}); err != nil {
		return nil, nil, err
	}
	return waiting, progress, nil
}

// follow returns the next events of a drain, with `done` after its last, or none if there are none by the deadline.
func (s service) follow(ctx context.Context, deadline time.Time, key state.Key, after uint64) (driver.Page, []*perchv1.DrainEvent, error) {
	var page driver.Page
	var names [][3]string
	var last *perchv1.DrainEvent
	brief, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := s.await(brief, func(now time.Time, done func(error)) func() {
		return s.core.Follow(now, key, after, func(now time.Time, p driver.Page, err error) {
			page = p
			for _, e := range p.Events {
				names = append(names, [3]string{s.core.Machine.Name(e.Task.ID), hostName(s.core.Machine, e.From), hostName(s.core.Machine, e.To)})
			}
			if p.End != nil {
				last = drainDone(s.core.Machine, p)
			}
			done(err)
		})
	})
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return driver.Page{}, nil, ctx.Err()
	case errors.Is(err, driver.ErrForgotten):
		return driver.Page{}, nil, connect.NewError(connect.CodeOutOfRange, err)
	case err != nil:
		return driver.Page{}, nil, err
	}
	events := make([]*perchv1.DrainEvent, len(page.Events))
	for i, e := range page.Events {
		events[i] = drainEvent(e, names[i][0], names[i][1], names[i][2])
		events[i].Sequence = page.First + uint64(i)
	}
	if last != nil {
		events = append(events, last)
	}
	return page, events, nil
}

// drainID accepts the whole id of the request that began a drain, date and all.
func drainID(id string) string {
	id, _, _ = rpc.CutDate(id)
	return id
}

func (s service) readDrain(ctx context.Context, id string, look func(time.Time, *state.Machine, *state.Drain)) error {
	return s.read(ctx, func(now time.Time, m *state.Machine) error {
		d := m.DrainWithID(drainID(id))
		if d == nil {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no drain %.140q; one that has ended is kept for ten minutes", id))
		}
		look(now, m, d)
		return nil
	})
}

func (s service) GetDrain(ctx context.Context, call *connect.Request[perchv1.GetDrainRequest]) (*connect.Response[perchv1.GetDrainResponse], error) {
	res := new(perchv1.GetDrainResponse)
	var steps []state.Step
	err := s.readDrain(ctx, call.Msg.Id, func(now time.Time, m *state.Machine, d *state.Drain) {
		out := s.drainMessage(now, d)
		out.Hosts, out.ExcludeRacks, out.GroupLimits = drainPlan(m, d).Hosts, d.ExcludeRacks, make(map[string]uint32)
		for _, id := range d.Targets {
			out.Targets = append(out.Targets, hostName(m, id))
		}
		for _, g := range d.Limits {
			out.GroupLimits[g.Name] = g.Most
		}
		for t := range d.Tasks() {
			if t.Planned {
				steps = append(steps, t.Step)
			}
		}
		res.Drain, res.Revision = out, m.Revision()
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(steps, func(a, b state.Step) int { return cmp.Compare(a.Task, b.Task) })
	for _, step := range steps {
		res.Drain.Plan = append(res.Drain.Plan, &perchv1.PlanStep{Address: step.Task.String(), To: step.To, Order: step.Order, Group: step.Group})
	}
	return connect.NewResponse(res), nil
}

func (s service) ListDrains(ctx context.Context, call *connect.Request[perchv1.ListDrainsRequest]) (*connect.Response[perchv1.ListDrainsResponse], error) {
	req := call.Msg
	first, limit, err := parsePage(req.PageToken, req.PageSize, defaultPage)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.ListDrainsResponse)
	return respond(res, s.scan(ctx, func(now time.Time, m *state.Machine) error {
		res.Revision = m.Revision()
		for _, d := range m.Drains() {
			if d.Serial < first || req.Open && d.Ended {
				continue
			}
			if len(res.Drains) >= limit && d.Serial > 0 { // those from before drains had serials share the first page
				res.NextPageToken = pageToken(d.Serial)
				break
			}
			res.Drains = append(res.Drains, s.drainMessage(now, d))
		}
		return nil
	}))
}

func (s service) UpdateDrain(ctx context.Context, call *connect.Request[perchv1.UpdateDrainRequest]) (*connect.Response[perchv1.UpdateDrainResponse], error) {
	req := call.Msg
	var names nameList
	plan, err := names.parsePlan(req.Plan, req.GroupLimits)
	if err != nil {
		return nil, err
	}
	op := &state.UpdateDrain{
		ID: drainID(req.Id), Plan: plan, Unplan: make([]addr.ID, len(req.Unplan)), Parallel: req.Parallel, Bandwidth: req.BandwidthBps,
		Pause: req.GetPaused(), Resume: req.Paused != nil && !*req.Paused,
		AllowCold: req.GetAllowCold(), ForbidCold: req.AllowCold != nil && !*req.AllowCold,
	}
	for i, address := range req.Unplan {
		ref, err := names.parseRef(address, 0)
		if err != nil {
			return nil, err
		}
		op.Unplan[i] = ref.ID
	}
	if req.OverMs != nil {
		op.Over = new(parseOver(*req.OverMs))
	}
	if req.MaxStallMs != nil {
		op.MaxStall = new(parseOver(*req.MaxStallMs))
	}
	if req.DeadlineMs != nil {
		op.Deadline = new(parseOver(*req.DeadlineMs))
	}
	cmd, err := command(ctx, req, op, names...)
	if err == nil {
		err = s.checkPlannedNames(ctx, cmd)
	}
	if err != nil {
		return nil, err
	}
	o, err := s.submit(ctx, cmd, nil)
	return respond(&perchv1.UpdateDrainResponse{Result: result(o)}, err)
}

func (s service) CancelDrain(ctx context.Context, call *connect.Request[perchv1.CancelDrainRequest]) (*connect.Response[perchv1.CancelDrainResponse], error) {
	req := call.Msg
	r, err := s.write(ctx, req, &state.CancelDrain{ID: drainID(req.Id), Uncordon: req.Uncordon}, nil)
	return respond(&perchv1.CancelDrainResponse{Result: r}, err)
}
