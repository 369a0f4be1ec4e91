package agent

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/wire"
)

func TestEveryPacketFollowsAMoveInOrder(t *testing.T) {
	r, said := newRig(t), ""
	r.begin()
	for _, c := range "abcdefghijklmnop" {
		r.say(string(c))
		said += string(c)
		r.run(latency)
	}
	r.run(time.Millisecond)
	r.expectMover(hostB, said)
	if a, b := r.word(hostA), r.word(hostB); a != wire.Released || b != wire.Running {
		t.Errorf("the hosts say %v and %v", a, b)
	}
	if m, _ := r.hosts[hostC].Lookup(mover.ID); m != mover {
		t.Errorf("before the commit the peer has %+v", m)
	}
	r.commit()
	r.say("z")
	r.run(time.Millisecond)
	r.expectMover(hostB, said+"z")
	if m, _ := r.hosts[hostC].Lookup(mover.ID); m != moved() {
		t.Errorf("after the stale notice the peer has %+v", m)
	}
}

func TestStatesOfEverySizeSurviveLoss(t *testing.T) {
	for seed, size := range []int{0, 1, wire.MaxChunk, wire.MaxChunk + 1, 64 * wire.MaxChunk, 300_000} {
		r, random := newRig(t), rand.New(rand.NewPCG(uint64(seed), 0))
		state := make([]byte, size)
		for i := range state {
			state[i] = byte(random.Uint32())
		}
		r.hosts[hostA].guests[mover.ID].state = state
		r.lose = func(_, to addr.Locator, _ wire.Message) bool { return to != store && random.IntN(10) == 0 }
		r.begin()
		r.run(time.Second)
		r.expectMover(hostB, string(state))
		if s := r.hosts[hostB].Stats(); s.IncomingBytes != 0 {
			t.Errorf("%d bytes still count as incoming", s.IncomingBytes)
		}
	}
}

func TestASourceThawsByItselfAndThenNeverReleases(t *testing.T) {
	r := newRig(t)
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, wire.StepRestored) }
	r.begin()
	r.run(time.Millisecond)
	r.say("held")
	r.run(600 * time.Millisecond)
	r.inject(hostB, hostA, &wire.Handoff{Move: moveID, Step: wire.StepRestored})
	r.run(time.Millisecond)
	r.expectMover(hostA, "held")
	if word := r.word(hostA); word != wire.Kept {
		t.Errorf("the source says %v", word)
	}
}

func TestTrapReleaseAndRefusalAreRecorded(t *testing.T) {
	r := newRig(t)
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, wire.StepRelease) }
	r.begin()
	r.run(time.Minute)
	for _, h := range []addr.Locator{hostA, hostB} {
		r.order(h, wire.Order{Op: wire.OpPeerGone, Move: moveID})
	}
	r.inject(hostA, hostB, &wire.Handoff{Move: moveID, Step: wire.StepRelease})
	r.run(time.Second)
	r.expectMover(0, "")
	if a, b := r.word(hostA), r.word(hostB); a != wire.Released || b != wire.Discarded {
		t.Errorf("the hosts say %v and %v", a, b)
	}
}

func TestASourceIsNeededUntilItsReleaseIsConfirmed(t *testing.T) {
	r := newRig(t)
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, wire.StepRelease) }
	r.begin()
	if r.run(time.Minute); !slices.Equal(r.hosts[hostA].releasing, []bool{true}) {
		t.Errorf("with its release lost, it has said %v", r.hosts[hostA].releasing)
	}
	r.lose = func(_, _ addr.Locator, _ wire.Message) bool { return false }
	if r.run(time.Second); !slices.Equal(r.hosts[hostA].releasing, []bool{true, false}) {
		t.Errorf("in the end, it has said %v", r.hosts[hostA].releasing)
	}
}

func TestReplayedOrdersDoNotReopenAMove(t *testing.T) {
	r := newRig(t)
	r.begin()
	r.run(time.Millisecond)
	r.commit()
	r.hosts[hostA].orders, r.hosts[hostB].orders = 1, 0
	r.begin()
	r.run(time.Second)
	r.expectMover(hostB, "")
	if a, b := r.hosts[hostA].Stats(), r.hosts[hostB].Stats(); a.OpenMoves+b.OpenMoves+a.Tasks != 0 {
		t.Errorf("the hosts are left with %+v and %+v", a, b)
	}
}

