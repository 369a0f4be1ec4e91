package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A DrainRequest cordons a rack, some hosts, or both, and moves every task off them.
type DrainRequest struct {
	RequestID    string // see MoveRequest; the same request again resumes the drain
	Rack         string
	Hosts        []string
	Targets      []string // the hosts to move to; empty means any active host
	ExcludeRacks []string
	Over         time.Duration // spreads the starts of the moves; zero is as fast as possible
	Parallel     int           // the most moves open at once; zero is the store's default
	CheckRacks   bool          // see MoveRequest
}

// A DrainEvent is a DrainPlan, MoveStarted, MoveEnded, HostEmptied or HostSafe.
type DrainEvent interface{ drainEvent() }

// DrainPlan is the first event, and comes once.
type DrainPlan struct {
	Hosts []Host // each with the number of tasks left on it
	Tasks int    // how many are left in all
}

// MoveStarted says that a task's turn has come.
type MoveStarted struct {
	ID       addr.ID
	MoveID   addr.Revision
	From, To string
}

// MoveEnded says how a move ended. One that was refused or aborted is tried again.
type MoveEnded struct {
	addr.Mapping // as the move left it
	MoveID       addr.Revision
	From, To     string
	Outcome      Outcome
	Reason       Reason
	Detail       string
}

// HostEmptied says that a host's last move has committed.
type HostEmptied struct{ Host string }

// HostSafe says that a host may be switched off.
type HostSafe struct{ Host string }

func (DrainPlan) drainEvent()   {}
func (MoveStarted) drainEvent() {}
func (MoveEnded) drainEvent()   {}
func (HostEmptied) drainEvent() {}
func (HostSafe) drainEvent()    {}

// Drained counts what became of a drain's tasks.
type Drained struct{ Moved, Lost int }

var errStreamEnded = errors.New("the leader ended the stream")

// Drain runs a drain, and returns nil once every host is safe to switch off. It
// calls report, which may be nil, with each event in order and once only, even
// if the leader changes.
func (c *Client) Drain(ctx context.Context, r DrainRequest, report func(DrainEvent)) (Drained, error) {
	parallel, err := count32("the number of parallel moves", r.Parallel)
	if err != nil {
		return Drained{}, err
	}
	if r.Over < 0 {
		return Drained{}, invalid("the time to spread the drain over is negative")
	}
	if report == nil {
		report = func(DrainEvent) {}
	}
	d := &drain{call: c.newWrite(r.RequestID), report: report}
	d.request = &perchv1.DrainRequest{
		RequestId: d.requestID, Rack: r.Rack, Hosts: r.Hosts, Targets: r.Targets, ExcludeRacks: r.ExcludeRacks,
		OverMs: uint64(r.Over.Milliseconds()), Parallel: parallel, CheckRacks: r.CheckRacks,
	}
	err = d.run(ctx, d.follow)
	return d.drained, err
}

type drain struct {
	*call
	request *perchv1.DrainRequest // holds the sequence number to resume after
	report  func(DrainEvent)
	planned bool
	drained Drained
}

func (d *drain) follow(ctx context.Context, r *replica) error {
	stream, err := r.Drain(ctx, connect.NewRequest(d.request))
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		for _, event := range stream.Msg().Events {
			if done := event.GetDone(); done != nil {
				if done.Moved > 0 || done.Lost > 0 {
					d.drained = Drained{int(done.Moved), int(done.Lost)}
				}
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
			d.report(DrainPlan{each(plan.Hosts, hostFrom), int(plan.Tasks)})
		}
		return
	}
	if event.Sequence != 0 && event.Sequence <= d.request.AfterSequence {
		return
	}
	d.request.AfterSequence = max(d.request.AfterSequence, event.Sequence)
	switch e := event.Event.(type) {
	case *perchv1.DrainEvent_MoveStarted:
		m := e.MoveStarted
		d.report(MoveStarted{idFrom(m.Address), addr.Revision(m.MoveId), m.From, m.To})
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
	}
}

func moveEndedFrom(m *perchv1.MoveEnded) MoveEnded {
	return MoveEnded{
		Mapping: addr.Mapping{ID: idFrom(m.Address), Locator: locatorFrom(m.Locator), Version: addr.Revision(m.Version), Epoch: m.Epoch},
		MoveID:  addr.Revision(m.MoveId),
		From:    m.From,
		To:      m.To,
		Outcome: outcomeFrom(m.Result.GetOutcome()),
		Reason:  nameOf[Reason](m.Result.GetReason(), "REASON_"),
		Detail:  m.Result.GetDetail(),
	}
}
