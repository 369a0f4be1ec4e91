package agent

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// segmentAt is segment, for the bytes of one connection from a sequence number on.
func segmentAt(seq uint32, text string) string {
	payload := []byte(segment(text))
	binary.BigEndian.PutUint32(payload[len(payload)-len(text)-len(tcpHeader)+4:], seq)
	return string(payload)
}

// slowDown makes a host read each packet so late.
func (r *rig) slowDown(host addr.Locator, lag time.Duration) {
	r.hosts[host].lag = lag
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		if to == host {
			m.Waited = lag
			r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(from, to, m) }}, r.now.Add(lag))
		}
		return to == host
	})
}

func TestAHostDoesNotTakeItsOwnLagForAPeersSilence(t *testing.T) {
	r := newRig(t)
	r.slowDown(hostC, 700*time.Millisecond)
	r.say(segment("request"))
	r.run(2 * time.Second)
	if s := r.hosts[hostC].Stats(); s.Silences+s.Retries+s.Repairs != 0 || s.Kept+s.Awaited != 0 {
		t.Errorf("the host counts %+v", s.Counters)
	}
}

func TestAHostThatLagsStillFindsASilentPeer(t *testing.T) {
	r := newRig(t)
	r.hosts[hostC].lag = 10 * time.Millisecond
	delete(r.hosts, hostA)
	r.say(segment("request"))
	r.run(30 * time.Millisecond)
	if len(sentOutside[*wire.Data](r)) == 0 {
		t.Error("no router was tried")
	}
}

func TestACopyThatCrossedItsAnswerDrawsNoOther(t *testing.T) {
	r := trustingRig(t)
	request := r.packet(peer, mover.ID, message("request"))
	request.Registered, request.Flags = true, wire.FlagAsk
	r.inject(hostC, hostA, request)
	r.reply(message("reply"))
	r.run(50 * time.Millisecond)
	answers := 0
	r.watch(func(from, _ addr.Locator, _ *wire.Data) bool {
		if from == hostA {
			answers++
		}
		return true
	})
	for _, c := range []struct {
		waited  time.Duration
		answers int
	}{{80 * time.Millisecond, 0}, {0, 1}} {
		request.Waited = c.waited
		r.inject(hostC, hostA, request)
		if r.run(5 * time.Millisecond); answers != c.answers {
			t.Errorf("a copy that had waited for %v drew %d answers", c.waited, answers)
		}
	}
}

// TCP times out after 0.2 and 0.6 s.
func TestARepeatEndsAtTheHostThatStillHasItsOriginal(t *testing.T) {
	r := trustingRig(t)
	r.slowDown(hostA, 700*time.Millisecond)
	r.say(segmentAt(1000, "request"))
	for _, wait := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		r.run(wait)
		r.say(segmentAt(1000, "request"))
	}
	r.say(segmentAt(1007, "next"))
	r.run(2 * time.Second)
	if first, next := r.heard(mover, "request"), r.heard(mover, "next"); first != 1 || next != 1 {
		t.Errorf("the request came %d times, and the next %d", first, next)
	}
	// The receipt ends the path's part, so the transport knows best again.
	r.say(segmentAt(1000, "request"))
	if r.run(time.Second); r.heard(mover, "request") != 2 {
		t.Error("a repeat that followed the receipt did not arrive")
	}
}

func TestARepeatThatEndsAtItsOriginStillMendsALoss(t *testing.T) {
	r := trustingRig(t)
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return true })
	r.say(segmentAt(1000, "request"))
	r.run(199 * time.Millisecond)
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool { return m.Flags&wire.FlagRetry != 0 })
	r.say(segmentAt(1000, "request"))
	if r.run(time.Millisecond); r.heard(mover, "request") != 1 {
		t.Error("the request has not come")
	}
}