func TestHeldPacketsAreBounded(t *testing.T) {
	r := newRig(t)
	r.order(hostB, wire.Order{Op: wire.OpMoveIn, Task: mover, Move: moveID, Peer: hostA})
	packet := &wire.Data{Origin: hostC, Src: peer, Dst: mover.ID, Payload: []byte(strings.Repeat("x", 1000))}
	for range 20_000 {
		r.inject(hostA, hostB, packet)
	}
	r.order(hostB, wire.Order{Op: wire.OpAbort, Task: mover, Move: moveID})
	if s := r.hosts[hostB].Stats(); s.HeldBytesPeak > path.MaxHeldPerTask || s.Drops[path.DropHoldFull] == 0 || s.HeldBytes != 0 {
		t.Errorf("stats are %+v", s)
	}
}

func TestAnOldCopyIsFencedByThePeerItSpeaksTo(t *testing.T) {
	r := newRig(t)
	restarted := addr.Mapping{ID: mover.ID, Locator: hostB, Version: 30, Epoch: 2}
	r.inject(router1, hostC, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: restarted, AsOf: 30}}})
	r.inject(router1, hostA, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: peer, AsOf: 11}}})
	old := r.hosts[hostA].guests[mover.ID]
	old.port.Send(r.now, peer.ID, []byte("ghost"))
	r.run(time.Millisecond)
	if heard := r.hosts[hostC].guests[peer.ID].state; old.stopped != StopFenced || len(heard) > 0 {
		t.Errorf("the old copy is %v, and the peer heard %q", old.stopped, heard)
	}
}

func TestALongBacklogIsDeliveredInTurnsAndInOrder(t *testing.T) {
	r, said := newRig(t), ""
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, wire.StepRelease) }
	r.begin()
	r.run(time.Millisecond)
	for i := range 10 * path.HeldPerTick {
		said += string(rune('a' + i%26))
		r.say(said[i:])
	}
	r.run(time.Millisecond)
	r.inject(hostA, hostB, &wire.Handoff{Move: moveID, Step: wire.StepRelease})
	r.expectMover(hostB, said[:path.HeldPerTick])
	r.inject(hostC, hostB, r.packet(peer, mover.ID, "!"))
	r.run(time.Millisecond)
	r.expectMover(hostB, said+"!")
}

func TestABacklogShrinksHoweverManyPacketsEachReadBrings(t *testing.T) {
	const backlog, perRead = 20 * path.HeldPerTick, 4 * path.HeldPerTick
	r := newRig(t)
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, wire.StepRelease) }
	r.begin()
	r.run(time.Millisecond)
	for range backlog {
		r.say("a")
	}
	r.run(time.Millisecond)
	r.inject(hostA, hostB, &wire.Handoff{Move: moveID, Step: wire.StepRelease})
	for range backlog / path.HeldPerTick {
		for range perRead {
			r.hosts[hostB].Receive(r.now, hostC, r.packet(peer, mover.ID, "b"))
		}
		r.hosts[hostB].Tick(r.now)
	}
	r.expectMover(hostB, strings.Repeat("a", backlog)+strings.Repeat("b", backlog/path.HeldPerTick*perRead))
}

func TestANewPacketWaitsOnlyForThoseHeldFromItsSender(t *testing.T) {
	r := newRig(t)
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, wire.StepRelease) }
	r.begin()
	r.run(time.Millisecond)
	from := func(sender addr.ID, text string) {
		src := peer
		src.ID += sender
		for _, c := range text {
			r.hosts[hostB].Receive(r.now, hostC, r.packet(src, mover.ID, string(c)))
		}
	}
	from(102, "mn")
	from(103, "xy")
	from(101, "ab")
	r.hosts[hostB].Receive(r.now, hostA, &wire.Handoff{Move: moveID, Step: wire.StepRelease})
	from(104, "!")
	from(102, "o")
	r.expectMover(hostB, "!mno")
	r.run(time.Millisecond)
	r.hosts[hostB].Tick(r.now)
	r.expectMover(hostB, "!mnoabxy")
}

// The router was cut off from the store between a move's begin and its commit, so the next move stays open.
func TestARoutersTwinFollowsATaskIntoItsNextMove(t *testing.T) {
	r := newRig(t)
	r.begin()
	r.run(time.Millisecond)
	r.commit()
	delete(r.hosts, hostA)
	r.order(hostB, wire.Order{Op: wire.OpMoveOut, Task: moved(), Move: commitVersion + 1, Peer: hostC})
	r.order(hostC, wire.Order{Op: wire.OpMoveIn, Task: moved(), Move: commitVersion + 1, Peer: hostB})
	r.run(time.Millisecond)
	r.inject(router1, hostB, &wire.Data{
		Flags: wire.FlagRouted | wire.FlagTwin, Origin: hostC, Src: peer, Dst: mover.ID, Stamp: mover.Version, Epoch: 1, Number: 1, Payload: []byte("hello"),
	})
	r.run(time.Millisecond)
	r.expectMover(hostC, "hello")
}
