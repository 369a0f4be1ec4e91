package stream

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
)

func TestFirstEchoTakesTwoRoundTrips(t *testing.T) {
	n, a, b := pair(t)
	b.echo()
	ea := a.dial(b.id, "hello", "", "world")
	n.run(4 * ms)
	a.want(ea, "hello", "", "world")
	if len(n.sent(a, isData)) != 1 || len(n.sent(b, isData)) != 1 || !a.ep.Stream(ea.id).Established() {
		t.Errorf("want one segment each way and an established stream; %d were sent", len(n.log))
	}
}

func TestSendRefuses(t *testing.T) {
	_, a, _, ea, _ := opened(t)
	s := a.ep.Stream(ea.id)
	want := func(size int, want error) {
		t.Helper()
		if err := s.Send(make([]byte, size)); !errors.Is(err, want) {
			t.Errorf("Send of %d bytes: %v, want %v", size, err, want)
		}
	}
	want(MaxMessage+1, ErrTooLarge)
	a.freeze()
	want(1, ErrNotRunning)
	a.thaw()
	want(MaxMessage, nil)
	want(MaxMessage, nil)
	want(1, ErrFull)
	s.Close()
	want(1, ErrClosed)
	if _, err := a.ep.Dial(0); !errors.Is(err, ErrNoPeer) {
		t.Errorf("Dial(0): %v", err)
	}
}

func TestTaskBudgetLeavesEachStreamOneMessage(t *testing.T) {
	n, a, b := pair(t)
	n.cut()
	for a.ep.segments <= taskSegments {
		a.dial(b.id, strings.Repeat("x", MaxMessage))
	}
	if e := a.dial(b.id, "small"); !a.ep.Stream(e.id).Full() {
		t.Error("a task over its budget may queue a second message")
	}
}

func TestPastTheBudgetAStreamSendsAMessageEachRoundTrip(t *testing.T) {
	const messages = 300
	n, a, b, ea, eb := opened(t)
	for a.ep.segments <= taskSegments {
		a.dial(1000, strings.Repeat("x", MaxMessage))
	}
	sent := 0
	a.onWritable = func(s *Stream) {
		for s.id == ea.id && sent < messages && s.Send([]byte("x")) == nil {
			sent++
		}
	}
	a.with(ea, a.onWritable)
	n.run(messages * 2 * ms)
	b.want(eb, slices.Repeat([]string{"x"}, messages)...)
}

func TestLostLastAcknowledgementIsNoError(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	a.with(ea, (*Stream).Close)
	n.run(time.Second)
	n.dropIf(func(d datagram) bool { return d.from == a.id })
	b.send(eb, "after the peer's close")
	b.with(eb, (*Stream).Close)
	n.run(10 * time.Minute)
	a.move()
	n.heal()
	n.run(2 * time.Second)
	a.want(ea, "after the peer's close")
	if !ea.eof || !eb.eof || ea.err != nil || eb.err != nil || !eb.delivered || a.ep.streams.len+b.ep.streams.len > 0 {
		t.Errorf("ends are %+v and %+v", ea, eb)
	}
}

func TestRefusedStreamStaysRefused(t *testing.T) {
	n, a, b := pair(t)
	b.onAccept = (*Stream).Reset
	ea := a.dial(b.id, "hello")
	n.run(time.Second)
	b.move()
	n.replay()
	if !errors.Is(ea.err, ErrReset) || len(b.order) != 1 {
		t.Errorf("the dialer got %v; the stream was accepted %d times", ea.err, len(b.order))
	}
	b.want(b.order[0])
}

func TestOpeningsMayArriveInAnyOrder(t *testing.T) {
	n, a, b := pair(t)
	n.route = func(d datagram) []time.Duration { return []time.Duration{time.Duration(60-d.packet.number) * ms} }
	b.onMessage = func(s *Stream, _ []byte) { s.Reset() }
	for range 50 {
		a.dial(b.id, "once")
	}
	n.run(90 * ms)
	b.move()
	n.replay()
	if len(b.order) != 50 || b.ep.seen.len != 0 {
		t.Errorf("%d of 50 streams accepted; %d remembered beyond the floor", len(b.order), b.ep.seen.len)
	}
}

