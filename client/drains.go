package client

import (
	"context"
	"iter"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A DrainState says how far a drain is.
type DrainState string

// The states of a drain.
const (
	DrainRunning DrainState = "running"
	DrainQueued  DrainState = "queued" // it waits for the budget of hosts, and has cordoned nothing
	DrainPaused  DrainState = "paused"
	DrainSafe    DrainState = "safe"    // it has ended, and all that it names is safe to switch off now
	DrainAborted DrainState = "aborted" // it was cancelled, or a host has been uncordoned, before or after its end
)

// An Obstacle is a kind of thing that a drain waits for.
type Obstacle string

// The first six are faults. The rest are what a caller asked for.
const (
	WaitsForRouter     Obstacle = "no_router"
	WaitsForHost       Obstacle = "silent_host"
	WaitsUnmovable     Obstacle = "unmovable"
	WaitsForTarget     Obstacle = "no_target"
	WaitsOverdue       Obstacle = "overdue"
	WaitsForCheckpoint Obstacle = "checkpoint"
	WaitsPaused        Obstacle = "paused"
	WaitsForDrain      Obstacle = "other_drain"
	WaitsForGroup      Obstacle = "group_held"
	WaitsForPlan       Obstacle = "unplanned"
	WaitsForBudget     Obstacle = "host_budget"
)

// A Wait is one reason why some of a drain's tasks are not moving.
type Wait struct {
	Obstacle Obstacle
	Host     string  // the silent one, or that of ID
	ID       addr.ID // the first of the tasks
	Tasks    int
	Detail   string
}

func waitFrom(w *perchv1.DrainWait) Wait {
	return Wait{nameOf[Obstacle](w.GetObstacle(), "OBSTACLE_"), w.GetHost(), idFrom(w.GetAddress()), int(w.GetTasks()), w.GetDetail()}
}

// DrainInfo is the store's record of a drain, which it keeps for ten minutes after the end.
type DrainInfo struct {
	// DrainRequest has its present settings, with the drain's id as RequestID. Only GetDrain gives the lists.
	DrainRequest
	State                DrainState
	Detail               string // why it is aborted
	HostCount, SafeHosts int
	Tasks, Moving        int // on its hosts now
	Drained
	Waits     []Wait        // faults first
	LimitedBy string        // what sets its pace now, if anything
	Progress  DrainProgress // zero once it has ended
	Caller    string
	Term      uint64
	Age       time.Duration
	// Members has the record of each of Hosts.
	Members []Host
}

func drainInfoFrom(d *perchv1.Drain) DrainInfo {
	info := DrainInfo{
		DrainRequest: DrainRequest{
			RequestID: d.GetId(), Rack: d.GetRack(), Hosts: each(d.GetHosts(), (*perchv1.Host).GetName), Targets: d.GetTargets(),
			ExcludeRacks: d.GetExcludeRacks(), Over: time.Duration(d.GetOverMs()) * time.Millisecond, Parallel: int(d.GetParallel()),
			Mode: nameOf[DrainMode](d.GetMode(), "DRAIN_MODE_"), Reason: d.GetReason(), Paused: d.GetState() == perchv1.DrainState_DRAIN_STATE_PAUSED,
			AllowCold: d.GetAllowCold(), Deadline: time.Duration(d.GetDeadlineMs()) * time.Millisecond,
			Plan: Plan{GroupLimits: make(map[string]int)}, Bandwidth: d.GetBandwidthBps(), MaxStall: time.Duration(d.GetMaxStallMs()) * time.Millisecond,
		},
		State: nameOf[DrainState](d.GetState(), "DRAIN_STATE_"), Detail: d.GetDetail(), LimitedBy: d.GetLimitedBy(),
		HostCount: int(d.GetHostCount()), SafeHosts: int(d.GetSafeHosts()), Tasks: int(d.GetTasks()), Moving: int(d.GetMoving()),
		Drained: Drained{int(d.GetMoved()), int(d.GetLost()), freezesFrom(d.GetFreezes())}, Waits: each(d.GetWaits(), waitFrom), Progress: progressFrom(d.GetProgress()),
		Caller: d.GetCaller(), Term: d.GetTerm(), Age: time.Duration(d.GetAgeMs()) * time.Millisecond, Members: each(d.GetHosts(), hostFrom),
	}
	info.Steps = each(d.GetPlan(), func(s *perchv1.PlanStep) Step {
		return Step{ID: idFrom(s.Address), To: s.To, Order: int(s.Order), Group: s.Group}
	})
	for name, most := range d.GetGroupLimits() {
		info.GroupLimits[name] = int(most)
	}
	return info
}

// StartDrain begins a drain, and returns its id without waiting for it. No host is safe yet.
func (c *Client) StartDrain(ctx context.Context, r DrainRequest) (id string, err error) {
	request, err := r.message()
	if err != nil {
		return "", err
	}
	answer, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.StartDrain, request)
	return answer.GetId(), err
}

