package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/table"
)

const (
	// MaxHistory is the most changes that TaskHistory lists.
	MaxHistory = 1000
	// maxSpans busy seconds take 3 MiB. At least half are kept, which is 18 hours.
	maxSpans = 1 << 17
)

// A timeline says in which second this process applied each revision. The log itself has no wall time.
type timeline []span

type span struct {
	after, through addr.Revision
	second         int64
}

func (t *timeline) note(now time.Time, after, through addr.Revision) {
	n := len(*t)
	if n > 0 && (*t)[n-1].through > after { // the log was replaced by a shorter one
		*t, n = nil, 0
	}
	if n > 0 && (*t)[n-1].second == now.Unix() && (*t)[n-1].through == after {
		(*t)[n-1].through = through
		return
	}
	if n == maxSpans {
		*t = slices.Delete(*t, 0, n/2)
	}
	*t = append(*t, span{after, through, now.Unix()})
}

// second returns zero for a revision that was not noted.
func (t timeline) second(r addr.Revision) int64 {
	i, _ := slices.BinarySearchFunc(t, r, func(s span, r addr.Revision) int { return cmp.Compare(s.through, r) })
	if i == len(t) || t[i].after >= r {
		return 0
	}
	return t[i].second
}

// TaskHistory searches the feed's log a page at a time, so it needs no index and never holds up a commit.
func (s service) TaskHistory(ctx context.Context, call *connect.Request[perchv1.TaskHistoryRequest]) (*connect.Response[perchv1.TaskHistoryResponse], error) {
	ref, err := parseRef(call.Msg.Address, 0)
	if err != nil {
		return nil, err
	}
	res := new(perchv1.TaskHistoryResponse)
	var first, last addr.Revision
	err = s.inspect(ctx, func(time.Time) error {
		m, state := s.core.Machine, s.core.Replica.State()
		if m.Rewound() {
			return errNotWhole
		}
		if !state.Serving {
			return connect.NewError(connect.CodeUnavailable, errors.New("the replica has not caught up"))
		}
		if _, status := m.Feed().Table().Get(ref.ID); status == table.Unissued && state.Leading {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no task %v", ref.ID))
		}
		first, last, res.Leading = m.Log().Base(), m.Log().Last(), state.Leading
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
		found = append(found, slices.DeleteFunc(page, func(c feed.Change) bool { return c.ID != ref.ID })...)
	}
	if extra := len(found) - MaxHistory; extra > 0 {
		first, found = found[extra-1].Revision, found[extra:]
	}
	res.AfterRevision, res.Revision = uint64(first), uint64(last)
	places := make([]addr.Locator, len(found))
	for i, c := range found {
		places[i] = c.Locator
	}
	names := s.hostNames(ctx, places)
	return respond(res, s.inspect(ctx, func(time.Time) error {
		for i, e := range watchEvents(found, nil) {
			res.Changes = append(res.Changes, &perchv1.TaskChange{Event: e, Host: names[places[i]], AppliedAt: s.timeline.second(found[i].Revision)})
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