// visit has strangers each open a stream to x and reset it.
func visit(x *node, strangers int) {
	for i := range strangers {
		open := packet{kind: kindOpen, flags: flagDialer | flagData, number: 1, epoch: 1, oldest: 1, cookie: x.ep.cookie}
		flow := packet{kind: kindFlow, flags: flagDialer, number: 1, epoch: x.ep.epoch}
		reset := packet{kind: kindReset, flags: flagDialer, number: 1, epoch: 1}
		for _, p := range []packet{open, flow, reset} {
			x.receive(datagram{from: addr.ID(1000 + i), epoch: 1, payload: p.appendTo(nil)})
		}
	}
}

func TestReplayAfterThePeerIsForgotten(t *testing.T) {
	n, a, b := pair(t)
	b.echo()
	ea := a.dial(b.id, "once")
	n.run(time.Second)
	a.with(ea, (*Stream).Reset)
	n.run(time.Second)
	visit(b, 3*forgetAt)
	if b.ep.peers.find(peerKey(a.id)) != nil || b.ep.peers.len > forgetAt+sweepEvery {
		t.Fatalf("%d peers are remembered", b.ep.peers.len)
	}
	b.move()
	before := len(b.order)
	if n.replay(); len(b.order) != before {
		t.Error("a replayed opening was accepted")
	}

	fresh := a.dial(b.id, "new")
	n.run(4 * ms)
	a.want(fresh, "new")
	if a.host.Stats.Retransmitted != 0 {
		t.Error("the answer to a challenge counts as a retransmission")
	}
}

func TestDialerThatNeverHeardIsNotForgotten(t *testing.T) {
	n, a, b := pair(t)
	n.dropIf(func(d datagram) bool { return d.to == a.id && len(b.order) > 0 })
	b.onMessage = func(s *Stream, _ []byte) { s.Reset() }
	ea := a.dial(b.id, "once")
	n.run(time.Second)
	b.move()
	visit(b, 3*forgetAt)
	n.heal()
	before := len(b.order)
	if n.run(5 * time.Second); len(b.order) != before || !errors.Is(ea.err, ErrReset) {
		t.Errorf("accepted %d more times; the dialer got %v", len(b.order)-before, ea.err)
	}
}

func TestADialerThatWasFrozenForAnHourIsAcceptedOnce(t *testing.T) {
	n, a, b := pair(t)
	n.dropIf(func(d datagram) bool { return d.to == a.id && len(b.order) > 0 })
	b.onMessage = func(s *Stream, _ []byte) { s.Reset() }
	ea := a.dial(b.id, "once")
	n.run(time.Second)
	a.freeze()
	a.carry()
	for range 3 {
		n.run(holdUnsure/3 + time.Second)
		b.move()
	}
	visit(b, 3*forgetAt)
	before := len(b.order)
	n.heal()
	a.thaw()
	if n.run(5 * time.Second); len(b.order) != before || !errors.Is(ea.err, ErrTimeout) {
		t.Errorf("accepted %d more times; the dialer got %v", len(b.order)-before, ea.err)
	}
}

func TestAnOpeningSurvivesAMoveWhileAnOldServerForgetsPeers(t *testing.T) {
	n, a, b, _, _ := opened(t)
	n.run(10 * holdUnsure)
	n.dropIf(func(d datagram) bool { return d.packet.kind == kindOpen })
	b.echo()
	ea := a.dial(b.id, "once")
	n.run(time.Second)
	a.move()
	b.move()
	visit(b, 3*forgetAt)
	n.heal()
	n.run(2 * time.Second)
	a.want(ea, "once")
}

func TestRestartedPeer(t *testing.T) {
	t.Run("acceptor", func(t *testing.T) {
		n, a, b := pair(t)
		busy, idle := a.dial(b.id, "old"), a.dial(b.id, "old")
		n.run(time.Second)
		b.restart(2)
		a.send(busy, "for the old copy")
		n.replay()
		if !errors.Is(busy.err, ErrRestarted) || !errors.Is(idle.err, ErrRestarted) || len(b.order) > 0 {
			t.Fatalf("errors %v and %v; the new copy accepted %d streams", busy.err, idle.err, len(b.order))
		}
		b.echo()
		fresh := a.dial(b.id, "new")
		n.run(4 * ms)
		a.want(fresh, "new")
	})
	t.Run("dialer", func(t *testing.T) {
		n, a, b := pair(t)
		b.echo()
		a.dial(b.id, "old")
		n.run(time.Second)
		a.restart(2)
		fresh := a.dial(b.id, "new") // with the old stream's number
		n.replay()
		if len(b.order) != 2 || !errors.Is(b.order[0].err, ErrRestarted) {
			t.Fatalf("%d streams; the old one has error %v", len(b.order), b.order[0].err)
		}
		b.want(b.order[0], "old")
		b.want(b.order[1], "new")
		a.want(fresh, "new")
	})
}