// fallBehind gives the mover's host requests that have waited for long, while it has more to read.
func (r *rig) fallBehind(requests int) {
	r.hosts[hostA].lag = 300 * time.Millisecond
	for i := range requests {
		m := r.packet(peer, mover.ID, segmentAt(uint32(10*i), fmt.Sprintf("<%d>", i)))
		m.Registered, m.Waited = true, 300*time.Millisecond
		r.inject(hostC, hostA, m)
	}
}

func (r *rig) expectRequests(requests int) {
	r.t.Helper()
	var heard string
	for _, h := range r.hosts {
		if g := h.guests[mover.ID]; g != nil && g.running {
			heard = string(g.state)
		}
	}
	for i := range requests {
		var found bool
		if _, heard, found = strings.Cut(heard, fmt.Sprintf("<%d>", i)); !found || strings.Contains(heard, fmt.Sprintf("<%d>", i)) {
			r.t.Fatalf("request %d did not come once and in order", i)
		}
	}
}

func TestAHostThatIsBehindDeliversAcknowledgementsFirst(t *testing.T) {
	const requests = 100
	r, receipts := newRig(t), 0
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
		for bits := m.Receipt.Bits; bits != 0; bits &= bits - 1 {
			receipts++
		}
		return true
	})
	r.fallBehind(requests)
	ack := segmentAt(5000, "")
	r.inject(hostC, hostA, r.packet(peer, mover.ID, ack))
	r.run(10 * time.Millisecond)
	if acks, served := r.heard(mover, ack), r.heard(mover, "<"); acks != 1 || served+receipts != 0 {
		t.Errorf("the task has had %d acknowledgements and %d requests, and %d have receipts", acks, served, receipts)
	}
	r.run(100 * time.Millisecond) // the host still lags, as behind a flood
	r.expectRequests(requests)
	if receipts != requests {
		t.Errorf("%d requests have receipts", receipts)
	}
}

func TestATaskTakesWhatItsHostHadQueuedIntoAMove(t *testing.T) {
	r := newRig(t)
	r.fallBehind(100)
	r.begin()
	r.run(20 * time.Millisecond)
	if g := r.hosts[hostB].guests[mover.ID]; g == nil || !g.running {
		t.Fatal("the task has not moved")
	}
	r.expectRequests(100)
}

// Its receipts to one task show the host's other tasks where their packets are.
func TestNoCopyFollowsAPacketThatIsInALateHostsQueue(t *testing.T) {
	const gap = 50 * time.Millisecond
	r := newRig(t)
	c := r.hosts[hostC]
	r.slowDown(hostA, 3*time.Second)
	send := func(from, to addr.ID) {
		for id := from; id < to; id++ {
			r.order(hostC, wire.Order{Op: wire.OpStart, Task: addr.Mapping{ID: id, Locator: hostC, Version: 12, Epoch: 1}})
			c.guests[id].port.Send(r.now, mover.ID, []byte(message("request")))
			r.run(gap)
		}
	}
	send(100, 180)
	before := c.Stats()
	send(180, 260)
	if s := c.Stats(); s.Retries != before.Retries || s.Repairs != before.Repairs {
		t.Errorf("80 requests took %d retries and %d repairs", s.Retries-before.Retries, s.Repairs-before.Repairs)
	}
	if delay := c.guests[259].port.Congestion(r.now, mover.ID); delay < 3*time.Second {
		t.Errorf("a task that has had no answer yet is told of a delay of %v", delay)
	}
}

// streamSegment returns a stream's packet with one segment, which may be a retransmission.
func streamSegment(seq byte, again bool, text string) string {
	first := byte(0x0a)
	if again {
		first |= 0x20
	}
	return string([]byte{first, 1, 1, 0, 0, 0, 0, seq}) + text
}

func TestAStreamsRepeatEndsAtTheHostThatStillHasItsOriginal(t *testing.T) {
	r := trustingRig(t)
	r.slowDown(hostA, 700*time.Millisecond)
	r.say(streamSegment(1, false, "first"))
	r.run(200 * time.Millisecond)
	r.say(streamSegment(1, true, "first"))
	r.say(streamSegment(0, true, "earlier")) // whose acknowledgement was lost
	r.run(2 * time.Second)
	if first, earlier := r.heard(mover, "first"), r.heard(mover, "earlier"); first != 1 || earlier != 1 {
		t.Errorf("the segment came %d times, and the earlier one %d", first, earlier)
	}
}

