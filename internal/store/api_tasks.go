package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/state"
)

// listedCreations is the most new tasks that a response spells out.
const listedCreations = 100

func (s service) CreateTasks(ctx context.Context, call *connect.Request[perchv1.CreateTasksRequest]) (*connect.Response[perchv1.CreateTasksResponse], error) {
	req := call.Msg
	op := &state.Create{Groups: make([]state.Group, len(req.Groups))}
	for i, g := range req.Groups {
		if g.Count != nil && *g.Count == 0 {
			return nil, invalid(errors.New("a group's count is zero; leave it out for one task, or leave the group out for none"))
		}
		name, err := parseName(g.Name)
		if err != nil {
			return nil, err
		}
		tenant, err := parseTenant(g.Tenant)
		if err != nil {
			return nil, err
		}
		op.Groups[i] = state.Group{
			Kind: g.Kind, Args: string(g.Args), Count: max(g.GetCount(), 1), Host: g.Host, Rack: g.Rack, Owner: g.Owner, Name: tenant.Qualify(name), Tenant: tenant,
			SpreadGroup: g.SpreadGroup,
		}
	}
	var created state.Outcome
	var names []string
	r, err := s.write(ctx, req, op, func(m *state.Machine, o state.Outcome) {
		created, names = o, make([]string, len(o.Placements))
		for i, p := range o.Placements {
			names[i] = hostName(m, p.Host)
		}
	})
	if err != nil {
		return nil, err
	}
	res := &perchv1.CreateTasksResponse{Result: r, FirstId: uint64(created.Task.ID), FirstVersion: uint64(created.Task.Version), Count: created.Count}
	next, groups := created.Task, op.Groups
	for i, p := range created.Placements {
		res.Placements = append(res.Placements, &perchv1.Placement{Host: names[i], Locator: p.Locator.String(), Count: p.Count})
		if created.Count > listedCreations {
			continue
		}
		for next.Locator = p.Locator; p.Count > 0; p.Count-- {
			res.Tasks = append(res.Tasks, taskRow{Mapping: next, state: state.TaskRunning, host: names[i], kind: groups[0].Kind, name: groups[0].Name, tenant: groups[0].Tenant}.message())
			next.ID, next.Version = next.ID+1, next.Version+1
			if groups[0].Count--; groups[0].Count == 0 {
				groups = groups[1:]
			}
		}
	}
	return connect.NewResponse(res), nil
}

func (s service) DeleteTasks(ctx context.Context, call *connect.Request[perchv1.DeleteTasksRequest]) (*connect.Response[perchv1.DeleteTasksResponse], error) {
	req := call.Msg
	op := &state.Delete{Tasks: make([]state.Ref, 0, len(req.Tasks)+len(req.Ids))}
	var names nameList
	for _, t := range req.Tasks {
		ref, err := names.parseRef(t.Address, t.ExpectedVersion)
		if err != nil {
			return nil, err
		}
		op.Tasks = append(op.Tasks, ref)
	}
	for _, id := range req.Ids {
		op.Tasks = append(op.Tasks, state.Ref{ID: addr.ID(id)})
	}
	res := new(perchv1.DeleteTasksResponse)
	var err error
	res.Result, err = s.write(ctx, req, op, func(_ *state.Machine, o state.Outcome) { res.Count = o.Count }, names...)
	return respond(res, err)
}

func (s service) RestartTask(ctx context.Context, call *connect.Request[perchv1.RestartTaskRequest]) (*connect.Response[perchv1.RestartTaskResponse], error) {
	req := call.Msg
	var names nameList
	ref, err := names.parseRef(req.Address, req.ExpectedVersion)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.RestartTaskResponse)
	res.Result, err = s.write(ctx, req, &state.Restart{Task: ref, Host: req.Host, Args: string(req.Args), Kind: req.Kind, Tenant: req.Tenant, FromCheckpoint: req.FromCheckpoint},
		func(m *state.Machine, o state.Outcome) { res.Task = s.outcomeRow(m, o).message() }, names...)
	return respond(res, err)
}

