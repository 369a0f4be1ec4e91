package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestASilentHostIsBypassedUntilItAnswers(t *testing.T) {
	r := newRig(t)
	r.lose = func(_, to addr.Locator, _ wire.Message) bool { return to == hostA }
	r.say("lost")
	r.run(110 * time.Millisecond)
	if len(sentOutside[*wire.Lookup](r)) != 1 {
		t.Fatal("the silent host's tasks were not looked up once")
	}
	// A router that confirms the old place must not end the detour: the commit may be still to come.
	r.inject(router1, hostC, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: mover, AsOf: 12}}})
	r.run(time.Second)
	if sent := sentOutside[*wire.Data](r); len(sent) == 0 || string(sent[0].m.(*wire.Data).Payload) != "lost" {
		t.Fatal("the lost packet was not sent again")
	}
	r.outside = nil
	r.inject(router1, hostC, pong)
	r.lose = func(_, _ addr.Locator, _ wire.Message) bool { return false }
	r.say("with the ping, ")
	r.say("detour")
	if len(sentOutside[*wire.Data](r)) != 2 {
		t.Fatal("the packets did not go to a router")
	}
	r.run(time.Millisecond)
	r.say("direct")
	r.run(time.Millisecond)
	r.expectMover(hostA, "with the ping, direct")
}

func TestAnIdleAgentSetsNoTimer(t *testing.T) {
	r := newRig(t)
	r.say("hello")
	r.run(time.Second)
	for self, h := range r.hosts {
		if at := h.Deadline(); !at.IsZero() {
			t.Errorf("host %d wakes at %v", self, at)
		}
	}
}

func TestAMissIsHedgedOnlyWhenNoRedirectComes(t *testing.T) {
	r := newRig(t)
	port := r.hosts[hostC].guests[peer.ID].port
	port.Send(r.now, 7, []byte("answered"))
	port.Send(r.now, 8, []byte("unanswered"))
	r.inject(r.hosts[hostC].routers[0], hostC, &wire.Hints{Kind: wire.Redirect, Hints: []wire.Hint{{Mapping: addr.Mapping{ID: 7}}}})
	for range 50 { // both routers live
		r.run(20 * time.Millisecond)
		r.inject(router1, hostC, pong)
		r.inject(router2, hostC, pong)
	}
	sent := sentOutside[*wire.Data](r)
	if len(sent) != 3 || sent[2].to == sent[1].to || string(sent[2].m.(*wire.Data).Payload) != "unanswered" {
		t.Errorf("routers were sent %+v", sent)
	}
}

func TestResolveRetriesUntilEveryBatchIsAnswered(t *testing.T) {
	r, done := newRig(t), false
	ids := make([]addr.ID, 1000)
	for i := range ids {
		ids[i] = addr.ID(100 + i)
	}
	r.hosts[hostB].Resolve(r.now, ids, func() { done = true })
	for turn := 0; !done && turn < 1000; turn++ {
		lookups := sentOutside[*wire.Lookup](r)
		r.outside = nil
		for _, e := range lookups {
			answer := &wire.Hints{Kind: wire.Answer}
			for _, id := range e.m.(*wire.Lookup).IDs {
				answer.Hints = append(answer.Hints, wire.Hint{Mapping: addr.Mapping{ID: id, Locator: hostA, Version: 1}, AsOf: 11})
			}
			if turn%3 != 0 {
				r.inject(e.to, hostB, answer)
			}
		}
		r.run(10 * time.Millisecond)
	}
	if n := r.hosts[hostB].Stats().CacheEntries; !done || n != len(ids) {
		t.Errorf("done is %v, with %d entries", done, n)
	}
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	r := newRig(t)
	c := r.hosts[hostC]
	c.cfg.Sender = discard{}
	allocs := testing.AllocsPerRun(100, func() {
		r.now = r.now.Add(time.Second)
		c.guests[peer.ID].port.Send(r.now, mover.ID, nil)
		r.inject(hostA, hostC, pong)
	})
	if allocs != 0 {
		t.Errorf("a packet takes %v allocations", allocs)
	}
}

type discard struct{}

func (discard) Send(addr.Locator, wire.Message) {}

func TestLateAnswersStretchTheWaitForAWhile(t *testing.T) {
	r := newRig(t)
	r.lose = func(_, to addr.Locator, _ wire.Message) bool { return to == hostA }
	silentAfter := func(delay time.Duration) bool {
		r.say("slow")
		r.run(delay)
		silent := !r.hosts[hostC].silence.answering(hostA)
		r.inject(hostA, hostC, pong)
		r.run(2 * trustFor)
		return silent
	}
	if !silentAfter(300*time.Millisecond) || silentAfter(300*time.Millisecond) {
		t.Error("a second answer as late as the first was not waited for")
	}
	if !silentAfter(500 * time.Millisecond) {
		t.Error("the wait was stretched too far")
	}
	if r.run(10 * time.Second); !silentAfter(110 * time.Millisecond) {
		t.Error("the wait stayed stretched")
	}
}

func TestPingsToASilentHostGrowRarer(t *testing.T) {
	r := newRig(t)
	pinged := 0
	r.lose = func(_, to addr.Locator, m wire.Message) bool {
		if _, ok := m.(*wire.Ping); ok && to == hostA {
			pinged++
		}
		return to == hostA
	}
	for range 160 {
		r.say("lost")
		r.run(50 * time.Millisecond)
	}
	if pinged < 10 || pinged > 15 {
		t.Errorf("%d pings in 8 s, want a few and then one every %v", pinged, maxRetrySilent)
	}
}
