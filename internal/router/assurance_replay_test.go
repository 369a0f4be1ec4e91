package router

import (
	"testing"
	"time"

	"perch.example/perch/addr"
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
			c.receiveDetour(w.now, hostA, &wire.Detour{Router: r0, Source: l, Reply: true, Store: c.StoreID(), Revision: revision})
		}
		w.run(2 * beatEvery)
		w.expectNames(false, r0)
	}
}
