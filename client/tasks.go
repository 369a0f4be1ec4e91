package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A TaskState says whether a task runs.
type TaskState string

// The states of a task.
const (
	TaskRunning TaskState = "running"
	TaskMoving  TaskState = "moving"
	TaskLost    TaskState = "lost"
	TaskDeleted TaskState = "deleted"
	// TaskStuck may have been left paused by its mover, which its host keeps asking to resume it.
	TaskStuck TaskState = "stuck"
	// TaskUnknown is a task that no host has claimed since the store lost history.
	TaskUnknown TaskState = "unknown"
)

// A Task is the store's record of a task.
type Task struct {
	addr.Mapping
	State  TaskState
	Host   string // empty for a lost or deleted task
	Kind   string
	Tenant addr.Tenant
	Name   string    // empty if it has none; outside the default tenant, as in db@acme
	Move   *OpenMove // nil unless the task is moving
	// CheckpointHost keeps the state of a task that was lost in mid-move; see RestartRequest.FromCheckpoint.
	CheckpointHost string
	// Unconfirmed says that Host has yet to rejoin a store that lost history, so the task may have left it since.
	Unconfirmed bool
	// SpreadGroup is as in TaskGroup. Only GetTask, FindTask and ListTasks give it.
	SpreadGroup string
}

// An OpenMove is a move that has begun and not ended.
type OpenMove struct {
	MoveID   addr.Revision
	ID       addr.ID
	From, To string
	Age      time.Duration
	// RequestID is that of the request that began it, or its drain.
	RequestID string
}

func taskFrom(t *perchv1.Task) Task {
	task := Task{
		Mapping: addr.Mapping{ID: idFrom(t.GetAddress()), Locator: locatorFrom(t.GetLocator()), Version: addr.Revision(t.GetVersion()), Epoch: t.GetEpoch()},
		State:   nameOf[TaskState](t.GetState(), "TASK_STATE_"),
		Host:    t.GetHost(),
		Kind:    t.GetKind(),
		Name:    t.GetName(),
		Tenant:  addr.Tenant(t.GetTenant()),

		CheckpointHost: t.GetCheckpointHost(),
		Unconfirmed:    t.GetUnconfirmed(),
		SpreadGroup:    t.GetSpreadGroup(),
	}
	if t.GetMove() != nil {
		task.Move = new(openMoveFrom(t.Move))
	}
	return task
}

func openMoveFrom(m *perchv1.OpenMove) OpenMove {
	return OpenMove{addr.Revision(m.Id), idFrom(m.Address), m.From, m.To, time.Duration(m.AgeMs) * time.Millisecond, m.RequestId}
}

// A TaskGroup describes tasks that are alike.
type TaskGroup struct {
	Kind  string
	Args  []byte // for the kind's constructor
	Count int    // zero means one
	Host  string // empty spreads the tasks over the active hosts that run the kind
	Rack  string // limits the spread
	// Owner, if set, is the caller's number for what one task on a named host is made for; see OwnedTasks.
	Owner uint64
	// Name, if set, is for one task. The request is refused with Conflict if another of its tenant has it.
	Name string
	// Tenant is whose the tasks are, for good.
	Tenant addr.Tenant
	// SpreadGroup, if set, names tasks of that tenant which the store keeps in separate racks, or else on separate hosts.
	SpreadGroup string
}

// A CreateRequest creates every task of every group, or none.
type CreateRequest struct {
	RequestID string // see MoveRequest
	Groups    []TaskGroup
}

// Created describes new tasks. Their identifiers and versions are consecutive,
// in the order of the groups.
type Created struct {
	First        addr.ID
	FirstVersion addr.Revision
	Count        int

	groups     []TaskGroup
	placements []*perchv1.Placement
}

// Tasks yields each task as it was created.
func (c Created) Tasks() iter.Seq[Task] {
	return func(yield func(Task) bool) {
		task := Task{Mapping: addr.Mapping{ID: c.First, Version: c.FirstVersion, Epoch: 1}, State: TaskRunning}
		groups, left := c.groups, 0
		for _, run := range c.placements {
			task.Host, task.Locator = run.Host, locatorFrom(run.Locator)
			for range run.Count {
				if left == 0 && len(groups) > 0 {
					name, _ := addr.ParseName(groups[0].Name) // empty for none
					task.Tenant = tenantFrom(string(groups[0].Tenant))
					task.Name = task.Tenant.Qualify(name)
					task.Kind, left, groups = groups[0].Kind, max(groups[0].Count, 1), groups[1:]
				}
				if !yield(task) {
					return
				}
				left--
				task.ID++
				task.Version++
			}
		}
	}
}

