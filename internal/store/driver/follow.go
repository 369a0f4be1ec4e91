package driver

import (
	"errors"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// pageEvents is the most events in one Page.
const pageEvents = 4096

// ErrForgotten means that the store no longer has the drain, or the events asked for.
var ErrForgotten = errors.New("the store no longer has those events")

// A Page is some consecutive events of a drain.
type Page struct {
	Events []state.Event // read-only; they call a host safe only if it is as the page is made
	First  uint64        // the sequence number of Events[0]
	// End is set when no event will follow, with the drain's totals.
	End         *state.Outcome
	Moved, Lost uint32
	Freezes     state.Freezes
}

// publisher releases a drain's events in order, each commit once it has been announced. Followers
// have no queue: they read the drain's own events at their own pace.
type publisher struct {
	published uint64
	held      []*release
	followers []*follower
}

type release struct {
	upTo uint64
	due  bool
}

type follower struct {
	after uint64
	done  func(now time.Time, p Page, err error)
}

// Follow calls done once, possibly before it returns, with the events of a drain that follow number
// after, as soon as there are any or the drain has ended. The errors are replica.ErrNotLeader and
// ErrForgotten.
func (d *Driver) Follow(now time.Time, key state.Key, after uint64, done func(now time.Time, p Page, err error)) (cancel func()) {
	l, drain := d.leader, d.m.Drain(key)
	if l == nil || l.recovery != nil {
		done(now, Page{}, replica.ErrNotLeader)
		return func() {}
	}
	if drain == nil || after < drain.Dropped {
		done(now, Page{}, ErrForgotten)
		return func() {}
	}
	r := l.drains[drain]
	if r == nil && !drain.Ended {
		r = l.startDrain(now, drain, linger)
	}
	switch {
	case r == nil:
		done(now, l.page(drain, after, drain.Sequence(), true), nil)
	case after < r.published:
		done(now, l.page(drain, after, r.published, false), nil)
	default:
		f := &follower{after, done}
		r.followers = append(r.followers, f)
		return func() { r.followers = slices.DeleteFunc(r.followers, func(other *follower) bool { return other == f }) }
	}
	return func() {}
}

func (l *leader) page(drain *state.Drain, after, upTo uint64, ended bool) Page {
	after = max(min(after, upTo), drain.Dropped)
	last := max(min(upTo, after+pageEvents), after)
	p := Page{Events: l.m.AsOfNow(drain.Events[after-drain.Dropped : last-drain.Dropped]), First: after + 1}
	if ended && last == upTo {
		o := l.m.DrainOutcome(drain)
		p.End, p.Moved, p.Lost, p.Freezes = &o, drain.Moved, drain.Lost, drain.Freezes
	}
	return p
}

// publish releases the events up to number upTo, once the targets have their orders and the routers
// have the revision.
func (r *drainer) publish(now time.Time, upTo uint64, revision addr.Revision, targets []state.HostID) {
	held := &release{upTo: upTo}
	r.held = append(r.held, held)
	due := func(now time.Time) {
		held.due = true
		for len(r.held) > 0 && r.held[0].due {
			r.published, r.held = r.held[0].upTo, r.held[1:]
		}
		r.notify(now)
	}
	if revision == 0 {
		due(now)
	} else {
		r.announce(now, revision, targets, due)
	}
}

func (r *drainer) notify(now time.Time) {
	ended := r.drain.Ended && r.published == r.drain.Sequence()
	if ended {
		_, limits := r.queue.Bound(now)
		r.logger.Info("a drain has ended", "drain", r.drain.ID(), "moved", r.drain.Moved, "lost", r.drain.Lost, "longest_freeze", r.drain.Freezes.Longest, "limited_by", limits)
		delete(r.drains, r.drain)
	}
	followers := r.followers
	r.followers = nil
	for _, f := range followers {
		if ended || f.after < r.published {
			f.done(now, r.page(r.drain, f.after, r.published, ended), nil)
		} else {
			r.followers = append(r.followers, f)
		}
	}
}

func (r *drainer) abandon(now time.Time) {
	followers := r.followers
	r.followers = nil
	for _, f := range followers {
		f.done(now, Page{}, replica.ErrNotLeader)
	}
}
