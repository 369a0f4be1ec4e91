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

// namedWorld has a task named db.
func namedWorld(t *testing.T, routers ...addr.Locator) *world {
	w := newWorld(t, 1, routers...)
	w.commit(feed.Change{Kind: feed.TaskNamed, ID: 1, Name: "db"})
	w.run(50 * ms)
	return w
}

func (w *world) isolate(routers ...addr.Locator) {
	w.cut(func(from, to addr.Locator) bool {
		return slices.Contains(routers, from) != slices.Contains(routers, to)
	})
	w.run(backFor + 2*beatEvery)
}

func (w *world) expectNames(want bool, routers ...addr.Locator) {
	w.t.Helper()
	for _, l := range routers {
		_, _, result := w.routers[l].resolve(w.now, zone.Asker{}, new(dns.Msg).SetQuestion("db."+addr.Zone+".", dns.TypeAAAA))
		if (result != zone.Behind && result != zone.Changing) != want {
			w.t.Fatalf("router %d, which is %v, gives %v", l, w.routers[l].Mode(), result)
		}
	}
}

func TestARouterThatIsCutOffGivesTheNamesThatCannotHaveMoved(t *testing.T) {
	for what, c := range map[string]struct {
		changes []feed.Change
		want    bool
	}{
		"no notice":               {nil, true},
		"another task's notice":   {[]feed.Change{{Kind: feed.NoticeGiven, ID: 2}}, true},
		"another router's notice": {[]feed.Change{{Kind: feed.NoticeGiven, Locator: r1}}, true},
		"a withdrawn notice":      {[]feed.Change{{Kind: feed.NoticeGiven, ID: 1}, {Kind: feed.NoticeWithdrawn, ID: 1}}, true},
		"the task's notice":       {[]feed.Change{{Kind: feed.NoticeGiven, ID: 1}}, false},
		"its own notice":          {[]feed.Change{{Kind: feed.NoticeGiven, Locator: r0}}, false},
		"its removal":             {[]feed.Change{{Kind: feed.RouterRemoved, Locator: r0}}, false},
		"no holder":               {[]feed.Change{{Kind: feed.TaskNamed, ID: 1}}, false},
	} {
		t.Run(what, func(t *testing.T) {
			w := namedWorld(t, r0, r1, r2)
			for _, change := range c.changes {
				w.commit(change)
			}
			w.run(50 * ms)
			w.expectNames(c.want || what == "no holder", r0)
			w.isolate(r0)
			w.expectNames(c.want, r0)
		})
	}
}

func TestAWitnessThatKnowsNoNoticesVouchesForNobody(t *testing.T) {
	for _, notices := range []bool{false, true} {
		w := namedWorld(t, r0, r1)
		w.isolate(r0)
		c := w.start(r0, w.routers[r0].Snapshot())
		for range 20 {
			c.Receive(w.now, r1, &wire.RouterStatus{Applied: c.Revision(), Store: c.StoreID(), Witness: true, Notices: notices, Echo: c.process})
			w.run(beatEvery)
		}
		w.expectNames(notices, r0)
	}
}

func TestNamesOutlastARevisionThatWentDownWithTheStore(t *testing.T) {
	w := namedWorld(t, r0, r1)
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

func TestNamesOutlastRestartsInTurnWithoutTheStore(t *testing.T) {
	w := namedWorld(t, r0, r1)
	w.stop(replicaNames...)
	for _, disk := range []*feed.State{w.routers[r0].Snapshot(), nil} {
		l := r0
		if disk == nil {
			l = r1
		}
		w.stop(l)
		w.run(time.Second)
		w.start(l, disk)
		w.run(time.Second)
		w.expectNames(true, r0, r1)
	}
}

// They cannot tell whether they were removed while they were stopped.
func TestRestartedRoutersGiveNoNamesFromTheirDisks(t *testing.T) {
	w := namedWorld(t, r0, r1, r2)
	w.isolate(r0, r1)
	w.stop(r0, r1)
	w.run(time.Second)
	w.start(r0, w.routers[r0].Snapshot())
	w.start(r1, w.routers[r1].Snapshot())
	for range 2000 {
		w.run(ms)
		w.expectNames(false, r0, r1)
	}
	w.stop(replicaNames...)
	w.cut(never)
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
				c.receiveDetour(w.now, hostA, &wire.Detour{Router: r0, Source: l, Reply: true, Store: c.StoreID(), Revision: c.state.Revision(), Echo: c.process})
			}
			w.run(100 * ms)
		}
	}
	hear(w.leader)
	w.expectNames(false, r0)
	hear(s1, s2)
	w.expectNames(true, r0)
}

func TestOutsidersGetNamesOnlyFromARouterThatARestoreWouldFind(t *testing.T) {
	w := namedWorld(t, r0, r1)
	c := w.routers[r0]
	expect := func(want zone.Result) {
		t.Helper()
		if _, _, got := c.resolve(w.now, zone.Asker{Outside: true}, new(dns.Msg).SetQuestion("db."+addr.Zone+".", dns.TypeAAAA)); got != want {
			t.Fatalf("the result is %v, want %v", got, want)
		}
	}
	expect(zone.Answered)
	w.isolate(r0, r1)
	expect(zone.Behind)
	c.Receive(w.now, hostA, &wire.Ping{Reply: true})
	w.run(beatEvery)
	expect(zone.Behind)
	c.Receive(w.now, hostA, &wire.Ping{Reply: true, Process: c.process})
	w.run(beatEvery)
	expect(zone.Answered)
	w.run(sponsorFor)
	expect(zone.Behind)
}
