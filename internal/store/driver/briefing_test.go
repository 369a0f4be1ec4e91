package driver

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// newContainerRig returns a rig whose first host has some containers, and the first of their addresses.
func newContainerRig(t *testing.T, containers int) (*rig, addr.ID) {
	r := newRig(t, 2, 1)
	for _, h := range r.hosts {
		op := &state.RegisterHost{Name: h.name, Machine: h.name, Rack: "r" + h.name[1:], Locator: h.locator, Previous: h.incarnation, Kinds: []string{wire.NamespaceKind}}
		h.incarnation = r.do(op).Incarnation
	}
	r.assess = func(addr.ID) (wire.Assessment, bool) { return wire.Assessment{}, true }
	first := r.do(&state.Create{Groups: []state.Group{{Kind: wire.NamespaceKind, Count: uint32(containers), Host: "h0"}}}).Task.ID
	return r, first
}

func (r *rig) hearBusiest(tasks ...addr.ID) {
	r.hearRoomOf(r.hosts[0], wire.Room{Incarnation: r.hosts[0].incarnation, Kind: []byte(wire.NamespaceKind), Busiest: tasks})
}

func TestADrainStartsASourcesBusiestTasksFirst(t *testing.T) {
	const earlier, later = 20, 30 // the busiest task by a Room from before the drain, and by one that the drain asks for
	for name, c := range map[string]struct {
		age     time.Duration // of the earlier Room
		answers bool
		want    addr.ID
	}{
		"by a fresh Room":            {0, false, earlier},
		"by the Room that it asks":   {5 * time.Second, true, later},
		"by a stale one, if it must": {5 * time.Second, false, earlier},
	} {
		r, first := newContainerRig(t, 40)
		r.hearBusiest(first + earlier)
		r.run(c.age)
		d := r.drain(state.StartDrain{})
		if c.answers {
			r.after(100*ms, func() { r.hearBusiest(first + later) })
		}
		d.finish(40)
		place := slices.IndexFunc(d.of(state.MoveStarted), func(e timedEvent) bool { return e.Task.ID == first+c.want })
		if place >= checksPerHost { // Those that are checked together start in any order.
			t.Errorf("%s: %d tasks started before the busiest", name, place)
		}
	}
}

func TestANewLeaderOpensNoMoveBeforeItKnowsWhetherTasksHaveSizes(t *testing.T) {
	for _, measures := range []bool{true, false} {
		r, _ := newContainerRig(t, 40)
		checks := 0
		r.assess = func(addr.ID) (wire.Assessment, bool) {
			checks++
			return wire.Assessment{}, true
		}
		r.hosts[0].down = true
		r.elect()
		d := r.drain(state.StartDrain{})
		r.run(2 * roomTimeout)
		if open := r.m.Counts().Moves; open != 0 {
			t.Errorf("%d moves are open off a source that has not answered", open)
		}
		r.hosts[0].down = false
		if measures {
			r.hearBusiest()
		}
		d.finish(40)
		if measures && checks != 40 {
			t.Errorf("%d of 40 tasks were assessed", checks)
		}
	}
}

func TestANewLeaderAddsNoMoveToASourcesQueue(t *testing.T) {
	r := newRig(t, 2, 1)
	r.create(200, "h0")
	r.hosts[0].turn = 100 * ms
	d := r.drain(state.StartDrain{})
	r.until(time.Minute, func() bool { return d.last.Moved >= 100 })
	before := r.m.Counts().Moves
	r.hosts[0].down = true
	r.elect()
	r.run(200 * ms)
	if open := r.m.Counts().Moves; open > before {
		t.Errorf("the source had %d moves open, and has %d before it has answered the new leader", before, open)
	}
	r.hosts[0].down = false
	d.finish(200)
}
