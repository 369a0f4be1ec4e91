package router

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

func TestARouterVouchesOnlyForAHostThatItLists(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*world)
		vouches   bool
	}{
		"the store is down":        {func(w *world) { w.stop(replicaNames...); w.run(5 * time.Second) }, true},
		"the host is off":          {func(w *world) { w.commit(feed.Change{Kind: feed.HostOff, Locator: hostB}); w.run(100 * ms) }, false},
		"it has only its old disk": {func(w *world) { w.start(r0, w.truth.Clone()) }, false},
	} {
		w := newWorld(t, 1, r0)
		incarnation := w.commit(feed.Change{Kind: feed.HostRegistered, Locator: hostB})
		w.run(100 * ms)
		c.meanwhile(w)
		w.routers[r0].Receive(w.now, hostB, &wire.Hello{Incarnation: uint64(incarnation), Nonce: 7})
		vouched := slices.ContainsFunc(w.flying, func(d sent) bool {
			reply, is := d.m.(*wire.Hello)
			return is && d.to == hostB && reply.Nonce == 7
		})
		if vouched != c.vouches {
			t.Errorf("%s: vouched is %v", name, vouched)
		}
	}
}
