package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestGettingRoundACutIsNoSignOfCongestion(t *testing.T) {
	for name, c := range map[string]struct {
		quiet time.Duration // since a packet came straight
		back  bool          // the way back is cut too
	}{
		"the echo says that a router was needed": {quiet: time.Second},
		"the echo itself needs a router":         {quiet: 50 * time.Millisecond, back: true},
	} {
		r := newRig(t)
		r.say("x")
		r.run(100 * time.Millisecond)
		r.say("x")
		r.run(c.quiet)
		r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == hostA || c.back && to == hostC })
		r.say("b")
		for range 30 {
			r.run(10 * time.Millisecond)
			r.route()
		}
		sender := r.hosts[hostC]
		if sender.Stats().Retries == 0 || sender.Stats().Kept != 0 {
			t.Fatalf("%s: no retry was echoed, so the test shows nothing", name)
		}
		before := sender.Stats().Retries
		r.say("c")
		if r.run(100 * time.Millisecond); sender.Stats().Retries == before {
			t.Errorf("%s: the host has backed off", name)
		}
	}
}

// The echo takes so long that the packet has been sent through the other router by then, which is dead.
func TestAHostStaysWithTheRouterThatAnswered(t *testing.T) {
	for _, kind := range []wire.HintKind{wire.Redirect, wire.Lead} {
		r := newRig(t)
		r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == hostA })
		r.say("a")
		r.run(20 * time.Millisecond)
		first := sentOutside[*wire.Data](r)[0]
		r.inject(first.to, hostC, &wire.Hints{Kind: kind, Number: first.m.(*wire.Data).Number, Hints: []wire.Hint{{Mapping: mover, AsOf: 11}}})
		for i := 0; i < 1000 && len(sentOutside[*wire.Data](r)) < 2; i++ {
			r.run(time.Millisecond)
		}
		if sentOutside[*wire.Data](r)[1].to == first.to {
			t.Fatal("no other router was tried, so the test shows nothing")
		}
		r.outside = []envelope{first}
		r.route()
		r.run(10 * time.Millisecond)
		r.outside = nil
		r.say("b")
		if sent := sentOutside[*wire.Data](r); len(sent) != 1 || sent[0].to != first.to {
			t.Errorf("router %d answered with a hint of kind %d, and the next packet went %+v", first.to, kind, sent)
		}
	}
}

// Behind a queue, retries come through routers long after the packets that came straight.
func TestARoutersCopyOfAPacketThatCameStraightDoesNotCondemnTheDirectWay(t *testing.T) {
	r, condemned := newRig(t), false
	r.say("x")
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
		condemned = condemned || m.Flags&wire.FlagRelayed != 0
		return true
	})
	for range 50 {
		r.run(10 * time.Millisecond)
		r.inject(router1, hostA, &wire.Data{Flags: wire.FlagRouted | wire.FlagRetry | wire.FlagAsk, Origin: hostC, Src: peer, Dst: mover.ID, Number: 1})
	}
	if condemned {
		t.Error("the sender was told that its packets come only through routers")
	}
}
