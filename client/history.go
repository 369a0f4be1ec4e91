package client

import (
	"context"
	"errors"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A Change is an event in a task's history.
type Change struct {
	Event
	Host string    // the name of the host that is at Locator, or last was
	Time time.Time // when the answering replica applied it, to the second; zero if it does not know
}

// A History is a task's changes in the revisions above After and up to Through, oldest first.
type History struct {
	Changes        []Change
	After, Through addr.Revision
	// FromLeader is false if no leader answered, so that later changes may be missing.
	FromLeader bool
}

// TaskHistory returns the recent changes of a task. It asks every replica, and takes the leader's
// answer, or else the newest. It needs no majority.
func (c *Client) TaskHistory(ctx context.Context, id addr.ID) (History, error) {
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
			res, err := direct(ctx, c, at, perchv1.StoreServiceClient.TaskHistory, &perchv1.TaskHistoryRequest{Address: id.String()})
			answers <- answer{res, err}
		}()
	}
	var best answer
	for range replicas {
		a := <-answers
		if refusal, ok := errors.AsType[*Error](a.err); ok {
			return History{}, refusal
		}
		if best.TaskHistoryResponse == nil || a.err == nil && (a.Leading || a.Revision > best.Revision) {
			best = a
		}
		if a.GetLeading() {
			break
		}
	}
	if best.err != nil {
		return History{}, &Error{Outcome: Refused, Reason: NoMajority, Detail: "no replica in reach has the table: " + best.err.Error()}
	}
	return History{each(best.Changes, changeFrom), addr.Revision(best.AfterRevision), addr.Revision(best.Revision), best.Leading}, nil
}

func changeFrom(c *perchv1.TaskChange) Change {
	change := Change{Event: eventFrom(c.Event), Host: c.Host}
	if c.AppliedAt != 0 {
		change.Time = time.Unix(c.AppliedAt, 0)
	}
	return change
}
