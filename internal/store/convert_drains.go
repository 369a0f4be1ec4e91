package store

import (
	"time"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

var drainModes = [...]perchv1.DrainMode{
	state.MoveAll:     perchv1.DrainMode_DRAIN_MODE_ALL,
	state.MovePlanned: perchv1.DrainMode_DRAIN_MODE_PLANNED,
	state.MoveNone:    perchv1.DrainMode_DRAIN_MODE_WAIT,
}

var obstacles = map[driver.Obstacle]perchv1.Obstacle{
	driver.NoRouter:       perchv1.Obstacle_OBSTACLE_NO_ROUTER,
	driver.HungHost:       perchv1.Obstacle_OBSTACLE_SILENT_HOST,
	driver.UnmovableTask:  perchv1.Obstacle_OBSTACLE_UNMOVABLE,
	driver.NoTarget:       perchv1.Obstacle_OBSTACLE_NO_TARGET,
	driver.Paused:         perchv1.Obstacle_OBSTACLE_PAUSED,
	driver.OtherDrain:     perchv1.Obstacle_OBSTACLE_OTHER_DRAIN,
	driver.GroupHeld:      perchv1.Obstacle_OBSTACLE_GROUP_HELD,
	driver.Unplanned:      perchv1.Obstacle_OBSTACLE_UNPLANNED,
	driver.Overdue:        perchv1.Obstacle_OBSTACLE_OVERDUE,
	driver.KeptCheckpoint: perchv1.Obstacle_OBSTACLE_CHECKPOINT,
	driver.HostBudget:     perchv1.Obstacle_OBSTACLE_HOST_BUDGET,
}

var causes = map[state.Cause]perchv1.Cause{
	state.Cancelled:        perchv1.Cause_CAUSE_CANCELLED,
	state.SourceSilent:     perchv1.Cause_CAUSE_SOURCE_SILENT,
	state.NoRouter:         perchv1.Cause_CAUSE_NO_ROUTER,
	state.HostGone:         perchv1.Cause_CAUSE_HOST_GONE,
	state.AgentRestarted:   perchv1.Cause_CAUSE_AGENT_RESTARTED,
	state.TargetSilent:     perchv1.Cause_CAUSE_TARGET_SILENT,
	state.TargetSlow:       perchv1.Cause_CAUSE_TARGET_SLOW,
	state.PrepareFailed:    perchv1.Cause_CAUSE_PREPARE_FAILED,
	state.RestoreFailed:    perchv1.Cause_CAUSE_RESTORE_FAILED,
	state.ResumeFailed:     perchv1.Cause_CAUSE_RESUME_FAILED,
	state.CheckpointFailed: perchv1.Cause_CAUSE_CHECKPOINT_FAILED,
	state.TaskFailed:       perchv1.Cause_CAUSE_TASK_FAILED,
	state.Obstacle:         perchv1.Cause_CAUSE_OBSTACLE,
	state.NoRoom:           perchv1.Cause_CAUSE_NO_ROOM,
	state.DeadlineNear:     perchv1.Cause_CAUSE_DEADLINE_NEAR,
	state.Fallback:         perchv1.Cause_CAUSE_FALLBACK,
	state.Stalled:          perchv1.Cause_CAUSE_STALLED,
}

func waitMessage(w driver.Wait) *perchv1.DrainWait {
	return &perchv1.DrainWait{Obstacle: obstacles[w.Obstacle], Host: w.Host, Address: w.Task.String(), Tasks: uint32(w.Tasks), Detail: w.Detail}
}

func waitMessages(waits []driver.Wait) (all []*perchv1.DrainWait) {
	for _, w := range waits {
		all = append(all, waitMessage(w))
	}
	return all
}

// progressMessage returns nil if there is nothing to tell.
func (s service) progressMessage(now time.Time, d *state.Drain) *perchv1.DrainProgress {
	p := s.core.DrainProgress(now, d)
	if p.Copied == 0 && p.Left == 0 {
		return nil
	}
	out := &perchv1.DrainProgress{BytesCopied: p.Copied, BytesLeft: p.Left, TimeLeftMs: uint64(p.TimeLeft.Milliseconds())}
	for _, c := range p.Copies {
		out.Copies = append(out.Copies, &perchv1.CopyProgress{
			Address: c.Task.String(), Name: s.core.Machine.Name(c.Task), MoveId: uint64(c.Move), From: c.From,
			BytesCopied: c.Sent, BytesLeft: c.Left, Rounds: c.Rounds,
		})
	}
	return out
}

// drainMessage leaves out the drain's lists.
func (s service) drainMessage(now time.Time, d *state.Drain) *perchv1.Drain {
	m := s.core.Machine
	out := &perchv1.Drain{
		Id: d.ID(), Rack: d.Rack, HostCount: uint32(len(d.Hosts)), Moved: d.Moved, Lost: d.Lost, Waits: waitMessages(s.core.Waits(now, d)),
		Caller: d.Origin.Caller, Term: d.Origin.Term, AgeMs: uint64(s.core.Machine.Since(d.Begun).Milliseconds()),
		Mode: drainModes[d.Mode], Reason: d.Reason, OverMs: uint64(d.Over.Milliseconds()), Parallel: d.Parallel,
		AllowCold: d.AllowCold, DeadlineMs: uint64(d.Deadline.Milliseconds()), BandwidthBps: d.Bandwidth, Progress: s.progressMessage(now, d),
		MaxStallMs: uint64(d.MaxStall.Milliseconds()), Freezes: freezesMessage(m, d.Freezes),
	}
	bound, _ := s.core.Bound(now, d)
	out.LimitedBy = bound.String()
	for _, id := range d.Hosts {
		h := m.Host(id)
		out.Tasks += uint32(h.Tasks() + h.Incoming())
		out.Moving += uint32(h.Outgoing())
		if h.MayBeOff() {
			out.SafeHosts++
		}
	}
	switch o := m.DrainOutcome(d); {
	case o.Status == state.Committed:
		out.State = perchv1.DrainState_DRAIN_STATE_SAFE
	case d.Ended:
		out.State, out.Detail = perchv1.DrainState_DRAIN_STATE_ABORTED, o.Detail
	case d.Queued:
		out.State = perchv1.DrainState_DRAIN_STATE_QUEUED
	case d.Paused:
		out.State = perchv1.DrainState_DRAIN_STATE_PAUSED
	default:
		out.State = perchv1.DrainState_DRAIN_STATE_RUNNING
	}
	return out
}

func drainPlan(m *state.Machine, d *state.Drain) *perchv1.DrainPlan {
	plan := &perchv1.DrainPlan{Id: d.ID()}
	for _, id := range d.Hosts {
		h := hostMessage(m.Host(id))
		plan.Hosts, plan.Tasks = append(plan.Hosts, h), plan.Tasks+h.Tasks
	}
	return plan
}

func drainEvent(e state.Event, name, from, to string) *perchv1.DrainEvent {
	out := new(perchv1.DrainEvent)
	switch e.Type {
	case state.MoveStarted:
		out.Event = &perchv1.DrainEvent_MoveStarted{MoveStarted: &perchv1.MoveStarted{
			Address: e.Task.ID.String(), Name: name, From: from, To: to, MoveId: uint64(e.Move), Cold: e.Cold,
		}}
	case state.MoveEnded:
		out.Event = &perchv1.DrainEvent_MoveEnded{MoveEnded: &perchv1.MoveEnded{
			Address: e.Task.ID.String(), Name: name, From: from, To: to, MoveId: uint64(e.Move),
			Result:  result(state.Outcome{Status: e.Status, Reason: e.Reason, Cause: e.Cause, Detail: e.Detail, Revision: e.Revision}),
			Locator: locatorText(e.Task.Locator), Version: uint64(e.Task.Version), Epoch: e.Task.Epoch, Cold: e.Cold,
			Engine: engines[e.Engine.Name], NotStandby: e.Engine.NotStandby, FrozenUs: uint64(e.Frozen.Microseconds()), OverLimit: e.OverLimit,
		}}
	case state.HostEmptied:
		out.Event = &perchv1.DrainEvent_HostEmptied{HostEmptied: &perchv1.HostEmptied{Host: from}}
	case state.HostSafe:
		out.Event = &perchv1.DrainEvent_HostSafe{HostSafe: &perchv1.HostSafe{Host: from}}
	case state.HostJoined:
		out.Event = &perchv1.DrainEvent_HostJoined{HostJoined: &perchv1.HostJoined{Host: from}}
	case state.HostWithdrawn:
		out.Event = &perchv1.DrainEvent_HostWithdrawn{HostWithdrawn: &perchv1.HostWithdrawn{Host: from}}
	case state.TaskUnmovable:
		out.Event = &perchv1.DrainEvent_TaskUnmovable{TaskUnmovable: &perchv1.TaskUnmovable{
			Address: e.Task.ID.String(), Name: name, Host: from, Cause: causes[e.Cause], Detail: e.Detail,
		}}
	}
	return out
}

// drainDone needs no machine for a drain that was refused.
func drainDone(m *state.Machine, p driver.Page) *perchv1.DrainEvent {
	done := &perchv1.DrainDone{Result: result(*p.End), Moved: p.Moved, Lost: p.Lost, Freezes: freezesMessage(m, p.Freezes)}
	return &perchv1.DrainEvent{Event: &perchv1.DrainEvent_Done{Done: done}}
}

func freezesMessage(m *state.Machine, f state.Freezes) *perchv1.Freezes {
	if f.Task == 0 {
		return nil
	}
	return &perchv1.Freezes{LongestUs: uint64(f.Longest.Microseconds()), Address: f.Task.String(), Name: m.Name(f.Task), OverLimit: f.OverLimit}
}

// listedTrouble bounds each list that describeDrains adds to a status.
const listedTrouble = 100

// describeDrains adds what needs attention in drains and their targets.
func (s service) describeDrains(now time.Time, res *perchv1.StatusResponse) {
	res.OpenDrains = uint32(s.core.Machine.Counts().Drains)
	measured, full := s.core.Room()
	res.MeasuredHosts, res.FullHosts = uint32(measured), uint32(full)
	res.HostBudget, res.HostsOut = s.core.Machine.Scheduler().HostBudget, uint32(s.core.Machine.HostsOut())
	blocked, failing := s.core.BlockedDrains(now), s.core.FailingTargets(now)
	for _, d := range blocked[:min(len(blocked), listedTrouble)] {
		res.BlockedDrains = append(res.BlockedDrains, &perchv1.BlockedDrain{Id: d.ID, Wait: waitMessage(d.Wait)})
	}
	for _, f := range failing[:min(len(failing), listedTrouble)] {
		res.FailingTargets = append(res.FailingTargets, &perchv1.FailingTarget{Host: f.Host.Name, Failures: uint32(f.Failures), Detail: f.Detail})
	}
}

// explainChange adds who made a change, and why.
func explainChange(c *perchv1.TaskChange, why state.Why) {
	c.Caller, c.RequestId, c.Term, c.Drain, c.Cold = why.Caller, why.RequestID, why.Term, why.Drain, why.Cold
	c.Cause, c.Detail, c.FrozenUs = causes[why.Cause], why.Detail, uint64(why.Frozen.Microseconds())
	c.Engine, c.NotStandby = engines[why.Engine.Name], why.Engine.NotStandby
}

var engines = map[wire.EngineName]perchv1.Engine{wire.Standby: perchv1.Engine_ENGINE_STANDBY, wire.CRIU: perchv1.Engine_ENGINE_CRIU}
