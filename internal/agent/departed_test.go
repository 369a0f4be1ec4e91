package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/cache"
	"perch.example/perch/internal/wire"
)

// The rig's routers forward nothing, like those that are cut off from the store and so know no better place.
func TestAnOldHostWithAFullCacheStillForwards(t *testing.T) {
	other := &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{
		{Mapping: addr.Mapping{ID: 8, Locator: hostC, Version: 30, Epoch: 1}, AsOf: 31},
		{Mapping: addr.Mapping{ID: 9, Locator: hostC, Version: 31, Epoch: 1}, AsOf: 31},
	}}
	for name, steps := range map[string]func(*rig){
		"the new place is evicted":         func(r *rig) { r.commit(); r.inject(router1, hostA, other) },
		"the new place is below the floor": func(r *rig) { r.inject(router1, hostA, other); r.commit() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hosts[hostA].cache = cache.New(1, 5)
			r.begin()
			r.run(time.Millisecond)
			steps(r)
			if m, ok := r.hosts[hostA].Lookup(mover.ID); ok {
				t.Fatalf("the old host still caches %+v", m)
			}
			r.say("hello")
			r.run(time.Millisecond)
			r.expectMover(hostB, "hello")
		})
	}
}

func TestDepartedIsBoundedAndNeverGoesBack(t *testing.T) {
	var d departed
	for id := range addr.ID(2 * maxDeparted) {
		d.add(addr.Mapping{ID: id, Version: 5})
		d.learn(addr.Mapping{ID: id, Version: 7})
		d.add(addr.Mapping{ID: id, Version: 6})
	}
	if last := d.places[2*maxDeparted-1]; len(d.places) != maxDeparted || len(d.order) != maxDeparted || last.Version != 7 {
		t.Errorf("%d places, %d in order, and the last is %+v", len(d.places), len(d.order), last)
	}
}