// startOnC starts a task beside the peer.
func (r *rig) startOnC(id addr.ID) *Port {
	r.order(hostC, wire.Order{Op: wire.OpStart, Task: addr.Mapping{ID: id, Locator: hostC, Version: 12, Epoch: 1}})
	return r.hosts[hostC].guests[id].port
}

func TestPairsTakeTurnsToProbeASilentHost(t *testing.T) {
	const pairs = 50
	r, direct := trustingRig(t), 0
	r.watch(func(_, to addr.Locator, _ *wire.Data) bool {
		if to == hostA {
			direct++
		}
		return true
	})
	for id := range addr.ID(pairs) {
		r.startOnC(100+id).Send(r.now, mover.ID, []byte(segment("request")))
	}
	r.run(200 * time.Millisecond)
	for id := range addr.ID(pairs) {
		r.hosts[hostC].guests[100+id].port.Send(r.now, mover.ID, []byte(segment("request")))
	}
	r.run(100 * time.Millisecond)
	if copies := direct - pairs; copies == 0 || copies > 10 {
		t.Errorf("the host was sent %d copies", copies)
	}
}

func TestWhatALateHostHasDroppedIsSentAgain(t *testing.T) {
	const lag = time.Second
	for _, wrap := range []func(string) string{segment, message} {
		r := newRig(t)
		r.slowDown(hostA, lag)
		slow, lost := r.lose, false
		r.lose = func(from, to addr.Locator, m wire.Message) bool {
			if data, ok := m.(*wire.Data); ok && to == hostA && !lost && strings.HasSuffix(string(data.Payload), "victim") {
				lost = true
				return true
			}
			return slow(from, to, m)
		}
		talk := func(d time.Duration) {
			for range d / (50 * time.Millisecond) {
				r.say(message("x"))
				r.run(50 * time.Millisecond)
			}
		}
		talk(2 * lag)
		r.startOnC(100).Send(r.now, mover.ID, []byte(wrap("victim")))
		talk(2*lag + 400*time.Millisecond)
		if n := r.heard(mover, "victim"); n != 1 {
			t.Errorf("%q came %d times", wrap("victim"), n)
		}
	}
}

func TestAnAcknowledgementAsksOnlyIfTheWayBackIsInDoubt(t *testing.T) {
	for _, flags := range []wire.Flags{0, wire.FlagRetry} {
		r, asks := newRig(t), false
		r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
			asks = asks || m.Flags&wire.FlagAsk != 0
			return true
		})
		data := r.packet(peer, mover.ID, segment("data"))
		data.Flags = flags
		r.inject(hostC, hostA, data)
		r.run(40 * time.Millisecond)
		if r.reply(segment("")); asks != (flags != 0) {
			t.Errorf("after a packet with flags %b, it asks: %v", flags, asks)
		}
	}
}

func TestAJammedHostThatFallsSilentIsProbedAfterASecond(t *testing.T) {
	r := newRig(t)
	c := r.hosts[hostC]
	receipt := r.packet(mover, peer.ID, "")
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
		if receipt.Receipt.Bits == 0 {
			receipt.Receipt.Add(m.Number)
		}
		return true
	})
	r.say(segmentAt(1000, "first"))
	r.run(3 * time.Second)
	receipt.Flags, receipt.Jammed, receipt.Number = wire.FlagBare, true, uint64(r.now.UnixNano())
	r.inject(hostA, hostC, receipt)
	r.say(segmentAt(1005, "lost"))
	before := c.Stats().Repairs
	if r.run(900 * time.Millisecond); c.Stats().Repairs != before {
		t.Error("a packet that was probably in the queue was sent again")
	}
	if r.run(400 * time.Millisecond); c.Stats().Repairs == before {
		t.Error("the host has not been probed")
	}
}
