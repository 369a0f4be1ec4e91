package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

var begun = wire.News{Kind: wire.Begun, Mapping: addr.Mapping{ID: mover.ID, Locator: hostB, Version: moveID}}

func (r *rig) publish(to addr.Locator, after addr.Revision, n wire.News) {
	r.inject(router1, to, &wire.Bulletin{After: after, Through: n.Version, News: []wire.News{n}})
}

func TestAnAnnouncedMoveDoesNotNeedTheOldHost(t *testing.T) {
	r := newRig(t)
	r.publish(hostC, 0, begun)
	r.say("before ")
	r.run(time.Millisecond)
	r.begin()
	r.run(time.Millisecond)
	delete(r.hosts, hostA)
	r.say("twin ")
	r.publish(hostC, moveID, wire.News{Kind: wire.Mapped, Mapping: moved()})
	r.say("direct")
	r.run(time.Millisecond)
	r.expectMover(hostB, "before twin direct")
	if twins := r.hosts[hostC].Stats().Twins; twins != 2 {
		t.Errorf("%d twins were sent, want 2", twins)
	}
}

func TestAnAbortEndsTheTwins(t *testing.T) {
	r := newRig(t)
	r.publish(hostC, 0, begun)
	r.publish(hostC, moveID, wire.News{Kind: wire.Aborted, Mapping: addr.Mapping{ID: mover.ID, Version: moveID + 1}})
	r.publish(hostC, 0, begun)
	r.say("once")
	if twins := r.hosts[hostC].Stats().Twins; twins != 0 {
		t.Errorf("%d twins were sent", twins)
	}
}

func TestAGapThatNobodyFillsSendsPacketsThroughARouter(t *testing.T) {
	r := newRig(t)
	r.inject(router1, hostC, &wire.Bulletin{After: moveID, Through: 30})
	r.run(time.Minute)
	r.say("checked")
	asks, lookups, packets := sentOutside[*wire.Resend](r), sentOutside[*wire.Lookup](r), sentOutside[*wire.Data](r)
	if len(asks) == 0 || len(lookups) != 0 || len(packets) != 1 {
		t.Errorf("the host sent %d asks, %d lookups and %d packets", len(asks), len(lookups), len(packets))
	}
}

func TestHostsLearnOfNewRouters(t *testing.T) {
	r := newRig(t)
	r.inject(router1, hostC, &wire.Bulletin{Through: 30, Routers: []addr.Locator{router2 + 1}})
	r.inject(router1, hostC, &wire.Bulletin{Through: 29, Routers: []addr.Locator{router1}})
	r.hosts[hostC].guests[peer.ID].port.Send(r.now, 7, nil)
	if sent := sentOutside[*wire.Data](r); len(sent) != 1 || sent[0].to != router2+1 {
		t.Errorf("the miss went to %+v", sent)
	}
}

func TestATaskHeardFromItsTargetIsSentToOnlyThere(t *testing.T) {
	r := newRig(t)
	r.publish(hostC, 0, begun)
	r.begin()
	r.run(time.Millisecond)
	r.inject(hostB, hostC, &wire.Data{Origin: hostB, Src: mover, Dst: peer.ID})
	r.say("once")
	r.run(time.Millisecond)
	r.expectMover(hostB, "once")
	if m, _ := r.hosts[hostC].Lookup(mover.ID); m != mover || r.hosts[hostA].Stats().PassedOn != 0 {
		t.Errorf("the cache has %+v before the commit, or the old host was used", m)
	}
}

// The task went from A to B and back, and a second move to B aborted unannounced. A late packet from its stay on B
// says nothing of that second move.
func TestAnArrivalCountsOnlyForTheVersionThatItLeft(t *testing.T) {
	r := newRig(t)
	back := addr.Mapping{ID: mover.ID, Locator: hostA, Version: 25, Epoch: 1}
	r.inject(router1, hostC, &wire.Hints{Kind: wire.Moving, Hints: []wire.Hint{{Mapping: addr.Mapping{ID: mover.ID, Locator: hostB, Version: 26}}}})
	r.inject(hostB, hostC, &wire.Data{Origin: hostB, Src: mover, Dst: peer.ID})
	r.inject(router1, hostC, &wire.Hints{Kind: wire.Redirect, Hints: []wire.Hint{{Mapping: back, AsOf: 30}}})
	r.say("hello")
	r.run(time.Millisecond)
	r.expectMover(hostA, "hello")
}

func TestTheNewsOfADeletionDoesNotOvertakeTheTasksLastPackets(t *testing.T) {
	r := newRig(t)
	r.say("early ")
	r.run(10 * time.Millisecond)
	r.publish(hostA, 0, wire.News{Kind: wire.Removed, Mapping: addr.Mapping{ID: peer.ID, Version: 30, Epoch: 2}})
	r.run(time.Second)
	r.say("last")
	r.run(1100 * time.Millisecond)
	r.say(" undead")
	r.run(time.Second)
	r.expectMover(hostA, "early last")
}

func TestTheHintOfADeletionDoesNotOvertakeTheTasksLastPackets(t *testing.T) {
	for first, want := range map[wire.HintKind]string{wire.Deleted: "early last", wire.Lost: "early "} {
		r := newRig(t)
		r.say("early ")
		r.run(10 * time.Millisecond)
		for _, kind := range []wire.HintKind{first, wire.Deleted} {
			r.inject(router1, hostA, &wire.Hints{Kind: kind, Hints: []wire.Hint{{Mapping: addr.Mapping{ID: peer.ID, Version: 30, Epoch: 2}, AsOf: 30}}})
		}
		r.run(time.Second)
		r.say("last")
		r.run(time.Second)
		r.expectMover(hostA, want)
	}
}
