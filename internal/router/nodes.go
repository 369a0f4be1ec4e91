package router

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// coreNode is the core as its loop runs it, with the runtime watching for what others wait on.
type coreNode struct {
	*Core
	router *Router
}

func (n coreNode) Tick(now time.Time) {
	n.Core.Tick(now)
	r := n.router
	if revision := n.Revision(); revision != r.revision {
		r.revision = revision
		r.source.Notify()
		if r.listing.follow(n.self, revision, n.Listed(), n.state.BlindSpot()) {
			r.enrolled = false
		}
	}
	if serving := n.Mode() == Serving; serving != r.serving {
		r.serving = serving
		r.source.SetCatchingUp(!serving)
	}
	if store := n.state.Store(); store != r.store {
		r.store, r.enrolled = store, r.enrolled && r.store == 0
	}
	if r.serving && !r.enrolled {
		r.enrolled = true
		select {
		case r.caughtUp <- struct{}{}:
		default:
		}
	}
	if r.serving && !r.ready.isOpen() && (r.excused || n.Listed()) {
		r.ready.open()
	}
}

// A listing tells a timeline that never heard of the router's registration from an operator's removal, which must stand.
type listing struct {
	since addr.Revision // at which the router first saw that the present history lists it, or 0
}

// follow takes each new view of the store, and reports whether a new timeline has dropped the router.
func (l *listing) follow(self addr.Locator, revision addr.Revision, listed bool, blind feed.BlindSpot) (missed bool) {
	unseen := blind.Hides(self, uint64(l.since))
	if !listed {
		l.since = 0
	} else if l.since == 0 || unseen {
		l.since = revision
	}
	return unseen && !listed
}

// laneNode serves one more socket. It takes the core's lock while holding its own, never the reverse.
type laneNode struct {
	lane   *Lane
	router *Router
}

func (n laneNode) Receive(now time.Time, from addr.Locator, m wire.Message) {
	if !n.lane.Handle(now, from, m) {
		n.router.loops[0].Do(func(now time.Time) { n.router.core.Receive(now, from, m) })
	}
}

func (n laneNode) Tick(time.Time) { n.lane.Flush() }

func (laneNode) Deadline() time.Time { return time.Time{} }

// A latch is a channel that is closed once. Calls to open may not overlap.
type latch chan struct{}

func (l latch) isOpen() bool {
	select {
	case <-l:
		return true
	default:
		return false
	}
}

func (l latch) open() {
	if !l.isOpen() {
		close(l)
	}
}
