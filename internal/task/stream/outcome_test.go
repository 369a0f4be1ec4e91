package stream

import (
	"errors"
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
