package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A DrainRequest cordons a rack, some hosts, or both, and moves every task off them.
type DrainRequest struct {
	RequestID       string // see MoveRequest; the same request again resumes the drain
	Rack            string
	Hosts           []string
	Targets         []string // the hosts to move to; empty means any active host
	ExcludeRacks    []string
	Over            time.Duration // spreads the starts of the moves; zero is as fast as possible
	Parallel        int           // the most moves open at once; zero is the store's default
	AllowEmptyRacks bool          // see MoveRequest
	Plan
	Mode   DrainMode // empty is MoveAll
	Paused bool
	Reason string // of its cordon; may be empty
	// AllowCold has a task that cannot move live stopped, and started afresh at its target, unless it forbids that.
	AllowCold bool
	// Deadline, from the drain's start, does the same with whatever is left when time runs short. It implies AllowCold.
	Deadline time.Duration
	// Bandwidth is the most that its hosts together copy, in bits a second. Zero is no limit.
	Bandwidth uint64
	// MaxStall is as in MoveRequest, for each live move. A drain that allows cold moves has no default.
	MaxStall time.Duration
}

// A DrainMode says which tasks a drain moves. It waits for the others to be moved or deleted.
type DrainMode string

// The modes.
const (
	MoveAll     DrainMode = "all"
	MovePlanned DrainMode = "planned"
	MoveNone    DrainMode = "wait"
)

// A Plan is what a caller tells a drain about single tasks.
type Plan struct {
	Steps []Step
	// GroupLimits has the most tasks of each group that may have a move open. Zero holds them all back.
	GroupLimits map[string]int
}

// A Step is the plan for one task. A task that has none has order 0 and no group.
type Step struct {
	ID    addr.ID
	Name  string // in place of ID
	To    string // empty lets the store choose
	Order int    // of the tasks that can start, the lowest does
	Group string // optional; it must have a limit
}

func (r DrainRequest) message() (*perchv1.DrainRequest, error) {
	var errs []error
	count := func(name string, n int) uint32 {
		v, err := count32(name, n)
		if err != nil {
			errs = append(errs, err)
		}
		return v
	}
	if r.Over < 0 {
		return nil, invalid("the time to spread the drain over is negative")
	}
	if r.Deadline < 0 {
		return nil, invalid("the drain's deadline is negative")
	}
	if r.MaxStall < 0 {
		return nil, invalid("the greatest stall is negative")
	}
	mode, err := enumOf[perchv1.DrainMode](r.Mode, "DRAIN_MODE_", perchv1.DrainMode_value)
	if err != nil {
		return nil, invalid(fmt.Sprintf("a drain has no mode %q", r.Mode))
	}
	m := &perchv1.DrainRequest{
		Rack: r.Rack, Hosts: r.Hosts, Targets: r.Targets, ExcludeRacks: r.ExcludeRacks, CheckRacks: new(!r.AllowEmptyRacks),
		OverMs: uint64(r.Over.Milliseconds()), Parallel: count("the number of parallel moves", r.Parallel),
		BandwidthBps: r.Bandwidth, Mode: mode, Paused: r.Paused, Reason: r.Reason, GroupLimits: make(map[string]uint32),
		AllowCold: r.AllowCold, DeadlineMs: wholeMilliseconds(r.Deadline), MaxStallMs: wholeMilliseconds(r.MaxStall),
		Plan: each(r.Steps, func(s Step) *perchv1.PlanStep {
			return &perchv1.PlanStep{Address: taskText(s.ID, s.Name), To: s.To, Order: count("an order", s.Order), Group: s.Group}
		}),
	}
	for name, most := range r.GroupLimits {
		m.GroupLimits[name] = count("a group's limit", most)
	}
	return m, cmp.Or(errs...)
}

// A DrainEvent is a DrainPlan, MoveStarted, MoveEnded, HostEmptied, HostSafe, HostJoined, HostWithdrawn,
// TaskUnmovable, DrainWaiting or DrainProgress.
type DrainEvent interface{ drainEvent() }

// DrainPlan is the first event, and comes once.
type DrainPlan struct {
	Hosts []Host // each with the number of tasks left on it
	Tasks int    // how many are left in all
	ID    string // the drain's
}

// MoveStarted says that a task's turn has come.
type MoveStarted struct {
	ID       addr.ID
	MoveID   addr.Revision
	From, To string
	Name     string // the task's, when the event was sent
	Cold     bool   // the task is stopped, and started afresh
}

