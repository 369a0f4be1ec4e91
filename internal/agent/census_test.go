package agent

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

const (
	base    = 1 << 40
	rebased = base + 7
)

func (r *rig) holdings(host addr.Locator, base uint64) *wire.Holdings {
	ask := func(incarnation uint64) *wire.Holdings {
		r.inject(store, host, &wire.Census{Base: base, Incarnation: incarnation})
		all := sentOutside[*wire.Holdings](r)
		return all[len(all)-1].m.(*wire.Holdings)
	}
	return ask(ask(0).Incarnation)
}

func (r *rig) countAt(host addr.Locator) *census.Host {
	h, _, err := census.Parse(r.holdings(host, base).Chunk)
	if err != nil {
		r.t.Fatal(err)
	}
	r.hosts[host].orders = base
	return h
}

// The hosts of a move are counted at any two instants of it, and then told in either order.
func TestACensusAtAnyStepOfAMoveLeavesOneCopy(t *testing.T) {
	outcomes := map[addr.Locator]int{}
	for seed := range uint64(400) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		r.say("state")
		r.run(time.Millisecond)
		r.lose = func(_, _ addr.Locator, m wire.Message) bool {
			return m.Type() == wire.TypeHandoff && random.IntN(4) == 0
		}
		r.begin()
		pause := func() { r.run(time.Duration(random.IntN(1<<random.IntN(8))) * latency) }
		order := func() []addr.Locator { return [][]addr.Locator{{hostA, hostB}, {hostB, hostA}}[random.IntN(2)] }
		hosts := map[addr.Locator]*census.Host{}
		for _, at := range order() {
			pause()
			hosts[at] = r.countAt(at)
		}
		var owner addr.Locator
		for c := range census.Owners(hosts) {
			if c.ID == mover.ID {
				owner = c.At
			}
		}
		outcomes[owner]++
		for _, at := range order() {
			if pause(); at != owner {
				r.order(at, wire.Order{Op: wire.OpDrop, Task: addr.Mapping{ID: mover.ID, Locator: owner, Version: rebased, Epoch: 1}})
			}
			r.order(at, wire.Order{Op: wire.OpRebase, Task: addr.Mapping{Version: rebased}})
		}
		r.say("!")
		r.run(10 * time.Millisecond)
		r.expectMover(owner, "state!")
		for _, at := range order() {
			h := r.hosts[at]
			if m, _ := h.Lookup(mover.ID); h.Stats().OpenMoves+len(r.failed(at)) > 0 || m.Version != rebased || m.Locator != owner {
				t.Fatalf("seed %d: host %v is left with %+v, moves %v and failures %v", seed, at, m, h.Stats().OpenMoves, r.failed(at))
			}
		}
	}
	if outcomes[hostA] < 20 || outcomes[hostB] < 20 || outcomes[0] > 0 {
		t.Errorf("the owners were %v", outcomes)
	}
}

func TestNoOrderOfTheLostHistoryIsObeyedAfterACensus(t *testing.T) {
	r := newRig(t)
	r.countAt(hostA)
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, First: 2, Orders: []wire.Order{{Op: wire.OpStop, Task: addr.Mapping{ID: mover.ID, Version: 50, Epoch: 2}}}})
	r.order(hostA, wire.Order{Op: wire.OpRebase, Task: addr.Mapping{Version: rebased}})
	r.expectMover(hostA, "")

	// Nor does a replay of the census renumber the orders, or one that would leave them too close.
	for _, again := range []uint64{base, base + 2} {
		if h := r.holdings(hostA, again); h.Total != 0 || h.Base <= again || r.applied(hostA) != base+1 {
			t.Errorf("a census at %d is answered with %+v", again, h)
		}
	}
}

func TestATaskThatFailsDuringACensusIsReportedAfterIt(t *testing.T) {
	r := newRig(t)
	r.countAt(hostA)
	r.hosts[hostA].guests[mover.ID].port.Fail(r.now, errors.New("broken"))
	r.run(time.Millisecond)
	r.order(hostA, wire.Order{Op: wire.OpRebase, Task: addr.Mapping{Version: rebased}})
	r.run(time.Millisecond)
	reports := sentOutside[*wire.Report](r)
	if failed := reports[len(reports)-1].m.(*wire.Report).Failed; len(failed) != 1 || failed[0].ID != mover.ID || failed[0].Version != rebased {
		t.Errorf("the host reports %v", failed)
	}
}