func (s service) GetTask(ctx context.Context, call *connect.Request[perchv1.GetTaskRequest]) (*connect.Response[perchv1.GetTaskResponse], error) {
	req := call.Msg
	sought, err := parseTask(req.Address)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.GetTaskResponse)
	err = s.read(ctx, func(now time.Time, m *state.Machine) error {
		id, err := sought.find(m)
		if err != nil {
			return err
		}
		// A host would take "lost" or "not found" as final, and forget to delete a task that its account then brings back.
		from, isHost := rpc.HostCaller(ctx)
		if isHost && m.MayClaim(from, id) {
			return rpc.Overloaded(rpc.MachineUncounted)
		}
		switch t, status := m.Feed().Table().Get(id); status {
		case table.Unissued:
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no task %v", id))
		case table.Deleted:
			res.Task = taskRow{Mapping: t, state: state.TaskDeleted}.message()
			if missing := m.Feed().Table().Missing(id); missing && isHost {
				return unclaimed(id)
			} else if missing {
				res.Task.State = perchv1.TaskState_TASK_STATE_UNKNOWN
			}
		case table.Present:
			res.Task = s.row(now, t).message()
		}
		if isHost && res.Task.State == perchv1.TaskState_TASK_STATE_UNKNOWN { // wherever it is, it is not on the caller's machine
			res.Task.State = perchv1.TaskState_TASK_STATE_LOST
		}
		// A host removes its own copy of a task that runs elsewhere, and one of 0.5 goes by the state alone.
		if t, _ := m.Feed().Table().Get(id); isHost && res.Task.Unconfirmed && !(hostScope{from}).has(t.Locator) {
			res.Task.State = perchv1.TaskState_TASK_STATE_UNKNOWN
		}
		res.Revision = m.Revision()
		return nil
	})
	return respond(res, err)
}

func (s service) ListOwnedTasks(ctx context.Context, _ *connect.Request[perchv1.ListOwnedTasksRequest]) (*connect.Response[perchv1.ListOwnedTasksResponse], error) {
	from, _ := rpc.HostCaller(ctx)
	res := new(perchv1.ListOwnedTasksResponse)
	return respond(res, s.read(ctx, func(_ time.Time, m *state.Machine) error {
		for _, t := range (hostScope{from}).owned(m) {
			res.Tasks = append(res.Tasks, &perchv1.OwnedTask{Address: t.ID.String(), Version: uint64(t.Version), Owner: t.Owner, Lost: t.Locator == 0})
		}
		return nil
	}))
}

func (s service) ListTasks(ctx context.Context, call *connect.Request[perchv1.ListTasksRequest]) (*connect.Response[perchv1.ListTasksResponse], error) {
	req := call.Msg
	most := MaxPage
	if req.Compact && !req.Columns {
		most = MaxCompactPage
	}
	first, limit, err := parsePage(req.PageToken, req.PageSize, most)
	if err != nil {
		return nil, err
	}
	taskState := slices.Index(taskStates[:], req.State)
	if taskState < 0 {
		return nil, invalid(fmt.Errorf("there is no task state %d", req.State))
	}
	filter := state.Filter{Host: req.Host, Rack: req.Rack, Kind: req.Kind, State: state.TaskState(taskState)}
	if req.Tenant != "" {
		tenant, err := parseTenant(req.Tenant)
		if err != nil {
			return nil, err
		}
		filter.Tenant = &tenant
	}
	res := new(perchv1.ListTasksResponse)
	var rows []taskRow
	err = s.scan(ctx, func(now time.Time, m *state.Machine) error {
		res.Warning = absence(m, req.Host, req.Rack)
		room := min(limit, m.Counts().Tasks)
		var each func(addr.Mapping)
		if req.Compact && !req.Columns {
			res.Mappings = newMappings(room)
			each = func(t addr.Mapping) { addMapping(res.Mappings, t) }
		} else {
			rows, each = make([]taskRow, 0, room), func(t addr.Mapping) { rows = append(rows, s.row(now, t)) }
		}
		filter := filter
		if want, add := filter.State, each; want == state.TaskRunning || want == state.TaskStuck { // the state has both as running
			filter.State = state.TaskRunning
			each = func(t addr.Mapping) {
				if s.row(now, t).state == want {
					add(t)
				}
			}
		}
		res.NextPageToken, res.Revision = pageToken(uint64(m.List(filter, addr.ID(first), limit, each))), m.Revision()
		return nil
	})
	if err != nil {
		return nil, err
	}
	if req.Columns {
		res.Mappings, res.Details = columns(rows)
		return connect.NewResponse(res), nil
	}
	for _, r := range rows {
		res.Tasks = append(res.Tasks, r.message())
	}
	return connect.NewResponse(res), nil
}

// unclaimed tells a host that a task which only the lost history knew is not its own.
func unclaimed(id addr.ID) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("no task %v has been found since the store was restored", id))
}
