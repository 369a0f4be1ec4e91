package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// send starts a task with a state of some size, and orders it to another host.
func (r *rig) send(id addr.ID, size int, from, to addr.Locator) {
	m := addr.Mapping{ID: id, Locator: from, Version: addr.Revision(id), Epoch: 1}
	r.order(from, wire.Order{Op: wire.OpStart, Task: m})
	r.hosts[from].guests[id].state = make([]byte, size)
	r.order(to, wire.Order{Op: wire.OpMoveIn, Task: m, Move: m.Version + 100, Peer: from})
	r.order(from, wire.Order{Op: wire.OpMoveOut, Task: m, Move: m.Version + 100, Peer: to})
}

func (r *rig) runsOn(host addr.Locator, id addr.ID) bool {
	g := r.hosts[host].guests[id]
	return g != nil && g.running
}

func TestSourcesTakeTurnsAtATargetsLink(t *testing.T) {
	r := newRig(t)
	r.perChunk = 100 * time.Microsecond
	r.send(100, 8*largeState, hostA, hostB)
	r.send(101, 8*largeState, hostC, hostB)
	for range 2000 {
		if r.run(latency); !r.runsOn(hostA, 100) && !r.runsOn(hostC, 101) && !r.runsOn(hostB, 100) && !r.runsOn(hostB, 101) {
			if r.run(2 * latency); !r.runsOn(hostB, 100) { // its release may be on the way
				t.Fatal("both tasks are frozen")
			}
		}
	}
	if !r.runsOn(hostB, 100) || !r.runsOn(hostB, 101) {
		t.Error("a task has not arrived")
	}
}

// An interceptor stands between a host and its link.
type interceptor func(to addr.Locator, m wire.Message)

func (f interceptor) Send(to addr.Locator, m wire.Message) { f(to, m) }

// Release 0.4 neither sends nor reads the last fields of a Handoff.
func TestAHostThatKnowsNoTurnsIsSourceOrTarget(t *testing.T) {
	r := newRig(t)
	r.perChunk = 100 * time.Microsecond
	for _, h := range r.hosts {
		h.sender = interceptor(func(to addr.Locator, m wire.Message) {
			if step, ok := r.carry(to, m).(*wire.Handoff); ok {
				step.WantsTurn, step.Later, m = false, false, step
			}
			link{h}.Send(to, m)
		})
	}
	ids := drainA(r, 4, 4*largeState)
	r.run(time.Second)
	if _, arrived := countTasks(r, ids); arrived != len(ids) {
		t.Errorf("%d of %d tasks have arrived", arrived, len(ids))
	}
}

// slowTo gives A's chunks for some hosts one link that takes so long for each.
func (r *rig) slowTo(perChunk time.Duration, slow func(addr.Locator) bool) {
	a := r.hosts[hostA]
	var free time.Time
	a.sender = interceptor(func(to addr.Locator, m wire.Message) {
		if !slow(to) || !isStep(m, wire.StepChunk) {
			link{a}.Send(to, m)
			return
		}
		free, m = r.now.Add(max(free.Sub(r.now), 0)+perChunk), r.carry(to, m)
		r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(hostA, to, m) }}, free)
	})
}

func TestASlowTargetDelaysOnlyItsOwnTasks(t *testing.T) {
	r := newRig(t)
	r.slowTo(time.Millisecond, func(to addr.Locator) bool { return to == hostC })
	r.send(100, 32*largeState, hostA, hostC) // each of which takes 2 s
	r.send(101, 32*largeState, hostA, hostC)
	for id := range addr.ID(8) {
		r.send(110+id, 4*largeState, hostA, hostB)
	}
	if r.run(time.Second); !r.runsOn(hostB, 117) || !r.runsOn(hostA, 101) {
		t.Errorf("the sound target has its last task: %v; the slow one's second still runs: %v", r.runsOn(hostB, 117), r.runsOn(hostA, 101))
	}
	if r.run(4 * time.Second); !r.runsOn(hostC, 101) {
		t.Error("the slow target's second task has not arrived")
	}
}

func TestASourceWithASlowLinkBlamesItsTargetOnce(t *testing.T) {
	r := newRig(t)
	r.slowTo(time.Millisecond, func(addr.Locator) bool { return true })
	for id := range addr.ID(6) {
		r.send(100+id, 16*largeState, hostA, hostB+addr.Locator(id%2))
	}
	for range 800 {
		r.run(10 * time.Millisecond)
		frozen := 0
		for id := addr.ID(102); id < 106; id++ {
			if !r.runsOn(hostA, id) && !r.runsOn(hostB, id) && !r.runsOn(hostC, id) {
				frozen++
			}
		}
		if frozen > 1 {
			t.Fatalf("%d of the later tasks share the link", frozen)
		}
	}
}