func TestAHostFollowsTheReplicasInBulletins(t *testing.T) {
	r := newRig(t)
	r.inject(router1, hostA, &wire.Bulletin{After: 5, Through: 5, Routers: []addr.Locator{router1}, Replicas: []addr.Locator{77}})
	r.hosts[hostA].guests[mover.ID].port.Fail(r.now, errors.New("broken"))
	r.run(time.Millisecond)
	if reports := sentOutside[*wire.Report](r); reports[len(reports)-1].to != 77 {
		t.Errorf("the failure was last reported to %v", reports[len(reports)-1].to)
	}
}

func TestATaskThatEndsWithItsAgentDuringACensusIsReportedAfterIt(t *testing.T) {
	r := newRig(t)
	h, j := r.hosts[hostA], r.journal(hostA)
	r.countAt(hostA)
	delete(h.guests, mover.ID)
	r.restart(hostA, j)
	r.order(hostA, wire.Order{Op: wire.OpRebase, Task: addr.Mapping{Version: rebased}})
	if failed := r.failed(hostA); len(failed) != 1 || failed[0].Version != rebased {
		t.Errorf("the host reports %v", failed)
	}
}

func TestAHostThatWasCountedObeysNoEarlierStoreEvenAfterARestart(t *testing.T) {
	r := newRig(t)
	j := r.journal(hostA)
	r.countAt(hostA)
	r.restart(hostA, j)
	r.inject(store, hostA, wire.Fence(5, base-1))
	if said := sentOutside[*wire.Superseded](r); r.hosts[hostA].Stopped() || len(said) != 1 || said[0].m.(*wire.Superseded).Token != base {
		t.Fatalf("the host said %v, and has stopped: %v", said, r.hosts[hostA].Stopped())
	}
	if r.inject(store, hostA, wire.Fence(5, base)); !r.hosts[hostA].Stopped() {
		t.Error("the store that counted the host cannot fence it")
	}
}

func TestATargetsFinalAccountStaysTrue(t *testing.T) {
	for _, releasedFirst := range []bool{true, false} {
		r, held := newRig(t), true
		j := r.journal(hostB)
		r.lose = func(_, _ addr.Locator, m wire.Message) bool {
			h, ok := m.(*wire.Handoff)
			return ok && held && h.Step == wire.StepRelease
		}
		r.begin()
		r.run(10 * time.Millisecond)
		r.countAt(hostB)
		held = !releasedFirst
		r.run(time.Second)
		r.inject(store, hostB, &wire.Census{Base: base, Incarnation: 5, Final: true})
		pages := sentOutside[*wire.Holdings](r)
		h, _, err := census.Parse(pages[len(pages)-1].m.(*wire.Holdings).Chunk)
		if err != nil || len(h.Copies) != 1 {
			t.Fatalf("the account is %+v, %v", h, err)
		}
		r.restart(hostB, j)
		held = false
		r.run(time.Second)
		if said, runs := h.Copies[0].Stage == census.Running, r.word(hostB) == wire.Running; said != releasedFirst || runs != said {
			t.Errorf("the target said that the task runs: %v, and it does: %v", said, runs)
		}
	}
}

func TestASourceRemembersItsReleaseAfterACensusAndARestart(t *testing.T) {
	r := newRig(t)
	j := r.journal(hostA)
	r.lose = func(_, _ addr.Locator, m wire.Message) bool {
		h, ok := m.(*wire.Handoff)
		return ok && h.Step == wire.StepRelease
	}
	r.begin()
	r.run(10 * time.Millisecond)
	copies := r.countAt(hostA).Copies
	if len(copies) != 1 || copies[0].Stage != census.Released {
		t.Fatalf("the source has %+v", copies)
	}
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, Token: base})
	r.order(hostA, wire.Order{Op: wire.OpDrop, Task: addr.Mapping{ID: mover.ID, Locator: hostB, Version: rebased, Epoch: 1}})
	r.order(hostA, wire.Order{Op: wire.OpRebase, Task: addr.Mapping{Version: rebased}})
	r.restart(hostA, j)
	h, _, err := census.Parse(r.holdings(hostA, 2*base).Chunk)
	if err != nil || len(h.Copies) > 0 || len(h.Releases) != 1 || h.Releases[0] != copies[0].Move {
		t.Errorf("its next account is %+v, %v", h, err)
	}
}
