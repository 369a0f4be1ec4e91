package router

import (
	"time"

	"perch.example/perch/addr"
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
