package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/store/state"
)

const (
	// MaxWatched is the most addresses that one watch may name.
	MaxWatched = 10_000

	watchPage = 256
	// watchStride is the most changes that a watch passes over without being told the revision.
	watchStride = 32 * watchPage
	// watchBeat is the longest that a watch is silent. Each beat has the revision, so that a watch whose
	// tasks do not change can still resume, and its client can tell a quiet leader from a paused one.
	watchBeat = time.Second
)

var eventTypes = map[feed.Kind]perchv1.EventType{
	feed.TaskCreated:     perchv1.EventType_EVENT_TYPE_TASK_CREATED,
	feed.TaskMoved:       perchv1.EventType_EVENT_TYPE_TASK_MOVED,
	feed.TaskLost:        perchv1.EventType_EVENT_TYPE_TASK_LOST,
	feed.TaskRestarted:   perchv1.EventType_EVENT_TYPE_TASK_RESTARTED,
	feed.TaskDeleted:     perchv1.EventType_EVENT_TYPE_TASK_DELETED,
	feed.MoveBegun:       perchv1.EventType_EVENT_TYPE_MOVE_BEGUN,
	feed.MoveAborted:     perchv1.EventType_EVENT_TYPE_MOVE_ABORTED,
	feed.HostRegistered:  perchv1.EventType_EVENT_TYPE_HOST_REGISTERED,
	feed.HostOff:         perchv1.EventType_EVENT_TYPE_HOST_OFF,
	feed.RouterAdded:     perchv1.EventType_EVENT_TYPE_ROUTER_ADDED,
	feed.RouterRemoved:   perchv1.EventType_EVENT_TYPE_ROUTER_REMOVED,
	feed.HostCordoned:    perchv1.EventType_EVENT_TYPE_HOST_CORDONED,
	feed.HostUncordoned:  perchv1.EventType_EVENT_TYPE_HOST_UNCORDONED,
	feed.HostUnreachable: perchv1.EventType_EVENT_TYPE_HOST_UNREACHABLE,
	feed.HostReachable:   perchv1.EventType_EVENT_TYPE_HOST_REACHABLE,
	feed.HostRetired:     perchv1.EventType_EVENT_TYPE_HOST_RETIRED,
	feed.HostChanged:     perchv1.EventType_EVENT_TYPE_HOST_CHANGED,
	feed.HostFound:       perchv1.EventType_EVENT_TYPE_HOST_REGISTERED,
	feed.TaskPassed:      perchv1.EventType_EVENT_TYPE_TASK_MOVED,
	feed.TaskFound:       perchv1.EventType_EVENT_TYPE_TASK_CREATED,
	feed.TaskUnknown:     perchv1.EventType_EVENT_TYPE_TASK_UNKNOWN,
	feed.CheckpointEnded: perchv1.EventType_EVENT_TYPE_CHECKPOINT_ENDED,
	feed.StoreReopened:   perchv1.EventType_EVENT_TYPE_STORE_REOPENED,
	feed.PeeringsChanged: perchv1.EventType_EVENT_TYPE_PEERINGS_CHANGED,
	feed.ZoneSet:         perchv1.EventType_EVENT_TYPE_ZONE_SET,
	feed.TaskNamed:       perchv1.EventType_EVENT_TYPE_TASK_NAMED,
	feed.NoticeGiven:     perchv1.EventType_EVENT_TYPE_NOTICE_GIVEN,
	feed.NoticeWithdrawn: perchv1.EventType_EVENT_TYPE_NOTICE_WITHDRAWN,
}

