package client

import (
	"cmp"
	"context"
	"iter"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// An EventType says what a committed change did.
type EventType string

// The types of event.
const (
	EventTaskCreated    EventType = "task_created"
	EventTaskMoved      EventType = "task_moved"
	EventTaskLost       EventType = "task_lost"
	EventTaskRestarted  EventType = "task_restarted"
	EventTaskDeleted    EventType = "task_deleted"
	EventMoveBegun      EventType = "move_begun"
	EventMoveAborted    EventType = "move_aborted"
	EventHostRegistered EventType = "host_registered"
	EventHostOff        EventType = "host_off"
	EventRouterAdded    EventType = "router_added"
	EventRouterRemoved  EventType = "router_removed"
)

// An Event is one committed change.
type Event struct {
	// Revision is also the version of a new mapping, or the id of a move that began.
	Revision addr.Revision
	Type     EventType
	ID       addr.ID      // zero for host and router events
	Locator  addr.Locator // the task's new place, the move's target, or the host or router
	Epoch    uint32
}

// A WatchRequest selects changes.
type WatchRequest struct {
	After *addr.Revision // nil starts at the current revision
	IDs   []addr.ID      // empty means every change
}

// Watch yields changes in revision order, none missing or repeated, even if the
// leader changes. It ends with an error: OutOfRange if the store no longer holds
// the next change, or else when ctx or the client's patience runs out.
func (c *Client) Watch(ctx context.Context, r WatchRequest) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		request := &perchv1.WatchRequest{Addresses: each(r.IDs, addr.ID.String)}
		if r.After != nil {
			request.AfterRevision = new(uint64(*r.After))
		}
		k := c.newRead()
		err := k.run(ctx, func(ctx context.Context, leader *replica) error {
			ctx, cancel := context.WithCancel(ctx)
			stream, err := leader.Watch(ctx, connect.NewRequest(request))
			if err != nil {
				cancel()
				return err
			}
			defer func() { cancel(); _ = stream.Close() }()
			for stream.Receive() {
				k.progress()
				for _, e := range stream.Msg().Events {
					if !yield(eventFrom(e), nil) {
						return nil
					}
				}
				request.AfterRevision = new(max(request.GetAfterRevision(), stream.Msg().Revision))
			}
			return cmp.Or(stream.Err(), errStreamEnded)
		})
		if err != nil {
			yield(Event{}, err)
		}
	}
}

func eventFrom(e *perchv1.WatchEvent) Event {
	return Event{addr.Revision(e.Revision), nameOf[EventType](e.Type, "EVENT_TYPE_"), idFrom(e.Address), locatorFrom(e.Locator), e.Epoch}
}