// CreateTasks creates tasks.
func (c *Client) CreateTasks(ctx context.Context, r CreateRequest) (Created, error) {
	k := c.newWrite(r.RequestID)
	request := &perchv1.CreateTasksRequest{RequestId: k.requestID}
	for _, g := range r.Groups {
		count, err := count32("the count", g.Count)
		if err != nil {
			return Created{}, err
		}
		request.Groups = append(request.Groups, &perchv1.TaskGroup{
			Kind: g.Kind, Args: g.Args, Count: new(max(count, 1)), Host: g.Host, Rack: g.Rack, Owner: g.Owner, Name: g.Name, Tenant: string(g.Tenant),
			SpreadGroup: g.SpreadGroup,
		})
	}
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.CreateTasks, request)
	if err != nil {
		return Created{}, err
	}
	return Created{addr.ID(answer.FirstId), addr.Revision(answer.FirstVersion), int(answer.Count), slices.Clone(r.Groups), answer.Placements}, nil
}

// GetTask reads a task. It is refused with NotFound if the identifier was never issued.
func (c *Client) GetTask(ctx context.Context, id addr.ID) (Task, error) {
	return c.FindTask(ctx, id.String())
}

// An OwnedTask was created with an Owner, and has neither moved nor been restarted.
type OwnedTask struct {
	TaskRef
	Owner uint64
	Lost  bool
}

// OwnedTasks returns those of the hosts at the caller's IP address. It needs the role of a host, which may delete them.
func (c *Client) OwnedTasks(ctx context.Context) ([]OwnedTask, error) {
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.ListOwnedTasks, new(perchv1.ListOwnedTasksRequest))
	return each(answer.GetTasks(), func(t *perchv1.OwnedTask) OwnedTask {
		return OwnedTask{TaskRef{ID: idFrom(t.Address), Version: addr.Revision(t.Version)}, t.Owner, t.Lost}
	}), err
}

// A TaskFilter selects tasks. The zero filter matches all that are not deleted.
type TaskFilter struct {
	Host, Rack, Kind string
	State            TaskState
	Tenant           addr.Tenant // "default" selects the default tenant
	// Warn, if set, is told that the filter names a host or rack which does not exist, and so lists as empty.
	Warn func(string)
}

// Page sizes: large enough to hide the round trip, small enough not to hold up the leader.
const (
	recordsPerPage  = 10_000
	mappingsPerPage = 50_000
)

func (c *Client) listTasks(ctx context.Context, f TaskFilter, request *perchv1.ListTasksRequest) (answer *perchv1.ListTasksResponse, err error) {
	request.Host, request.Rack, request.Kind, request.Tenant = f.Host, f.Rack, f.Kind, string(f.Tenant)
	if request.State, err = enumOf[perchv1.TaskState](f.State, "TASK_STATE_", perchv1.TaskState_value); err != nil {
		return nil, err
	}
	answer, err = unary(ctx, c.newRead(), perchv1.StoreServiceClient.ListTasks, request)
	warn(f.Warn, answer.GetWarning())
	return answer, err
}

// ListTasks yields tasks in identifier order, and stops after an error. Each
// page is read at its own revision.
func (c *Client) ListTasks(ctx context.Context, f TaskFilter) iter.Seq2[Task, error] {
	return paged(ctx, func(ctx context.Context, token string) ([]Task, string, error) {
		answer, err := c.listTasks(ctx, f, &perchv1.ListTasksRequest{PageSize: recordsPerPage, PageToken: token, Columns: true})
		if err != nil {
			return nil, "", err
		}
		tasks, err := tasksFrom(answer)
		if errors.Is(err, errNoState) {
			answer, err = c.listTasks(ctx, f, &perchv1.ListTasksRequest{PageSize: recordsPerPage, PageToken: token})
			return each(answer.GetTasks(), taskFrom), answer.GetNextPageToken(), err
		}
		return tasks, answer.NextPageToken, err
	})
}

// ListMappings is ListTasks for whole tables: it leaves out all but the mappings.
func (c *Client) ListMappings(ctx context.Context, f TaskFilter) iter.Seq2[addr.Mapping, error] {
	return paged(ctx, func(ctx context.Context, token string) ([]addr.Mapping, string, error) {
		answer, err := c.listTasks(ctx, f, &perchv1.ListTasksRequest{PageSize: mappingsPerPage, PageToken: token, Compact: true})
		if err != nil {
			return nil, "", err
		}
		mappings, err := mappingsFrom(answer.Mappings)
		return mappings, answer.NextPageToken, err
	})
}

var (
	errColumns = errors.New("client: the store sent columns that do not fit together")
	errNoState = errors.New("client: the columns of a release before 0.6 do not tell a lost task from an unknown one")
)