// Watch keeps no queue. A watcher reads the feed's log at its own pace, and is ended if it falls
// off the end, so a slow one costs a goroutine and one page.
func (s service) Watch(ctx context.Context, call *connect.Request[perchv1.WatchRequest], stream *connect.ServerStream[perchv1.WatchResponse]) error {
	req := call.Msg
	sought, err := parseWatched(req.Addresses)
	if err != nil {
		return err
	}
	var after addr.Revision
	var pinned []string
	only := make(map[addr.ID]bool, len(sought))
	err = s.read(ctx, func(_ time.Time, m *state.Machine) error {
		after = m.Feed().Revision()
		for _, t := range sought {
			id, err := t.find(m)
			if err != nil {
				return err
			}
			if only[id] = true; t.name != "" {
				pinned = append(pinned, id.String())
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if req.AfterRevision != nil {
		if *req.AfterRevision > uint64(after) {
			return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the store is at revision %d, not yet %d", after, *req.AfterRevision))
		}
		after = addr.Revision(*req.AfterRevision)
	}
	var changes []feed.Change
	var told addr.Revision
	beat := time.NewTimer(watchBeat)
	defer beat.Stop()
	for due := true; ; {
		view, advanced := s.view.Load(), *s.advanced.Load()
		if !view.Leading {
			return s.notLeader()
		}
		var ok bool
		if changes, _, ok = s.core.Changes(changes[:0], after, watchPage); !ok {
			return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the store no longer holds the changes after revision %d", after))
		}
		after += addr.Revision(len(changes))
		full := len(changes) == watchPage
		changes = slices.DeleteFunc(changes, func(c feed.Change) bool { return len(only) > 0 && !only[c.ID] })
		// A burst that takes less than a beat could otherwise push the last revision sent out of the log.
		if len(changes) > 0 || due || after-told >= watchStride {
			err := watchTurns.take(ctx, len(changes), func() error {
				events, err := s.describeChanges(ctx, changes)
				if err != nil {
					return err
				}
				return stream.Send(&perchv1.WatchResponse{Events: events, Revision: uint64(after), Named: pinned})
			})
			if err != nil {
				return err
			}
			due, told, pinned = false, after, nil
			beat.Reset(watchBeat)
		}
		if full {
			continue
		}
		select {
		case <-advanced:
		case <-beat.C:
			due = true
		case <-view.changed:
		case <-s.stopped:
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func parseWatched(addresses []string) ([]soughtTask, error) {
	if len(addresses) > MaxWatched {
		return nil, invalid(fmt.Errorf("a watch may name %d addresses, not %d", MaxWatched, len(addresses)))
	}
	sought := make([]soughtTask, len(addresses))
	for i, a := range addresses {
		var err error
		if sought[i], err = parseTask(a); err != nil {
			return nil, err
		}
	}
	return sought, nil
}

func watchEvents(changes []feed.Change) []*perchv1.WatchEvent {
	events := make([]*perchv1.WatchEvent, len(changes))
	for i, c := range changes {
		e := &perchv1.WatchEvent{Revision: uint64(c.Revision), Type: eventTypes[c.Kind], Locator: locatorText(c.Locator), Name: c.Name}
		if c.ID != 0 {
			mapping, _ := c.Mapping()
			e.Address, e.Epoch = c.ID.String(), mapping.Epoch
		}
		events[i] = e
	}
	return events
}

// describeChanges adds what a mirror needs and the feed leaves out: hosts' records, new tasks' kinds, names and checkpoints.
func (s service) describeChanges(ctx context.Context, changes []feed.Change) ([]*perchv1.WatchEvent, error) {
	events := watchEvents(changes)
	if len(changes) == 0 {
		return events, nil
	}
	return events, s.inspect(ctx, func(time.Time) error {
		m := s.core.Machine
		for i, c := range changes {
			switch h := m.Host(state.HostID(c.Host())); {
			case h != nil:
				events[i].Host = hostMessage(h)
			case c.Host() != 0:
				events[i].Host = &perchv1.Host{Id: c.Host(), State: perchv1.HostState_HOST_STATE_RETIRED}
			case c.Kind == feed.TaskCreated || c.Kind == feed.TaskFound:
				if _, status := m.Feed().Table().Get(c.ID); status == table.Present {
					events[i].Kind, events[i].Tenant = m.Kind(c.ID), string(m.Tenant(c.ID))
				}
			case c.Kind != feed.TaskNamed && c.Kind != feed.TaskDeleted && c.Kind != feed.ZoneSet:
				events[i].Name = m.Name(c.ID)
				if keeper := m.CheckpointHost(c.ID); keeper != nil && (c.Kind == feed.TaskLost || c.Kind == feed.TaskUnknown) {
					events[i].CheckpointHost = keeper.Name
				}
			}
		}
		return nil
	})
}
