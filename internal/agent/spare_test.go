package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func (a *Agent) keptSpares() int { return a.spares.len + a.spares.watched }

func TestAHealthyPathKeepsNoSpareAndSendsNothingTwice(t *testing.T) {
	r := newRig(t)
	c := r.hosts[hostC]
	r.say("after a quiet spell")
	if c.spares.watched != 1 || c.spares.timer.Pending() {
		t.Errorf("there are %d spares, and their timer is set: %v", c.spares.watched, c.spares.timer.Pending())
	}
	r.inject(hostA, hostC, &wire.Data{Origin: hostA, Src: mover, Dst: peer.ID})
	for range 100 {
		r.say("bulk")
	}
	if n := c.keptSpares(); n != 0 {
		t.Errorf("packets to a host that has just spoken left %d spares", n)
	}

	// Nothing answers a last acknowledgement, and its task may move before its host is pinged.
	r.run(time.Second)
	r.say("last")
	r.publish(hostC, 0, wire.News{Kind: wire.Mapped, Mapping: moved()})
	r.run(time.Second)
	if c.keptSpares() != 0 || c.Stats().Resent != 0 || !c.Deadline().IsZero() {
		t.Errorf("%d spares are left, after %+v", c.keptSpares(), c.Stats())
	}
}

func TestAFloodThatDrawsNoAnswerIsNotCopied(t *testing.T) {
	r := newRig(t)
	for range 1000 {
		r.say("one way")
	}
	if n := r.hosts[hostC].keptSpares(); n != sparesPerWatch {
		t.Errorf("there are %d spares", n)
	}
}

// No node ever answers, which is how the fleet looks to an overloaded host.
func TestSparesAddLittleToAnOverload(t *testing.T) {
	const peers, seconds = 2000, 2
	r := newRig(t)
	c, sent := r.hosts[hostC], 0
	for i := range addr.Locator(8) {
		c.setRouters(append(c.routers, router2+1+i))
	}
	for id := addr.ID(100); id < 100+peers; id++ {
		c.learn(r.now, wire.Hint{Mapping: addr.Mapping{ID: id, Locator: addr.Locator(id), Version: 6, Epoch: 1}, AsOf: 11})
	}
	r.lose = func(_, _ addr.Locator, m wire.Message) bool {
		if _, ok := m.(*wire.Data); ok {
			sent++
		}
		return true
	}
	for id := addr.ID(100); id < 100+peers; id++ {
		c.guests[peer.ID].port.Send(r.now, id, nil)
		r.run(seconds * time.Second / peers)
	}
	r.run(10 * time.Second)
	// Each that is sent again goes to a router, and is hedged.
	if extra := sent - peers; extra > (seconds+1)*(2*maxResent+rollCallSize) {
		t.Errorf("%d packets drew %d more", peers, extra)
	}
	if c.keptSpares() != 0 || !c.Deadline().IsZero() {
		t.Errorf("%d spares are left", c.keptSpares())
	}
}

// The routers live, but no redirect comes. The tasks answer, which makes room for more spares.
func TestLateRedirectsDoNotDoubleAHostsMisses(t *testing.T) {
	const misses = 5000
	r := newRig(t)
	c := r.hosts[hostC]
	for id := addr.ID(100); id < 100+misses; id++ {
		c.guests[peer.ID].port.Send(r.now, id, nil)
		r.inject(hostA, hostC, &wire.Data{Origin: hostA, Src: addr.Mapping{ID: id, Locator: hostA, Version: 6, Epoch: 1}, Dst: peer.ID})
		r.inject(router1, hostC, pong)
		r.inject(router2, hostC, pong)
		r.run(time.Second / misses)
	}
	if n := c.Stats().Hedged; n == 0 || n > maxHedged {
		t.Errorf("%d misses in a second drew %d hedges", misses, n)
	}
}

// A router that cannot finish catching up ignores pings, and yet forwards.
func TestAMissTriesASilentRouterBesideAStrandedOne(t *testing.T) {
	r := newRig(t)
	port := r.hosts[hostC].guests[peer.ID].port
	port.Send(r.now, 9, nil)
	r.run(2 * time.Second)
	r.inject(router1, hostC, &wire.Ping{Reply: true, Stranded: true})
	r.outside = nil
	port.Send(r.now, 9, nil)
	r.run(2 * verdictAfter)
	if sent := sentOutside[*wire.Data](r); len(sent) != 2 || sent[0].to != router1 || sent[1].to != router2 {
		t.Errorf("the packet went %v", sent)
	}
}

// A host that cannot hear this one keeps asking it to take tasks.
func TestAMovesRequestsDoNotHideADeafHost(t *testing.T) {
	r := newRig(t)
	r.lose = func(from, to addr.Locator, _ wire.Message) bool { return from == hostC && to == hostA }
	r.say("lost")
	for range 10 {
		r.inject(hostA, hostC, &wire.Handoff{Move: moveID, Step: wire.StepPrepare})
		r.inject(hostA, hostC, &wire.Handoff{Move: moveID, Step: wire.StepChunk})
		r.run(20 * time.Millisecond)
	}
	if len(sentOutside[*wire.Data](r)) == 0 {
		t.Error("the packet never went to a router")
	}
}
