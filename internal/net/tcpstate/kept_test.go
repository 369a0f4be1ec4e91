package tcpstate

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
)

// A repeat of a SYN can leave the device after its answer has come. It acknowledges nothing, whatever that field holds.
func TestDataIsNeverResentUnderASYNsHeader(t *testing.T) {
	for _, ack := range []uint32{1 << 30, 3 << 30} {
		w, f, out := NewWatch(1), flow{addr.ID(2).Addr(), port, port}, flow{addr.ID(1).Addr(), port, port}
		w.Attach(new(stack))
		w.tending = new(time.Timer)
		syn := out.toward(2, segment.SYN, 0, 0).Build().Packet
		w.Sent(syn)
		w.Sent(out.toward(2, segment.ACK, 1, ack).Build(1).Packet)
		w.Sent(syn)
		packets := w.kept[f].again()
		if s, _ := segment.Parse(packets[len(packets)-1]); len(s.Data()) != 1 || s.Ack() != ack {
			t.Errorf("%d bytes are resent with the acknowledgement %d, and not %d", len(s.Data()), s.Ack(), ack)
		}
	}
}

func TestUnacceptedConnectionMovesThoughItsLastPacketWasRefused(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c := client.dial(server)
	eventually(t, "it connects", func() bool {
		exchange(client, server)
		return info(c).State == stateEstablished
	})
	must(unix.Write(*c, noise[:100]))
	client.emit()
	sent, _ := segment.Parse(client.wire[len(client.wire)-1])
	stray := segment.Header{From: sent.From(), To: sent.To(), Flags: segment.ACK, Seq: sent.End(), Ack: sent.Ack() + 1<<30, Window: 1000}
	client.wire = append(client.wire, stray.Build().Packet)
	client.deliver(server, len(client.wire))
	if server.move(); server.aborted > 0 {
		t.Fatal("the move aborted")
	}
}

// The stall of one connection is noticed, and that of the other is not.
func TestWhatFollowsAStallIsKept(t *testing.T) {
	const noticed, unnoticed = 1000, 2000
	self, peer := addr.ID(1), addr.ID(2)
	to := func(local uint16) flow {
		return flowOf(netip.AddrPortFrom(self.Addr(), local), netip.AddrPortFrom(peer.Addr(), port))
	}
	send := func(w *Watch, local uint16, seq uint32) {
		w.Sent(to(local).from(self, segment.ACK, seq, 1).Build(1).Packet)
	}
	for name, c := range map[string]struct {
		then    func(*Watch)
		stalled bool
	}{
		"a loss probe":       {func(w *Watch) { send(w, noticed, 10) }, false},
		"the Watch's resend": {func(w *Watch) { send(w, noticed, 10); w.kept[to(noticed)].repeats++ }, true},
		"two timeouts":       {func(w *Watch) { send(w, noticed, 10); send(w, noticed, 10) }, true},
		"a silence":          {func(w *Watch) { w.Unanswered(peer.Addr()) }, true},
	} {
		w := NewWatch(self)
		w.Attach(new(stack))
		w.tending = new(time.Timer)
		send(w, noticed, 10)
		c.then(w)
		w.Received(to(noticed).toward(self, segment.ACK, 1, 11).Build().Packet)
		for _, local := range []uint16{noticed, unnoticed} {
			if send(w, local, 11); w.kept[to(local)].covers(1) != c.stalled {
				t.Errorf("after %s, port %d is kept: %v", name, local, !c.stalled)
			}
		}
	}
}

// A device hands over segments of up to 64 KiB, which is more than is resent at once.
func TestAResendStartsWhereThePeerHasGot(t *testing.T) {
	const size = 40_000
	for _, acked := range []uint32{0, 25_000, size} {
		w, f := NewWatch(1), flow{addr.ID(2).Addr(), port, port}
		w.Attach(new(stack))
		w.tending = new(time.Timer)
		w.Unanswered(f.peer)
		w.Sent(f.from(1, segment.ACK|segment.FIN, 0, 1).Build(noise[:size]...).Packet)
		for _, ack := range []uint32{acked, 0} { // an older one may come later
			w.Received(f.toward(1, segment.ACK, 1, ack).Build().Packet)
		}
		s, _ := segment.Parse(w.kept[f].again()[0])
		if s.Seq() != acked || s.End() == acked || !bytes.HasPrefix(noise[acked:size], s.Data()) {
			t.Errorf("with %d bytes acknowledged, it resends from %d to %d", acked, s.Seq(), s.End())
		}
	}
}

func TestResendsGrowWhileTheyAreAcknowledged(t *testing.T) {
	w, f := NewWatch(1), flow{addr.ID(2).Addr(), port, port}
	w.Attach(new(stack))
	w.tending = new(time.Timer)
	w.Unanswered(f.peer)
	w.Sent(f.from(1, segment.ACK, 0, 1).Build(noise[:60_000]...).Packet)
	u := w.kept[f]
	u.repeats = 1
	if w.Received(f.toward(1, segment.ACK, 1, 12_000).Build().Packet); u.repeats != 0 || len(u.again()) < 2*resendPackets {
		t.Errorf("after a part of a segment arrived, it counts %d vain resends, and sends %d packets", u.repeats, len(u.again()))
	}
}
