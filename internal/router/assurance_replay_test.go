package router

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

func TestAReplayDoesNotVouchForATableThatIsKnownToBeBehind(t *testing.T) {
	w := namedWorld(t, r0, r1, r2)
	w.isolate(r0)
	w.stop(r0)
	w.start(r0, w.routers[r0].Snapshot())
	w.run(time.Second)
	c := w.routers[r0]
	for _, revision := range []addr.Revision{c.Revision() + 5, c.Revision()} {
		for _, l := range replicaNames {
			c.receiveDetour(w.now, hostA, &wire.Detour{Router: r0, Source: l, Reply: true, Store: c.StoreID(), Revision: revision, Echo: c.process})
		}
		w.run(2 * beatEvery)
		w.expectNames(false, r0)
	}
}

func TestARestartedRouterThatHearsOnlyReplaysGivesNoNames(t *testing.T) {
	w := namedWorld(t, r0, r1, r2)
	var recorded []sent
	for range 500 {
		w.run(ms)
		recorded = append(recorded, w.arrived...)
	}
	w.stop(r0)
	w.isolate(r0)
	w.commit(feed.Change{Kind: feed.RouterRemoved, Locator: r0})
	w.commit(feed.Change{Kind: feed.TaskNamed, ID: 2, Name: "db"})
	c := w.start(r0, w.routers[r0].Snapshot())
	for _, d := range recorded {
		if d.to == r0 {
			c.Receive(w.now, d.from, d.m)
			w.run(5 * ms)
			w.expectNames(false, r0)
		}
	}
}

// It may have been deposed while it was paused.
func TestALeaderAloneDoesNotVouchForARestartedRouter(t *testing.T) {
	w := namedWorld(t, r0, r1)
	w.cut(between(r0, r1, s1, s2))
	w.start(r0, w.routers[r0].Snapshot())
	w.run(time.Second)
	w.expectNames(false, r0)
}
