package client

import (
	"context"
	"errors"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

// A Change is an event in a task's history.
type Change struct {
	Event
	Host string    // the name of the host that was then at Locator; empty if that is not kept
	Time time.Time // when the leader proposed it, to the second; zero if that is not kept
	// Caller is the role and IP address that asked for the change. For a drain's move, it and the next two are
	// of the request that began the drain.
	Caller, RequestID string
	Term              uint64
	Drain             string
	Cause             Cause // of an abort or a loss
	Detail            string
	Frozen            time.Duration // for the move that the change ends, if a host said
	Cold              bool          // that move is
	// Engine carried a move that has committed. NotStandby says why that is not the standby, unless that is switched off.
	Engine     Engine
	NotStandby string
}

// A History is a task's changes in the revisions above After and up to Through, oldest first.
type History struct {
	Changes        []Change
	After, Through addr.Revision
	// FromLeader is false if no leader answered, so that later changes may be missing.
	FromLeader bool
	ID         addr.ID
	Name       string // the task's present one
}

// TaskHistory returns the recent changes of a task. It asks every replica, and takes the leader's
// answer, or else the newest. It needs no majority.
func (c *Client) TaskHistory(ctx context.Context, id addr.ID) (History, error) {
	return c.FindHistory(ctx, id.String())
}

// FindHistory is TaskHistory for a name, or for an address as text.
func (c *Client) FindHistory(ctx context.Context, task string) (History, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		*perchv1.TaskHistoryResponse
		err error
	}
	replicas := c.Replicas()
	answers := make(chan answer, len(replicas))
	for _, at := range replicas {
		go func() {
			res, err := direct(ctx, c, at, perchv1.StoreServiceClient.TaskHistory, &perchv1.TaskHistoryRequest{Address: task})
			answers <- answer{res, err}
		}()
	}
	var best answer
	var busy string
	for range replicas {
		a := <-answers
		if refusal, ok := errors.AsType[*Error](a.err); ok {
			return History{}, refusal
		}
		if detail, ok := rpc.AsOverloaded(a.err); ok {
			busy = detail
		}
		if best.TaskHistoryResponse == nil || a.err == nil && (a.Leading || a.Revision > best.Revision) {
			best = a
		}
		if a.GetLeading() {
			break
		}
	}
	if busy != "" && !best.GetLeading() {
		return History{}, &Error{Outcome: Refused, Reason: Overloaded, Detail: busy}
	} else if best.err != nil {
		return History{}, &Error{Outcome: Refused, Reason: NoMajority, Detail: "no replica in reach has the table: " + best.err.Error()}
	}
	return History{each(best.Changes, changeFrom), addr.Revision(best.AfterRevision), addr.Revision(best.Revision), best.Leading, idFrom(best.Address), best.Name}, nil
}

func changeFrom(c *perchv1.TaskChange) Change {
	change := Change{
		Event: eventFrom(c.Event), Host: c.Host, Caller: c.Caller, RequestID: c.RequestId, Term: c.Term, Drain: c.Drain,
		Cause: causeFrom(c.Cause), Detail: c.Detail, Frozen: microseconds(c.FrozenUs), Cold: c.Cold,
		Engine: engineFrom(c.Engine), NotStandby: c.NotStandby,
	}
	if c.AppliedAt != 0 {
		change.Time = time.Unix(c.AppliedAt, 0)
	}
	return change
}
