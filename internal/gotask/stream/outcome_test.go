package stream

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
)

// The old copy takes the first message, and dies before the dialer has heard that.
func TestFirstMessageReachesOneCopyOnly(t *testing.T) {
	n, a, b := pair(t)
	b.onMessage = func(*Stream, []byte) { n.cut() }
	ea := a.dial(b.id, "once")
	n.run(time.Second)
	b.want(b.order[0], "once")
	b.restart(2)
	b.onMessage = nil
	n.heal()
	n.run(5 * time.Second)
	n.replay()
	if len(b.order) != 0 || !errors.Is(ea.err, ErrRestarted) {
		t.Errorf("the new copy accepted %d streams, and the dialer got %v", len(b.order), ea.err)
	}
}

func TestStreamThatReachedNoCopyOpensToTheNextOne(t *testing.T) {
	n, a, b := pair(t)
	n.dropIf(func(d datagram) bool { return d.to == a.id })
	ea := a.dial(b.id, "once")
	n.run(time.Second)
	if len(b.order) != 0 {
		t.Fatal("a copy that the dialer has not heard from accepted the stream")
	}
	b.restart(2)
	b.echo()
	n.heal()
	n.run(2 * time.Second)
	a.want(ea, "once")
}

func TestLostResetIsNoAcknowledgement(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	b.with(eb, (*Stream).Close)
	n.run(time.Second)
	n.cut()
	b.with(eb, (*Stream).Reset)
	n.heal()
	a.with(ea, func(s *Stream) {
		a.queue(s, []string{"one", "two", "three"})
		s.Close()
	})
	n.run(time.Hour)
	if len(eb.messages) != 0 || !errors.Is(ea.err, ErrReset) {
		t.Errorf("the peer got %d of 3 messages, and the sender's stream ended with %v", len(eb.messages), ea.err)
	}
}

func TestNewStreamsFreeThoseOfPeersThatHaveGone(t *testing.T) {
	n := newNetwork(t, 4)
	server, restarted, deleted, live := n.nodes[0], n.nodes[1], n.nodes[2], n.nodes[3]
	for _, x := range []*node{restarted, deleted, live} {
		x.dial(server.id, "hello")
		x.dial(server.id, "hello")
	}
	n.run(quietFor - time.Second)
	restarted.restart(2)
	n.dropIf(func(d datagram) bool {
		if d.to == deleted.id {
			server.ep.Refused(d.to, d.payload)
		}
		return d.to == deleted.id
	})
	visit := func() {
		for range 6 {
			e := live.dial(server.id)
			n.run(10 * ms)
			live.with(e, (*Stream).Reset)
			n.run(10 * ms)
		}
	}
	n.log = nil
	if visit(); len(n.sent(server, func(p *packet) bool { return p.has(flagProbe) })) > 0 {
		t.Error("a stream was probed within ten minutes")
	}
	n.run(time.Minute)
	visit()
	for _, e := range server.order[:6] {
		if want := map[addr.ID]error{restarted.id: ErrRestarted, deleted.id: ErrGone}[e.key.peer]; !errors.Is(e.err, want) {
			t.Errorf("a stream from task %d ended with %v, want %v", e.key.peer, e.err, want)
		}
	}
	if server.ep.streams.len != 2 {
		t.Errorf("%d streams are left", server.ep.streams.len)
	}
}

func TestNewStreamsFreeTheIncompleteMessageOfAPeerThatHasGone(t *testing.T) {
	n := newNetwork(t, 3)
	server, restarted, live := n.nodes[0], n.nodes[1], n.nodes[2]
	restarted.dial(server.id, string(make([]byte, MaxMessage)))
	n.run(10 * ms)
	n.cut()
	n.run(10 * ms)
	restarted.restart(2)
	n.run(quietFor + time.Minute)
	if s := server.ep.Stream(server.order[0].id); s == nil || len(s.flight.partial) == 0 {
		t.Fatal("the server holds no incomplete message, so the test shows nothing")
	}
	n.heal()
	live.dial(server.id)
	if n.run(time.Second); !errors.Is(server.order[0].err, ErrRestarted) {
		t.Errorf("its stream has ended with %v", server.order[0].err)
	}
}