// MoveEnded says how a move ended. One that was refused or aborted is tried again.
type MoveEnded struct {
	addr.Mapping // as the move left it
	MoveID       addr.Revision
	From, To     string
	Outcome      Outcome
	Reason       Reason
	Detail       string
	Cause        Cause
	Name         string // the task's, when the event was sent
	Cold         bool
	// Engine carried a move that has committed. NotStandby says why that is not the standby, unless that is switched off.
	Engine     Engine
	NotStandby string
	// Frozen is how long the task did not run. OverLimit says that a live move's was longer than its greatest stall, or else 2 s.
	Frozen    time.Duration
	OverLimit bool
}

// HostEmptied says that a host's last move has committed.
type HostEmptied struct{ Host string }

// HostSafe says that a host may be switched off.
type HostSafe struct{ Host string }

// HostJoined says that a host has registered in the drain's rack, and is now one of its hosts.
type HostJoined struct{ Host string }

// HostWithdrawn says that an emptied host was uncordoned, and is not safe. The drain empties the others, and ends as aborted.
type HostWithdrawn struct{ Host string }

// TaskUnmovable says that the drain has stopped trying to move a task, until it is resumed or the task is planned anew.
type TaskUnmovable struct {
	ID     addr.ID
	Host   string
	Cause  Cause
	Detail string
	Name   string // the task's, when the event was sent
}

// DrainWaiting says what keeps tasks from moving, whenever that has changed.
type DrainWaiting struct{ Waits []Wait }

// DrainProgress is how far a drain has got with the tasks that have a size. As an event it comes at most once a second.
type DrainProgress struct {
	BytesCopied uint64        // in all rounds, under the present leader
	BytesLeft   uint64        // if no task needs a further round
	TimeLeft    time.Duration // for those; zero if it is unknown
	Copies      []CopyProgress
}

// CopyProgress is that of one open move.
type CopyProgress struct {
	ID                     addr.ID
	Name                   string
	MoveID                 addr.Revision
	From                   string
	BytesCopied, BytesLeft uint64
	Rounds                 int
}

func progressFrom(p *perchv1.DrainProgress) DrainProgress {
	copies := each(p.GetCopies(), func(c *perchv1.CopyProgress) CopyProgress {
		return CopyProgress{idFrom(c.Address), c.Name, addr.Revision(c.MoveId), c.From, c.BytesCopied, c.BytesLeft, int(c.Rounds)}
	})
	return DrainProgress{p.GetBytesCopied(), p.GetBytesLeft(), time.Duration(p.GetTimeLeftMs()) * time.Millisecond, copies}
}

func (DrainProgress) drainEvent() {}
func (HostJoined) drainEvent()    {}
func (HostWithdrawn) drainEvent() {}
func (TaskUnmovable) drainEvent() {}
func (DrainWaiting) drainEvent()  {}
func (DrainPlan) drainEvent()     {}
func (MoveStarted) drainEvent()   {}
func (MoveEnded) drainEvent()     {}
func (HostEmptied) drainEvent()   {}
func (HostSafe) drainEvent()      {}

// Drained counts what became of a drain's tasks.
type Drained struct {
	Moved, Lost int
	Freezes     Freezes
}

// Freezes sums up those of a drain's live moves, aborted ones too.
type Freezes struct {
	Longest   time.Duration
	ID        addr.ID // of the task that had the longest
	Name      string
	OverLimit int // how many had MoveEnded.OverLimit
}

func freezesFrom(f *perchv1.Freezes) Freezes {
	return Freezes{microseconds(f.GetLongestUs()), idFrom(f.GetAddress()), f.GetName(), int(f.GetOverLimit())}
}

var errStreamEnded = errors.New("the leader ended the stream")

// Drain runs a drain, and returns nil once every host is safe to switch off. It
// calls report, which may be nil, with each event in order and once only, even
// if the leader changes.
func (c *Client) Drain(ctx context.Context, r DrainRequest, report func(DrainEvent)) (Drained, error) {
	request, err := r.message()
	if err != nil {
		return Drained{}, err
	}
	d := &drain{call: c.newWrite(r.RequestID), report: report}
	d.open = func(ctx context.Context, r *replica) (*drainStream, error) {
		d.sign(request, r)
		request.AfterSequence = d.after
		return r.Drain(ctx, connect.NewRequest(request))
	}
	err = d.run(ctx, d.follow)
	return d.drained, err
}

