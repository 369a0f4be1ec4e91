package router

import (
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/router/zone"
	"perch.example/perch/internal/wire"
)

func (w *world) expectNames(want bool, routers ...addr.Locator) {
	w.t.Helper()
	for _, l := range routers {
		_, result := w.routers[l].resolve(w.now, new(dns.Msg).SetQuestion("db."+addr.Zone+".", dns.TypeAAAA))
		if (result != zone.Behind) != want {
			w.t.Fatalf("router %d, which is %v, gives %v", l, w.routers[l].Mode(), result)
		}
	}
}

func TestOnlyAQuorumGivesNamesWithoutALeader(t *testing.T) {
	for what, c := range map[string]struct {
		routers int
		side    []addr.Locator // cut off from the rest
		want    bool
	}{
		"a sole router":           {1, []addr.Locator{r0}, true},
		"one of two":              {2, []addr.Locator{r0}, false},
		"one of two, a replica":   {2, []addr.Locator{r0, s2}, true},
		"one of three, a replica": {3, []addr.Locator{r0, s2}, false},
		"two of three":            {3, []addr.Locator{r0, r1}, true},
		"one of three, a store":   {3, []addr.Locator{r0, s1, s2}, true},
	} {
		t.Run(what, func(t *testing.T) {
			w := newWorld(t, 1, routerNames[:c.routers]...)
			w.cut(func(from, to addr.Locator) bool { return slices.Contains(c.side, from) != slices.Contains(c.side, to) })
			w.run(backFor + 2*beatEvery)
			w.expectNames(c.want, r0)
		})
	}
}

func TestNamesOutlastARevisionThatWentDownWithTheStore(t *testing.T) {
	w := newWorld(t, 1, r0, r1)
	w.loseFeed = func(from, _ addr.Locator) bool { return from < r0 }
	w.create(hostA)
	w.run(100 * ms)
	w.stop(replicaNames...)
	w.run(5 * time.Second)
	if w.routers[r0].Mode() != Stranded {
		t.Fatal("the router does not know that it lacks a revision")
	}
	w.expectNames(true, r0, r1)
}

func TestARestartedRouterIsNoWitnessOfNames(t *testing.T) {
	w := newWorld(t, 1, r0, r1, r2)
	disk := w.routers[r1].Snapshot()
	w.stop(r2)
	w.commit(feed.Change{Kind: feed.TaskNamed, ID: 1, Name: "db"})
	w.run(50 * ms)
	w.stop(s0, s1, s2, r0)
	w.start(r1, disk)
	w.stopped[r2] = false
	for range 2000 {
		w.run(ms)
		w.expectNames(false, r1)
	}
	w.expectNames(false, r1, r2)
	w.stopped[r0] = false
	w.run(time.Second)
	w.expectNames(true, r0, r1, r2)
}

func TestABusyRouterKeepsGivingNames(t *testing.T) {
	w := newWorld(t, 1, r0, r1)
	for range 2000 {
		w.move(4, hostC)
		w.run(ms)
		w.expectNames(true, r0, r1)
	}
}

func TestAReplicaThatOnceLedIsNoLeaderByWayOfAHost(t *testing.T) {
	w := newWorld(t, 1, r0, r1, r2)
	w.cut(func(from, to addr.Locator) bool { return (from == r0) != (to == r0) })
	hear := func(replicas ...addr.Locator) {
		for range 20 {
			for _, l := range replicas {
				c := w.routers[r0]
				c.receiveDetour(w.now, hostA, &wire.Detour{Router: r0, Source: l, Reply: true, Store: c.StoreID(), Revision: c.state.Revision()})
			}
			w.run(100 * ms)
		}
	}
	hear(w.leader)
	w.expectNames(false, r0)
	hear(s1, s2)
	w.expectNames(true, r0)
}