func TestAbandonedStreamWaitsForItsPeerToRead(t *testing.T) {
	for pause, want := range map[time.Duration][]string{linger / 2: {"reply"}, 2 * linger: nil} {
		n, a, b, ea, eb := opened(t)
		ea.messages, eb.messages = nil, nil
		a.with(ea, (*Stream).Pause)
		b.with(eb, func(s *Stream) {
			b.queue(s, []string{"reply"})
			Abandon(s)
		})
		a.with(ea, func(s *Stream) { a.queue(s, []string{"more"}) })
		if n.run(pause); ea.err == nil {
			a.with(ea, (*Stream).Unpause)
		}
		n.run(2 * time.Second)
		if len(ea.messages) != len(want) || len(eb.messages) != 0 || !errors.Is(ea.err, ErrReset) {
			t.Errorf("after a pause of %v the peer has %q and %v, and the closed end %q", pause, ea.messages, ea.err, eb.messages)
		}
	}
}

func TestAbandonedStreamWaitsForASlowReader(t *testing.T) {
	const messages = 60 // in one segment
	for name, putBy := range map[string]bool{"it reads the stream": false, "it reads what it has put by": true} {
		n, a, b, ea, eb := opened(t)
		a.with(ea, (*Stream).Pause)
		b.with(eb, func(s *Stream) {
			b.queue(s, slices.Repeat([]string{"reply"}, messages))
			Abandon(s)
		})
		a.send(ea, "more")
		a.onMessage = func(s *Stream, _ []byte) { s.Pause() }
		for i := 0; i < 3*messages && ea.err == nil; i++ {
			if putBy && i < messages {
				a.with(ea, NoteReading)
			} else {
				a.with(ea, (*Stream).Unpause)
			}
			n.run(linger / 2)
		}
		if len(ea.messages) != messages || !errors.Is(ea.err, ErrReset) {
			t.Errorf("%s: it got %d of %d messages, and then %v", name, len(ea.messages), messages, ea.err)
		}
	}
}

func TestAbandonedStreamCountsOnlyTheTimeThatItsPeerKeepsSending(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	a.with(ea, (*Stream).Pause)
	b.with(eb, func(s *Stream) {
		b.queue(s, []string{"reply"})
		Abandon(s)
	})
	n.run(time.Minute)
	a.send(ea, "late")
	n.run(linger / 2)
	n.cut()
	n.run(time.Minute)
	n.heal()
	if n.run(linger / 2); ea.err != nil {
		t.Fatalf("the stream has ended with %v", ea.err)
	}
	a.with(ea, (*Stream).Unpause)
	a.want(ea, "reply")
}

func TestAStreamThatBothEndsAbandonEnds(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	for x, e := range map[*node]*end{a: ea, b: eb} {
		x.with(e, func(s *Stream) {
			x.queue(s, []string{"bye"})
			Abandon(s)
		})
	}
	if n.run(time.Second); a.ep.streams.len+b.ep.streams.len > 0 {
		t.Errorf("the ends still have %d and %d streams", a.ep.streams.len, b.ep.streams.len)
	}
}

func TestDialersThatResetLeaveNoRecord(t *testing.T) {
	_, _, b := pair(t)
	for i := range addr.ID(3 * forgetAt) {
		open := packet{kind: kindOpen, flags: flagDialer | flagData, number: 1, epoch: 1, oldest: 1, cookie: b.ep.cookie}
		for _, p := range []packet{open, {kind: kindReset, flags: flagDialer, number: 1, epoch: 1}} {
			b.receive(datagram{from: 1000 + i, epoch: 1, payload: p.appendTo(nil)})
		}
	}
	if b.ep.peers.len > forgetAt+sweepEvery {
		t.Errorf("%d peers are remembered", b.ep.peers.len)
	}
}