// WatchDrain is Drain for one that has begun, whoever began it. It reports the events from the first.
func (c *Client) WatchDrain(ctx context.Context, id string, report func(DrainEvent)) (Drained, error) {
	d := &drain{call: c.newRead(), report: report}
	d.open = func(ctx context.Context, r *replica) (*drainStream, error) {
		return r.WatchDrain(ctx, connect.NewRequest(&perchv1.WatchDrainRequest{Id: id, AfterSequence: d.after}))
	}
	err := d.run(ctx, d.follow)
	return d.drained, err
}

type drainStream = connect.ServerStreamForClient[perchv1.DrainResponse]

type drain struct {
	*call
	open    func(context.Context, *replica) (*drainStream, error)
	after   uint64 // the last sequence number seen
	report  func(DrainEvent)
	planned bool
	drained Drained
}

func (d *drain) follow(ctx context.Context, r *replica) error {
	if d.report == nil {
		d.report = func(DrainEvent) {}
	}
	stream, err := d.open(ctx, r)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		for _, event := range stream.Msg().Events {
			if done := event.GetDone(); done != nil {
				if done.Moved > 0 || done.Lost > 0 {
					d.drained.Moved, d.drained.Lost = int(done.Moved), int(done.Lost)
				}
				d.drained.Freezes = freezesFrom(done.Freezes)
				return resultError(done.Result)
			}
			d.inDoubt = true // the drain has begun, so it can no longer be refused
			d.progress()
			d.deliver(event)
		}
	}
	return cmp.Or(stream.Err(), errStreamEnded)
}

func (d *drain) deliver(event *perchv1.DrainEvent) {
	if plan := event.GetPlan(); plan != nil {
		if !d.planned {
			d.planned = true
			d.report(DrainPlan{each(plan.Hosts, hostFrom), int(plan.Tasks), plan.Id})
		}
		return
	}
	if event.Sequence != 0 && event.Sequence <= d.after {
		return
	}
	d.after = max(d.after, event.Sequence)
	switch e := event.Event.(type) {
	case *perchv1.DrainEvent_MoveStarted:
		m := e.MoveStarted
		d.report(MoveStarted{idFrom(m.Address), addr.Revision(m.MoveId), m.From, m.To, m.Name, m.Cold})
	case *perchv1.DrainEvent_MoveEnded:
		ended := moveEndedFrom(e.MoveEnded)
		switch ended.Outcome {
		case Committed:
			d.drained.Moved++
		case Lost:
			d.drained.Lost++
		}
		d.report(ended)
	case *perchv1.DrainEvent_HostEmptied:
		d.report(HostEmptied{e.HostEmptied.Host})
	case *perchv1.DrainEvent_HostSafe:
		d.report(HostSafe{e.HostSafe.Host})
	case *perchv1.DrainEvent_HostJoined:
		d.report(HostJoined{e.HostJoined.Host})
	case *perchv1.DrainEvent_HostWithdrawn:
		d.report(HostWithdrawn{e.HostWithdrawn.Host})
	case *perchv1.DrainEvent_TaskUnmovable:
		t := e.TaskUnmovable
		d.report(TaskUnmovable{idFrom(t.Address), t.Host, causeFrom(t.Cause), t.Detail, t.Name})
	case *perchv1.DrainEvent_Progress:
		d.report(progressFrom(e.Progress))
	case *perchv1.DrainEvent_Waiting:
		d.report(DrainWaiting{each(e.Waiting.Waits, waitFrom)})
	}
}

func moveEndedFrom(m *perchv1.MoveEnded) MoveEnded {
	return MoveEnded{
		Mapping:    addr.Mapping{ID: idFrom(m.Address), Locator: locatorFrom(m.Locator), Version: addr.Revision(m.Version), Epoch: m.Epoch},
		MoveID:     addr.Revision(m.MoveId),
		Name:       m.Name,
		Cold:       m.Cold,
		Engine:     engineFrom(m.Engine),
		NotStandby: m.NotStandby,
		Frozen:     microseconds(m.FrozenUs),
		OverLimit:  m.OverLimit,
		From:       m.From,
		To:         m.To,
		Outcome:    outcomeFrom(m.Result.GetOutcome()),
		Reason:     nameOf[Reason](m.Result.GetReason(), "REASON_"),
		Detail:     m.Result.GetDetail(),
		Cause:      causeFrom(m.Result.GetCause()),
	}
}