// GetDrain reads a drain. It is refused with NotFound if the store does not have it.
func (c *Client) GetDrain(ctx context.Context, id string) (DrainInfo, error) {
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.GetDrain, &perchv1.GetDrainRequest{Id: id})
	return drainInfoFrom(answer.GetDrain()), err
}

// A DrainFilter selects drains.
type DrainFilter struct{ Open bool }

// ListDrains yields drains, oldest first, and stops after an error.
func (c *Client) ListDrains(ctx context.Context, f DrainFilter) iter.Seq2[DrainInfo, error] {
	return paged(ctx, func(ctx context.Context, token string) ([]DrainInfo, string, error) {
		answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.ListDrains, &perchv1.ListDrainsRequest{Open: f.Open, PageToken: token})
		return each(answer.GetDrains(), drainInfoFrom), answer.GetNextPageToken(), err
	})
}

// A DrainUpdate changes an open drain, wholly or not at all. Moves that have begun go on as they were.
type DrainUpdate struct {
	RequestID string // see MoveRequest
	ID        string
	// Plan replaces the steps of its tasks, which are tried afresh, and the limits of its groups.
	Plan
	Unplan      []addr.ID
	UnplanNames []string
	// Nil leaves each of the rest as it is. Setting Paused to false also has unmovable tasks tried afresh.
	Over      *time.Duration
	Parallel  *int
	Paused    *bool
	AllowCold *bool
	Deadline  *time.Duration // from now; zero removes it
	Bandwidth *uint64        // which applies to open moves too; zero removes it
	MaxStall  *time.Duration // zero is the default; a change has unmovable tasks tried afresh
}

// UpdateDrain changes a drain's plan or pace, or pauses or resumes it.
func (c *Client) UpdateDrain(ctx context.Context, u DrainUpdate) error {
	settings := DrainRequest{Plan: u.Plan}
	if u.Over != nil {
		settings.Over = *u.Over
	}
	if u.Parallel != nil {
		settings.Parallel = *u.Parallel
	}
	if u.Deadline != nil {
		settings.Deadline = *u.Deadline
	}
	if u.MaxStall != nil {
		settings.MaxStall = *u.MaxStall
	}
	m, err := settings.message()
	if err != nil {
		return err
	}
	request := &perchv1.UpdateDrainRequest{Id: u.ID, Plan: m.Plan, GroupLimits: m.GroupLimits, Unplan: append(each(u.Unplan, addr.ID.String), u.UnplanNames...), Paused: u.Paused}
	request.BandwidthBps = u.Bandwidth
	if request.AllowCold = u.AllowCold; u.Deadline != nil {
		request.DeadlineMs = &m.DeadlineMs
	}
	if u.MaxStall != nil {
		request.MaxStallMs = &m.MaxStallMs
	}
	if u.Over != nil {
		request.OverMs = &m.OverMs
	}
	if u.Parallel != nil {
		request.Parallel = &m.Parallel
	}
	_, err = unary(ctx, c.newWrite(u.RequestID), perchv1.StoreServiceClient.UpdateDrain, request)
	return err
}

// A CancelDrainRequest ends an open drain, and cancels its open moves.
type CancelDrainRequest struct {
	RequestID string // see MoveRequest
	ID        string
	Uncordon  bool // also lift the drain's own cordon; any other stays
}

// CancelDrain cancels a drain. Those who follow it are told that it was aborted.
func (c *Client) CancelDrain(ctx context.Context, r CancelDrainRequest) error {
	_, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.CancelDrain, &perchv1.CancelDrainRequest{Id: r.ID, Uncordon: r.Uncordon})
	return err
}

// A BlockedDrain is an open drain, and the first fault that holds it up.
type BlockedDrain struct {
	ID string
	Wait
}

// A FailingTarget is a host at which every recent move has failed.
type FailingTarget struct {
	Host     string
	Failures int
	Detail   string // of the last
}

// DrainStatus is the part of a Status that is about drains. Only the leader knows of trouble.
type DrainStatus struct {
	OpenDrains     int
	BlockedDrains  []BlockedDrain
	FailingTargets []FailingTarget
	// HostBudget and HostsOut are as in Scheduler.
	HostBudget, HostsOut int
	// MeasuredHosts are the active ones that measure their memory, and FullHosts those of them that had under 1 GiB free.
	MeasuredHosts, FullHosts int
}

func drainStatusFrom(s *perchv1.StatusResponse) DrainStatus {
	return DrainStatus{
		OpenDrains:     int(s.OpenDrains),
		HostBudget:     int(s.HostBudget),
		HostsOut:       int(s.HostsOut),
		MeasuredHosts:  int(s.MeasuredHosts),
		FullHosts:      int(s.FullHosts),
		BlockedDrains:  each(s.BlockedDrains, func(d *perchv1.BlockedDrain) BlockedDrain { return BlockedDrain{d.Id, waitFrom(d.Wait)} }),
		FailingTargets: each(s.FailingTargets, func(f *perchv1.FailingTarget) FailingTarget { return FailingTarget{f.Host, int(f.Failures), f.Detail} }),
	}
}