func TestAServerThatHasResetVeryManyServesAndAcceptsNoneTwice(t *testing.T) {
	n := newNetwork(t, 3)
	a, b, stranger := n.nodes[0], n.nodes[1], n.nodes[2]
	n.dropIf(func(d datagram) bool { return d.to == a.id && len(b.order) > 0 })
	b.onMessage = func(s *Stream, _ []byte) { s.Reset() }
	unsure := a.dial(b.id, "once")
	n.run(time.Second)
	for i := range addr.ID(maxPeers) {
		b.ep.addPeer(1000 + i).holdUntil = b.ep.clock + holdUnsure // as a stream that the task resets leaves it
	}
	b.move()
	n.heal()
	if n.run(5 * time.Second); len(b.order) != 1 || !errors.Is(unsure.err, ErrReset) {
		t.Fatalf("the opening was accepted %d times, and the dialer got %v", len(b.order), unsure.err)
	}
	b.echo()
	fresh := stranger.dial(b.id, "new")
	n.run(time.Second)
	stranger.want(fresh, "new")
}

func TestPausedStreamsStayWithinTheTasksBudget(t *testing.T) {
	n, a, b := pair(t)
	b.onAccept = (*Stream).Pause
	const streams = 2 * taskSegments / window
	message := strings.Repeat("x", MaxMessage)
	for range streams {
		a.dial(b.id, message)
		n.run(50 * ms)
		n.log = nil
		clear(a.segments)
	}
	if n.run(5 * time.Second); b.ep.segments > taskSegments+streams*spareWindow {
		t.Fatalf("the task holds %d segments", b.ep.segments)
	}
	// One more stream, whose reader is only a moment behind, loses nothing to the others.
	healthy := a.dial(b.id, strings.Repeat("x", 50_000))
	n.run(minTimeout / 2)
	if left := a.ep.Stream(healthy.id).Buffered(); left > 0 {
		t.Fatalf("%d bytes wait for a timeout", left)
	}
	b.order = b.order[:streams]
	for _, e := range b.order {
		b.with(e, (*Stream).Unpause)
	}
	n.run(5 * time.Second)
	for _, e := range b.order {
		b.want(e, message)
	}
}

func TestARouterThatLagsARestartFailsNoOpening(t *testing.T) {
	for lag, want := range map[time.Duration]error{routerLag - ms: nil, time.Hour: ErrGone} {
		n, a, b := pair(t)
		b.restart(2)
		n.dropIf(func(d datagram) bool {
			if d.at < lag {
				a.ep.Refused(d.to, d.payload)
			}
			return d.at < lag
		})
		ea := a.dial(b.id, "hello")
		if n.run(routerLag + 2*maxTimeout); !errors.Is(ea.err, want) || (len(b.order) == 1) != (want == nil) {
			t.Errorf("with a lag of %v the dialer got %v, and %d streams were accepted", lag, ea.err, len(b.order))
		}
	}
}

func TestADialToADeletedTaskFailsAtItsFirstRefusal(t *testing.T) {
	n := newNetwork(t, 3)
	a, deleted, other := n.nodes[0], n.nodes[1], n.nodes[2]
	n.cut()
	ea, kept := a.dial(deleted.id), a.dial(other.id)
	a.ep.PeerDeleted(deleted.id)
	if a.do(a.ep.Tick); !errors.Is(ea.err, ErrGone) || kept.err != nil {
		t.Errorf("the dialer got %v, and on another stream %v", ea.err, kept.err)
	}
}

