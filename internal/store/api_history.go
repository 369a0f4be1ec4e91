package store

import (
	"context"
	"errors"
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

// MaxHistory is the most changes that TaskHistory lists.
const MaxHistory = 1000

var errCatchingUp = connect.NewError(connect.CodeUnavailable, errors.New("the replica has not caught up"))

// TaskHistory searches the feed's log a page at a time, so it needs no index and never holds up a commit.
func (s service) TaskHistory(ctx context.Context, call *connect.Request[perchv1.TaskHistoryRequest]) (*connect.Response[perchv1.TaskHistoryResponse], error) {
	sought, err := parseTask(call.Msg.Address)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.TaskHistoryResponse)
	var first, last addr.Revision
	var id addr.ID
	// Only a leader that a majority confirms knows that nothing is missing. Any other says what it has.
	res.Leading = s.read(ctx, func(time.Time, *state.Machine) error { return nil }) == nil
	err = s.readOwn(ctx, func(_ time.Time, m *state.Machine) (err error) {
		if id, err = sought.find(m); err != nil && !res.Leading { // it may only be behind
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the replica knows no task named %q", sought.name))
		} else if err != nil {
			return err
		}
		res.Address, res.Name = id.String(), m.Name(id)
		if _, status := m.Feed().Table().Get(id); status == table.Unissued && res.Leading {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no task %v", id))
		}
		first, last = m.Log().Base(), m.Log().Last()
		return nil
	})
	if err != nil {
		return nil, err
	}
	var found, page []feed.Change
	for after := first; after < last; {
		var held bool
		if page, _, held = s.core.Changes(page[:0], after, int(min(watchPage, last-after))); !held || len(page) == 0 {
			after = min(after+watchPage, last) // the ring has turned meanwhile
			first, found = after, nil
			continue
		}
		after += addr.Revision(len(page))
		found = append(found, slices.DeleteFunc(page, func(c feed.Change) bool { return c.ID != id })...)
	}
	if extra := len(found) - MaxHistory; extra > 0 {
		first, found = found[extra-1].Revision, found[extra:]
	}
	res.AfterRevision, res.Revision = uint64(first), uint64(last)
	places := make([]addr.Locator, len(found))
	for i, c := range found {
		places[i] = c.Locator
	}
	return respond(res, s.inspect(ctx, func(time.Time) error {
		m := s.core.Machine
		occupant := m.Occupants(places)
		for i, e := range watchEvents(found) {
			change := &perchv1.TaskChange{Event: e, Host: occupant(places[i], found[i].Revision)}
			if at := m.TimeOf(found[i].Revision); !at.IsZero() {
				change.AppliedAt = at.Unix()
			}
			explainChange(change, m.Why(found[i].Revision))
			res.Changes = append(res.Changes, change)
		}
		return nil
	}))
}

// hostNames names the hosts that are at some locators, or last were. It names none if the replica is stopping.
func (s service) hostNames(ctx context.Context, places []addr.Locator) map[addr.Locator]string {
	names := make(map[addr.Locator]string)
	_ = s.inspect(ctx, func(time.Time) error {
		vacant := make(map[addr.Locator]uint64) // the latest incarnation found at each
		for _, at := range places {
			if h := s.core.Machine.HostAt(at); h != nil {
				names[at] = h.Name
			} else if at != 0 {
				vacant[at] = 0
			}
		}
		if len(vacant) == 0 {
			return nil
		}
		for _, h := range s.core.Machine.Hosts() {
			if !h.Off {
				continue
			}
			if latest, wanted := vacant[h.Locator]; wanted && h.Incarnation > latest {
				names[h.Locator], vacant[h.Locator] = h.Name, h.Incarnation
			}
		}
		return nil
	})
	return names
}