func mappingsFrom(m *perchv1.Mappings) ([]addr.Mapping, error) {
	n := len(m.GetIds())
	if len(m.GetLocators()) != n || len(m.GetVersions()) != n || len(m.GetEpochs()) != n {
		return nil, errColumns
	}
	mappings := make([]addr.Mapping, n)
	for i := range mappings {
		mappings[i] = addr.Mapping{ID: addr.ID(m.Ids[i]), Locator: addr.Locator(m.Locators[i]), Version: addr.Revision(m.Versions[i]), Epoch: m.Epochs[i]}
	}
	return mappings, nil
}

func tasksFrom(page *perchv1.ListTasksResponse) ([]Task, error) {
	d := page.Details
	mappings, err := mappingsFrom(page.Mappings)
	if err != nil || len(d.GetHosts()) != len(mappings) || len(d.GetKinds()) != len(mappings) ||
		len(d.GetTaskNames()) > 0 && len(d.TaskNames) != len(mappings) || len(d.GetTenants()) > 0 && len(d.Tenants) != len(mappings) {
		return nil, errColumns
	}
	moves := make(map[addr.ID]*OpenMove)
	for _, mv := range each(d.GetMoves(), openMoveFrom) {
		moves[mv.ID] = &mv
	}
	tasks := make([]Task, len(mappings))
	for i, m := range mappings {
		if int(max(d.Hosts[i], d.Kinds[i])) >= len(d.Names) {
			return nil, errColumns
		}
		t := Task{Mapping: m, State: TaskRunning, Host: d.Names[d.Hosts[i]], Kind: d.Names[d.Kinds[i]], Move: moves[m.ID]}
		if len(d.TaskNames) > 0 {
			t.Name = d.TaskNames[i]
		}
		if i < len(d.SpreadGroups) {
			t.SpreadGroup = d.SpreadGroups[i]
		}
		if len(d.Tenants) > 0 {
			t.Tenant = addr.Tenant(d.Tenants[i])
		}
		among := func(positions []uint32) bool { _, found := slices.BinarySearch(positions, uint32(i)); return found }
		switch {
		case t.Move != nil:
			t.State = TaskMoving
		case among(d.Lost):
			t.State = TaskLost
		case among(d.Unknown):
			t.State = TaskUnknown
		case m.Locator == 0:
			return nil, errNoState
		case among(d.Stuck):
			t.State = TaskStuck
		}
		t.CheckpointHost, t.Unconfirmed = d.CheckpointHosts[uint32(i)], among(d.Unconfirmed)
		tasks[i] = t
	}
	return tasks, nil
}

// A TaskRef names a task at a version.
type TaskRef struct {
	ID      addr.ID
	Version addr.Revision // zero matches any
	Name    string        // in place of ID
}

// A DeleteRequest deletes every task in either list, or none.
type DeleteRequest struct {
	RequestID string // see MoveRequest
	IDs       []addr.ID
	Tasks     []TaskRef
}

// DeleteTasks deletes tasks, and returns how many.
func (c *Client) DeleteTasks(ctx context.Context, r DeleteRequest) (int, error) {
	k := c.newWrite(r.RequestID)
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.DeleteTasks, &perchv1.DeleteTasksRequest{
		RequestId: k.requestID,
		Ids:       each(r.IDs, func(id addr.ID) uint64 { return uint64(id) }),
		Tasks: each(r.Tasks, func(t TaskRef) *perchv1.TaskRef {
			return &perchv1.TaskRef{Address: taskText(t.ID, t.Name), ExpectedVersion: uint64(t.Version)}
		}),
	})
	return int(answer.GetCount()), err
}

// A RestartRequest starts a lost task afresh under its old address.
type RestartRequest struct {
	RequestID       string // see MoveRequest
	ID              addr.ID
	Name            string        // in place of ID
	ExpectedVersion addr.Revision // zero matches any
	Host            string        // empty lets the store choose
	Args            []byte        // for the kind's constructor; the first ones are not kept
	Kind            string        // needed only if a restore has left the task's "unknown"
	Tenant          addr.Tenant   // needed with such a Kind once the cluster has tenants; "default" names the default one
	// FromCheckpoint resumes the task on its CheckpointHost, with its connections reset. The move's other host may have
	// done later work, which the checkpoint lacks. Any other restart discards the checkpoint.
	FromCheckpoint bool
}

// RestartTask restarts a lost task.
func (c *Client) RestartTask(ctx context.Context, r RestartRequest) (Task, error) {
	k := c.newWrite(r.RequestID)
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.RestartTask, &perchv1.RestartTaskRequest{
		RequestId: k.requestID, Address: taskText(r.ID, r.Name), ExpectedVersion: uint64(r.ExpectedVersion), Host: r.Host, Args: r.Args, Kind: r.Kind,
		Tenant: string(r.Tenant), FromCheckpoint: r.FromCheckpoint,
	})
	return taskFrom(answer.GetTask()), err
}

func warn(to func(string), warning string) {
	if to != nil && warning != "" {
		to(warning)
	}
}