// departures are the ways in which x's copy ends, by the error that its peer gets.
var departures = map[error]func(n *network, x, peer *node){
	ErrGone: func(n *network, x, peer *node) {
		n.dropIf(func(d datagram) bool {
			if d.to == x.id {
				peer.ep.Refused(d.to, d.payload)
			}
			return true
		})
		peer.ep.PeerDeleted(x.id)
		peer.do(peer.ep.Tick)
	},
	ErrRestarted: func(_ *network, x, peer *node) {
		x.restart(2)
		x.dial(peer.id, "new") // with the number of the old copy's first stream
	},
}

func TestAnErrorFollowsEveryAcknowledgedMessage(t *testing.T) {
	messages := slices.Repeat([]string{strings.Repeat("x", 1000)}, 20)
	for want, depart := range departures {
		for variant := range 16 {
			dialed, closes, moves, pausesAgain := variant&1 != 0, variant&2 != 0, variant&4 != 0, variant&8 != 0
			n, sender, reader, out, in := opened(t)
			if dialed {
				sender, reader, out, in = reader, sender, in, out
			}
			if reader.with(in, (*Stream).Pause); pausesAgain {
				reader.onMessage = func(s *Stream, _ []byte) { s.Pause() }
			}
			if sender.send(out, messages...); closes {
				sender.with(out, (*Stream).Close)
			}
			if n.run(time.Second); moves {
				reader.move()
			}
			reader.want(in)
			depart(n, sender, reader)
			n.run(5 * time.Second)
			if reader.want(in, messages...); in.eof != closes || !errors.Is(in.err, want) {
				t.Errorf("variant %04b: closed is %v, and the error %v, want %v", variant, in.eof, in.err, want)
			}
			if errors.Is(want, ErrRestarted) {
				reader.want(reader.order[1], "new")
				sender.want(sender.order[0])
			}
		}
	}
}

func TestATimeoutFollowsEveryAcknowledgedMessage(t *testing.T) {
	n, sender, reader, out, in := opened(t)
	reader.with(in, (*Stream).Pause)
	sender.send(out, "last")
	n.run(time.Second)
	n.cut()
	reader.send(in, "reply")
	n.run(20 * time.Minute)
	if reader.want(in, "last"); !errors.Is(in.err, ErrTimeout) {
		t.Errorf("the stream ended with %v", in.err)
	}
}

func TestAFullStreamFailsThoughItIsPaused(t *testing.T) {
	for want, depart := range departures {
		n, a, b, ea, eb := opened(t)
		a.with(ea, (*Stream).Pause)
		b.with(eb, func(s *Stream) { s.Pause(); b.queue(s, []string{"last"}); s.Close() })
		n.run(time.Second)
		a.send(ea, slices.Repeat([]string{strings.Repeat("x", MaxMessage)}, 2)...)
		n.cut()
		n.flying = nil
		depart(n, b, a)
		if errors.Is(want, ErrRestarted) {
			n.heal()
		}
		if n.run(5 * time.Second); !errors.Is(ea.err, want) {
			t.Errorf("a task that waits for Writable got %v, want %v", ea.err, want)
		}
		a.want(ea, "last")
	}
}

func TestAPausedSenderHearsOfAResetThatWasLost(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	a.with(ea, (*Stream).Pause)
	b.send(eb, "unread")
	n.run(time.Second)
	n.cut()
	b.with(eb, (*Stream).Reset)
	n.heal()
	a.send(ea, "more")
	if n.run(2 * time.Second); !errors.Is(ea.err, ErrReset) {
		t.Errorf("its stream has the error %v", ea.err)
	}
}

// Gone also comes from a peer that had finished, and whose last packets were lost.
func TestAPausedStreamKeepsItsMessagesWhateverGoneMeans(t *testing.T) {
	n, a, b, ea, eb := opened(t)
	a.with(ea, (*Stream).Pause)
	b.send(eb, "unread")
	n.run(time.Second)
	n.cut()
	b.with(eb, (*Stream).Reset)
	n.heal()
	a.with(ea, (*Stream).Close)
	n.run(2 * time.Second)
	a.want(ea, "unread")
}
