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
	EventTaskCreated     EventType = "task_created"
	EventTaskMoved       EventType = "task_moved"
	EventTaskLost        EventType = "task_lost"
	EventTaskUnknown     EventType = "task_unknown"
	EventStoreReopened   EventType = "store_reopened"
	EventPeeringsChanged EventType = "peerings_changed"
	EventZoneSet         EventType = "zone_set"
	EventCheckpointEnded EventType = "checkpoint_ended"
	EventTaskRestarted   EventType = "task_restarted"
	EventTaskDeleted     EventType = "task_deleted"
	EventTaskNamed       EventType = "task_named"
	EventMoveBegun       EventType = "move_begun"
	EventMoveAborted     EventType = "move_aborted"
	EventHostRegistered  EventType = "host_registered"
	EventHostOff         EventType = "host_off"
	EventRouterAdded     EventType = "router_added"
	EventRouterRemoved   EventType = "router_removed"
	EventHostCordoned    EventType = "host_cordoned"
	EventHostUncordoned  EventType = "host_uncordoned"
	EventHostUnreachable EventType = "host_unreachable"
	EventHostReachable   EventType = "host_reachable"
	EventHostRetired     EventType = "host_retired"
	EventHostChanged     EventType = "host_changed"
	EventNoticeGiven     EventType = "notice_given"
	EventNoticeWithdrawn EventType = "notice_withdrawn"
)

// An Event is one committed change.
type Event struct {
	// Revision is also the version of a new mapping, or the id of a move that began.
	Revision addr.Revision
	Type     EventType
	ID       addr.ID      // zero for host and router events
	Locator  addr.Locator // the task's new place, the move's target, or the host or router
	Epoch    uint32
	// Host is set for a host's event. It is the host as it was when the event was sent, and so may show later
	// changes too. One that was retired long ago has only ID and State.
	Host   *Host
	Kind   string      // of a new task, unless it has been deleted since
	Tenant addr.Tenant // likewise
	// Name is what a creation or naming gave, or a deletion freed. For a task's other events in a watch, it is
	// the name when the event was sent.
	Name string
	// CheckpointHost is set for a loss, to what Task.CheckpointHost was when the event was sent.
	CheckpointHost string
}

// A WatchRequest selects changes.
type WatchRequest struct {
	After *addr.Revision // nil starts at the current revision
	IDs   []addr.ID      // with no Names, empty means every change
	Names []string       // of more tasks: those that have them when the watch begins
}

// Watch yields changes in revision order, none missing or repeated, even if the
// leader changes. It ends with an error: OutOfRange if the store no longer holds
// the next change, or else when ctx or the client's patience runs out.
func (c *Client) Watch(ctx context.Context, r WatchRequest) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		request := &perchv1.WatchRequest{Addresses: append(each(r.IDs, addr.ID.String), r.Names...)}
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
				if named := stream.Msg().Named; len(named) > 0 { // so that a resumed watch follows the same tasks
					request.Addresses = append(each(r.IDs, addr.ID.String), named...)
				}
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
	event := Event{
		Revision: addr.Revision(e.Revision), Type: nameOf[EventType](e.Type, "EVENT_TYPE_"),
		ID: idFrom(e.Address), Locator: locatorFrom(e.Locator), Epoch: e.Epoch, Kind: e.Kind, Tenant: addr.Tenant(e.Tenant), Name: e.Name,
		CheckpointHost: e.CheckpointHost,
	}
	if e.Host != nil {
		event.Host = new(hostFrom(e.Host))
	}
	return event
}
