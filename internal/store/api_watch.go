package store

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/store/state"
)

const (
	// MaxWatched is the most addresses that one watch may name.
	MaxWatched = 10_000

	watchPage = 2048
	// watchProgress is how often a watch whose tasks do not change is told the revision, so that it
	// can still resume.
	watchProgress = time.Second
)

var eventTypes = map[feed.Kind]perchv1.EventType{
	feed.TaskCreated:    perchv1.EventType_EVENT_TYPE_TASK_CREATED,
	feed.TaskMoved:      perchv1.EventType_EVENT_TYPE_TASK_MOVED,
	feed.TaskLost:       perchv1.EventType_EVENT_TYPE_TASK_LOST,
	feed.TaskRestarted:  perchv1.EventType_EVENT_TYPE_TASK_RESTARTED,
	feed.TaskDeleted:    perchv1.EventType_EVENT_TYPE_TASK_DELETED,
	feed.MoveBegun:      perchv1.EventType_EVENT_TYPE_MOVE_BEGUN,
	feed.MoveAborted:    perchv1.EventType_EVENT_TYPE_MOVE_ABORTED,
	feed.HostRegistered: perchv1.EventType_EVENT_TYPE_HOST_REGISTERED,
	feed.HostOff:        perchv1.EventType_EVENT_TYPE_HOST_OFF,
	feed.RouterAdded:    perchv1.EventType_EVENT_TYPE_ROUTER_ADDED,
	feed.RouterRemoved:  perchv1.EventType_EVENT_TYPE_ROUTER_REMOVED,
}

// Watch keeps no queue. A watcher reads the feed's log at its own pace, and is ended if it falls
// off the end, so a slow one costs a goroutine and one page.
func (s service) Watch(ctx context.Context, call *connect.Request[perchv1.WatchRequest], stream *connect.ServerStream[perchv1.WatchResponse]) error {
	req := call.Msg
	only, err := parseWatched(req.Addresses)
	if err != nil {
		return err
	}
	leave, err := s.admit()
	if err != nil {
		return err
	}
	defer leave()
	var after addr.Revision
	if err := s.read(ctx, func(_ time.Time, m *state.Machine) error { after = m.Feed().Revision(); return nil }); err != nil {
		return err
	}
	if req.AfterRevision != nil {
		if *req.AfterRevision > uint64(after) {
			return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the store is at revision %d, not yet %d", after, *req.AfterRevision))
		}
		after = addr.Revision(*req.AfterRevision)
	}
	var changes []feed.Change
	var sent time.Time
	for {
		view, advanced := s.view.Load(), *s.advanced.Load()
		if !view.Leading {
			return s.notLeader()
		}
		var ok bool
		if changes, _, ok = s.core.Changes(changes[:0], after, watchPage); !ok {
			return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the store no longer holds the changes after revision %d", after))
		}
		after += addr.Revision(len(changes))
		events := watchEvents(changes, only)
		if len(events) > 0 || sent.IsZero() || len(changes) > 0 && time.Since(sent) > watchProgress {
			if err := stream.Send(&perchv1.WatchResponse{Events: events, Revision: uint64(after)}); err != nil {
				return err
			}
			sent = time.Now()
		}
		if len(changes) == watchPage {
			continue
		}
		select {
		case <-advanced:
		case <-view.changed:
		case <-s.stopped:
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func parseWatched(addresses []string) (map[addr.ID]bool, error) {
	if len(addresses) > MaxWatched {
		return nil, invalid(fmt.Errorf("a watch may name %d addresses, not %d", MaxWatched, len(addresses)))
	}
	only := make(map[addr.ID]bool, len(addresses))
	for _, a := range addresses {
		ref, err := parseRef(a, 0)
		if err != nil {
			return nil, err
		}
		only[ref.ID] = true
	}
	return only, nil
}

func watchEvents(changes []feed.Change, only map[addr.ID]bool) (events []*perchv1.WatchEvent) {
	for _, c := range changes {
		if len(only) > 0 && !only[c.ID] {
			continue
		}
		e := &perchv1.WatchEvent{Revision: uint64(c.Revision), Type: eventTypes[c.Kind], Locator: locatorText(c.Locator), Epoch: c.Epoch}
		if c.ID != 0 {
			e.Address = c.ID.String()
		}
		events = append(events, e)
	}
	return events
}
