package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestAHintThatOvertakesTheOrderDoesNotChangeWhyATaskStops(t *testing.T) {
	nowhere := addr.Mapping{ID: mover.ID, Version: 30, Epoch: 2}
	hint := func(r *rig, m addr.Mapping) {
		r.inject(router1, hostA, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: m, AsOf: m.Version}}})
	}
	for name, c := range map[string]struct {
		next func(*rig)
		want StopReason
	}{
		"the order comes": {func(r *rig) { r.order(hostA, wire.Order{Op: wire.OpStop, Task: nowhere}) }, StopDeleted},
		"none comes":      {func(r *rig) { r.run(2 * time.Second) }, StopFenced},
		"it is restarted": {func(r *rig) { hint(r, addr.Mapping{ID: mover.ID, Locator: hostB, Version: 31, Epoch: 2}) }, StopFenced},
	} {
		r := newRig(t)
		hint(r, nowhere)
		r.run(100 * time.Millisecond)
		if c.next(r); r.hosts[hostA].guests[mover.ID].stopped != c.want {
			t.Errorf("%s: the task was stopped as %v, want %v", name, r.hosts[hostA].guests[mover.ID].stopped, c.want)
		}
	}
}