func TestMessageSentWithAChallengeSurvivesALateOpening(t *testing.T) {
	n, a, b := pair(t)
	n.route = func(d datagram) []time.Duration {
		switch p := d.packet; {
		case p.kind == kindOpen && p.seq == 1 && p.cookie == 0: // after the stream has opened
			return []time.Duration{5 * ms}
		case p.kind == kindOpen && p.seq == 1:
			return []time.Duration{10 * ms}
		}
		return []time.Duration{ms}
	}
	e := a.dial(b.id, "first")
	n.run(2 * ms)
	b.ep.cookie++ // it has forgotten some floors since the hello
	a.send(e, "second")
	a.onPacket = func() {
		a.onPacket = nil
		a.queue(a.ep.Stream(e.id), []string{"third"})
	}
	n.run(time.Second)
	a.send(e, "fourth")
	n.run(time.Second)
	b.want(b.order[0], "first", "second", "third", "fourth")
}

func TestPeerThatBreaksTheProtocol(t *testing.T) {
	for name, p := range map[string]packet{
		"acknowledges the future": {ack: 9},
		"oversize message":        {flags: flagData, seq: 1, data: []byte{0x81, 0x80, 0x40}},
		"split prefix":            {flags: flagData, seq: 1, data: []byte{0x80}},
		"ends in mid-message":     {flags: flagData | flagFinal, seq: 1, data: []byte{5, 'x'}},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b, ea, eb := opened(t)
			p.kind, p.flags, p.number, p.epoch = kindFlow, p.flags|flagDialer, 1, 1
			b.receive(datagram{from: a.id, epoch: 1, payload: p.appendTo(nil)})
			n.run(time.Second)
			if !errors.Is(eb.err, ErrProtocol) || !errors.Is(ea.err, ErrReset) {
				t.Errorf("errors are %v here and %v at the peer", eb.err, ea.err)
			}
			b.want(eb)
			b.wantIdle()
		})
	}
}

func TestStreamLimit(t *testing.T) {
	x := hotTask(t, MaxStreams)
	if _, err := x.Dial(1); !errors.Is(err, ErrTooMany) {
		t.Errorf("Dial: %v", err)
	}
	open := packet{kind: kindOpen, flags: flagDialer | flagData, number: 1, epoch: 1, oldest: 1}
	if x.Receive(1, 1, open.appendTo(nil)); x.host.Stats.Refused != 1 || x.streams.len != MaxStreams {
		t.Errorf("%d refused, %d streams", x.host.Stats.Refused, x.streams.len)
	}
}

func TestStreamsMayEndAndBeginDuringIteration(t *testing.T) {
	_, a, _ := pair(t)
	for i := range 10 {
		a.dial(addr.ID(10 + i))
	}
	visited := 0
	for s := range a.ep.Streams() {
		if visited++; visited%2 == 0 {
			s.Reset()
		}
		_, _ = a.ep.Dial(addr.ID(5 + 3*visited))
	}
	if visited != 10 {
		t.Errorf("visited %d of 10", visited)
	}
}

func TestLabelAndPauseTravel(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	b.with(eb, func(s *Stream) { s.Label, s.Data = 1<<63, "local"; s.Pause() })
	b.move()
	a.send(ea, "held")
	n.run(time.Second)
	b.want(eb)
	b.move()
	if s := b.ep.Stream(eb.id); s.Label != 1<<63 || s.Data != nil || s.Peer() != a.id || s.Dialed() {
		t.Errorf("restored as %+v", s)
	}
	b.with(eb, (*Stream).Unpause)
	b.want(eb, "held")
}
