package client

import (
	"context"

	"perch.example/perch/api/perchv1"
)

// A TermRequest puts a scheduler in charge.
type TermRequest struct {
	RequestID string // see MoveRequest
	Holder    string // the scheduler's name, for people
	// Previous, if set, must be the term in force, so that only one of several rivals succeeds. Zero expects none.
	Previous *uint64
}

// BeginTerm ends the term of any other scheduler, and returns the new one. Every write that the client
// starts from then on carries it, and is refused with [StaleTerm] once another term has begun.
func (c *Client) BeginTerm(ctx context.Context, r TermRequest) (uint64, error) {
	answer, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.BeginTerm, &perchv1.BeginTermRequest{Holder: r.Holder, PreviousTerm: r.Previous})
	if err != nil {
		return 0, err
	}
	c.UseTerm(answer.Term)
	return answer.Term, nil
}

// UseTerm has the client's later writes carry a term that was begun elsewhere, or with zero none.
func (c *Client) UseTerm(term uint64) { c.term.Store(term) }

// Scheduler is what the store keeps for the scheduler that is in charge.
type Scheduler struct {
	Term              uint64 // zero before the first, and after a restore
	Holder            string
	ExplicitPlacement bool
	// HostBudget is as in BudgetRequest, and HostsOut count against it now.
	HostBudget, HostsOut int
}

// GetScheduler reads the term in force and the cluster's settings.
func (c *Client) GetScheduler(ctx context.Context) (Scheduler, error) {
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.GetScheduler, &perchv1.GetSchedulerRequest{})
	return Scheduler{answer.GetTerm(), answer.GetHolder(), answer.GetExplicitPlacement(), int(answer.GetHostBudget()), int(answer.GetHostsOut())}, err
}

// A PlacementRequest forbids the store to choose hosts for tasks, or allows it again.
type PlacementRequest struct {
	RequestID string // see MoveRequest
	Explicit  bool
}

// SetPlacement changes the setting for the whole cluster.
func (c *Client) SetPlacement(ctx context.Context, r PlacementRequest) error {
	_, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.SetPlacement, &perchv1.SetPlacementRequest{Explicit: r.Explicit})
	return err
}

// A BudgetRequest limits the hosts that are being drained, or are safe to switch off and have not been uncordoned or
// retired. A drain that would pass the limit is queued, unless it has a deadline.
type BudgetRequest struct {
	RequestID string // see MoveRequest
	Hosts     int    // zero removes the limit
}

// SetHostBudget changes the setting for the whole cluster. Drains that have begun go on.
func (c *Client) SetHostBudget(ctx context.Context, r BudgetRequest) error {
	hosts, err := count32("the budget of hosts", r.Hosts)
	if err != nil {
		return err
	}
	_, err = unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.SetHostBudget, &perchv1.SetHostBudgetRequest{Hosts: hosts})
	return err
}

// A RestartManyRequest restarts every task that it names, or none. Their own request ids are not used.
type RestartManyRequest struct {
	RequestID string // see MoveRequest
	Tasks     []RestartRequest
}

// RestartTasks restarts lost tasks, and returns the host of each.
func (c *Client) RestartTasks(ctx context.Context, r RestartManyRequest) (hosts []string, err error) {
	answer, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.RestartTasks, &perchv1.RestartTasksRequest{
		Tasks: each(r.Tasks, func(t RestartRequest) *perchv1.TaskRestart {
			return &perchv1.TaskRestart{Address: taskText(t.ID, t.Name), ExpectedVersion: uint64(t.ExpectedVersion), Host: t.Host, Args: t.Args, Kind: t.Kind, Tenant: string(t.Tenant), FromCheckpoint: t.FromCheckpoint}
		}),
	})
	return answer.GetHosts(), err
}

// A SwitchOffManyRequest states that a rack, some hosts, or both are switched off.
type SwitchOffManyRequest struct {
	RequestID string // see MoveRequest
	Rack      string
	Hosts     []string
	// ExpectedIncarnation needs exactly one host. Zero matches any.
	ExpectedIncarnation uint64
	// IfEmpty refuses if a task is on one of them or moving to it, and IfSilent if one is not unreachable.
	IfEmpty, IfSilent bool
}

// SwitchedOff counts the tasks of hosts that were stated to be off.
type SwitchedOff struct {
	Lost int
	// Moving tasks were on their way from or to one of the hosts. Each is lost unless the other host has it.
	Moving int
}

// SwitchOffHosts is SwitchOff for all the hosts or none, with conditions.
func (c *Client) SwitchOffHosts(ctx context.Context, r SwitchOffManyRequest) (SwitchedOff, error) {
	request := &perchv1.SwitchOffRequest{Rack: r.Rack, Hosts: r.Hosts, ExpectedIncarnation: r.ExpectedIncarnation, IfEmpty: r.IfEmpty, IfSilent: r.IfSilent}
	if r.Rack == "" && len(r.Hosts) == 1 {
		request.Host, request.Hosts = r.Hosts[0], nil
	}
	answer, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.SwitchOff, request)
	return SwitchedOff{int(answer.GetLostTasks()), int(answer.GetMovingTasks())}, err
}
