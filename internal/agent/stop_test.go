package agent

import (
	"slices"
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
		"none comes":      {func(r *rig) { r.run(2 * time.Second) }, StopUnmapped},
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

func TestTasksThatEndWithTheAgentAreReportedFirst(t *testing.T) {
	r := newRig(t)
	h, lasting := r.hosts[hostA], addr.Mapping{ID: 3, Locator: hostA, Version: 12, Epoch: 1}
	r.order(hostA, wire.Order{Op: wire.OpStart, Task: lasting, Kind: []byte("lasting")})
	end := func() bool { return h.EndAllBut(r.now, func(kind string) bool { return kind == "lasting" }) }
	if end() || !slices.Equal(r.failed(hostA), []addr.Mapping{mover}) || h.guests[mover.ID].stopped != StopShutdown || !h.guests[lasting.ID].running {
		t.Fatalf("it reports %v, and has stopped the task as %v", r.failed(hostA), h.guests[mover.ID].stopped)
	}
	if r.order(hostA, wire.Order{Op: wire.OpStop, Task: addr.Mapping{ID: mover.ID, Version: 30, Epoch: 2}}); !end() {
		t.Error("it still waits, after the store's order")
	}
}

func TestADeletedTaskIsToldSoWithoutALeader(t *testing.T) {
	nowhere := addr.Mapping{ID: mover.ID, Version: 30, Epoch: 2}
	for _, want := range []StopReason{StopDeleted, StopFenced} {
		for _, current := range []addr.Locator{router1, router2, store} { // the others lag
			r := newRig(t)
			r.inject(router1, hostA, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: nowhere, AsOf: nowhere.Version}}})
			for range 100 {
				r.outside = nil
				r.run(10 * time.Millisecond)
				for _, e := range sentOutside[*wire.Query](r) {
					answer := &wire.Account{Known: mover}
					if e.to == current && e.m.(*wire.Query).Task == mover.ID {
						answer = &wire.Account{Known: nowhere, Deleted: want == StopDeleted}
					}
					r.inject(e.to, hostA, answer)
				}
			}
			if why := r.hosts[hostA].guests[mover.ID].stopped; why != want {
				t.Errorf("with node %d answering, it was stopped as %v, want %v", current, why, want)
			}
		}
	}
}

func TestASenderIsToldOfALossOrDeletionOnlyByARouterThatSaysSo(t *testing.T) {
	for _, kind := range []wire.HintKind{wire.Redirect, wire.Lost, wire.Deleted} {
		r := newRig(t)
		g := r.hosts[hostC].guests[peer.ID]
		g.port.Send(r.now, 7, nil)
		answer := lost(7, sentOutside[*wire.Data](r)[0].m.(*wire.Data).Number)
		answer.Kind = kind
		for range 100 {
			r.inject(router1, hostC, answer)
			r.run(time.Millisecond)
		}
		if g.refused != (kind != wire.Redirect) || g.peerDeleted != (kind == wire.Deleted) {
			t.Errorf("after hints of kind %d, refused: %v, and deleted: %v", kind, g.refused, g.peerDeleted)
		}
	}
}

func (g *rigGuest) PeerDeleted(time.Time, addr.ID) { g.peerDeleted = true }

func TestAHostThatIsStoppingTakesOnlyTasksThatOutliveIt(t *testing.T) {
	for _, lasting := range []bool{false, true} {
		// The stop begins before the order, or while the source has yet to hear one of these.
		for _, unheard := range []wire.Step{0, wire.StepReady, wire.StepRestored} {
			r, stopping := newRig(t), false
			r.lose = func(_, _ addr.Locator, m wire.Message) bool { return !stopping && isStep(m, unheard) }
			r.say("a")
			if r.run(10 * time.Millisecond); unheard != 0 {
				r.begin()
				r.run(50 * time.Millisecond)
			}
			r.hosts[hostB].Leave(r.now, func(string) bool { return lasting })
			if stopping = true; unheard == 0 {
				r.begin()
			}
			if r.run(time.Second); lasting {
				r.expectMover(hostB, "a")
			} else {
				r.expectMover(hostA, "a")
			}
		}
	}
}

// That is how the store tells a host that runs from one that has stopped.
func TestReportsRepeatTheStoresChallenge(t *testing.T) {
	r := newRig(t)
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, Challenge: 7})
	if got := r.outside[len(r.outside)-1].m.(*wire.Report).Challenge; got != 7 {
		t.Errorf("the report has the challenge %d", got)
	}
}

func TestATaskThatARestoredStoreHasFoundOutlivesItsForgottenDeletion(t *testing.T) {
	hint := func(r *rig) {
		nowhere := addr.Mapping{ID: mover.ID, Version: 30, Epoch: 2}
		r.inject(router1, hostA, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: nowhere, AsOf: 30}}})
	}
	find := func(r *rig) {
		r.order(hostA, wire.Order{Op: wire.OpFound, Task: addr.Mapping{ID: mover.ID, Locator: hostA, Version: 1000, Epoch: 1}})
	}
	for _, steps := range [][]func(*rig){{hint, find}, {find, hint}} {
		r := newRig(t)
		for _, step := range steps {
			step(r)
			r.run(100 * time.Millisecond)
		}
		r.run(3 * time.Second)
		r.expectMover(hostA, "")
	}
}
