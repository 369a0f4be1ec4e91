package tcpstate

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
)

func TestPeerThatTimedOutMeasuresNoRoundTripAcrossTheFreeze(t *testing.T) {
	const self, peer, timedOut, patient = addr.ID(1), addr.ID(2), 1000, 2000
	packet := func(port uint16, seq, clock uint32, data string) []byte {
		p := flow{peer.Addr(), 7, port}.toward(self, segment.ACK, seq, 1).Build().Packet
		p = append(binary.BigEndian.AppendUint32(append(p, 1, 1, 8, 10), clock), 0, 0, 0, 0)
		p[40+12] = 8 << 4
		return append(p, data...)
	}
	held := [][]byte{
		packet(timedOut, 10, 1, "a"), packet(timedOut, 11, 1, "b"), packet(timedOut, 11, 9, "b"),
		packet(timedOut, 10, 201, "a"), packet(timedOut, 10, 601, "a"), packet(timedOut, 12, 700, ""),
		packet(patient, 10, 1, "c"), packet(patient, 11, 900, "d"),
	}
	w := NewWatch(self)
	w.Late(slices.Values(held))
	w.Thaw()

	answer := packet(timedOut, 1, 5, "")
	for _, half := range []struct{ at, size int }{{8, 16}, {40, 2}} { // the addresses and the ports change places
		both := answer[half.at:][:2*half.size]
		copy(both, slices.Concat(both[half.size:], both[:half.size]))
	}
	w.Sent(answer)
	s, _ := segment.Parse(answer)
	if _, timed := s.Timestamp(); timed {
		t.Error("the task's answer has an echo")
	}

	type seen struct {
		data  string
		timed bool
	}
	var got []seen
	for _, p := range append(held, packet(timedOut, 11, 1500, "b")) {
		if w.Received(p) {
			s, _ := segment.Parse(p)
			_, timed := s.Timestamp()
			got = append(got, seen{string(s.Data()), timed})
		}
	}
	if want := []seen{{"a", false}, {"", false}, {"c", true}, {"d", true}, {"b", true}}; !slices.Equal(got, want) {
		t.Errorf("the kernel got %v, want %v", got, want)
	}
}

func TestOldSocketShowsItsPeerNoRoundTripAfterAnAbort(t *testing.T) {
	const self, peer = addr.ID(1), addr.ID(2)
	timed := func(h segment.Header, clock, echo uint32, data string) []byte {
		p := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(h.Build().Packet, 1, 1, 8, 10), clock), echo)
		p[40+12] = 8 << 4
		return append(p, data...)
	}
	data := func(seq, clock uint32) []byte {
		return timed(flow{peer.Addr(), 7, 1000}.toward(self, segment.ACK, seq, 1), clock, 0, "a")
	}
	ack := func(n, echo uint32) []byte {
		return timed(flow{self.Addr(), 1000, 7}.toward(peer, segment.ACK, 1, n), 0, echo, "")
	}
	w := NewWatch(self)
	w.Late(slices.Values([][]byte{data(13, 2), data(10, 201), data(10, 601)}))
	queued := w.Lead([][]byte{ack(11, 1), ack(12, 1), ack(13, 1)})
	w.Thaw()
	echoes := func(p []byte) bool {
		w.Sent(p)
		s, _ := segment.Parse(p)
		_, ok := s.Echo()
		return ok
	}
	// Any later one would acknowledge only data that was sent once.
	if first, _ := segment.Parse(queued[0]); first.Ack() != 13 || slices.ContainsFunc(queued, echoes) {
		t.Errorf("the first packet acknowledges %d, or one has an echo", first.Ack())
	}
	w.Received(data(13, 1500))
	if old, fresh := echoes(ack(14, 1)), echoes(ack(14, 1500)); old || !fresh {
		t.Errorf("once the peer has sent again, an old echo passes: %v, and a fresh one: %v", old, fresh)
	}
}

func TestPeerWithoutTimestampsMeasuresNoRoundTripAcrossTheFreeze(t *testing.T) {
	const self, peer, timedOut, patient = addr.ID(1), addr.ID(2), 1000, 2000
	packet := func(port uint16, seq uint32, data string) []byte {
		return flow{peer.Addr(), 7, port}.toward(self, segment.ACK, seq, 1).Build([]byte(data)...).Packet
	}
	held := [][]byte{
		packet(timedOut, 11, "b"), packet(timedOut, 12, "c"), packet(timedOut, 12, "c"), // the first "a" was lost
		packet(timedOut, 10, "a"), packet(timedOut, 10, ""), packet(timedOut, 10, "A"),
		packet(patient, 10, ""), packet(patient, 10, "x"), packet(patient, 11, "y"), packet(patient, 11, "y"),
	}
	w := NewWatch(self)
	w.Late(slices.Values(held))
	w.Thaw()
	var got []string
	for _, p := range append(held, packet(timedOut, 11, "B")) {
		if s, _ := segment.Parse(p); w.Received(p) {
			got = append(got, string(s.Data()))
		}
	}
	if want := []string{"", "A", "", "x", "y", "y", "B"}; !slices.Equal(got, want) {
		t.Errorf("the kernel got %q, want %q", got, want)
	}
}

// BBR forgets its bandwidth while its program sends little. It then paces itself by the next busy round trip alone.
func TestFirstAcknowledgementAfterAFreezeCoversAllBeforeTheFirstGap(t *testing.T) {
	t.Parallel()
	const segments, size, lost = 8, 1000, 6
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	client.lose()
	must(unix.Write(*c, noise[:size]))
	var head segment.Segment
	eventually(t, "the data has left", func() bool {
		client.emit()
		return slices.ContainsFunc(client.wire, func(p []byte) bool {
			head, _ = segment.Parse(p)
			return len(p) > size
		})
	})
	start, held := head.Seq(), [][]byte(nil)
	for i := range uint32(segments) {
		if i != lost {
			held = append(held, head.Carrying(start+i*size, segment.ACK, noise[i*size:][:size]).Packet)
		}
	}
	clock, _ := head.Timestamp()
	head.RaiseTimestamp(clock + overdueTicks)
	must(0, server.Inject(held[0])) // these two came before the freeze, and their answers did not leave
	must(0, server.Inject(held[1]))
	must(0, server.Inject(held[1])) // so that no answer is delayed
	held = append(held[2:], head.Packet)

	answers := server.watch.CatchUp(nil, slices.Values(held))
	server.watch.Late(slices.Values(held))
	first, _ := segment.Parse(server.watch.Lead(answers)[0])
	if acked := first.Ack() - start; acked != lost*size || unread(s) != acked {
		t.Errorf("the first answer acknowledges %d bytes and the socket has %d, want %d", acked, unread(s), lost*size)
	}
	if info(s).Rcv_ooopack != 0 {
		t.Error("the socket got data from beyond the gap, by which the peer would measure the freeze")
	}
}

func TestASocketMeasuresNoRoundTripAcrossItsAgentsStall(t *testing.T) {
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	for range 3 {
		must(unix.Write(*c, make([]byte, 100)))
	}
	info := func() *unix.TCPInfo { return must(unix.GetsockoptTCPInfo(*c, unix.SOL_TCP, unix.TCP_INFO)) }
	for info().Retransmits < 3 {
		time.Sleep(10 * time.Millisecond)
	}
	var piled [][]byte
	must(0, client.Drain(0, func(p []byte) bool {
		piled = append(piled, slices.Clone(p))
		return true
	}))
	withheld := client.watch.Stale(piled)
	for i, p := range piled {
		if sent, ok := segment.Parse(p); ok && !sent.Bare() && !withheld[i] {
			t.Fatalf("packet %d would show it the stall", i)
		}
	}
	for got, deadline := 0, time.Now().Add(time.Minute); got < 300; exchange(client, server) {
		n, _ := unix.Read(*s, make([]byte, 300))
		if got += max(n, 0); time.Now().After(deadline) {
			t.Fatalf("%d bytes arrived", got)
		}
	}
}

func TestNoEchoFromBeforeALongFreezeReachesASocketThatResends(t *testing.T) {
	const self, peer, old = addr.ID(1), addr.ID(2), 0xfedc_ba98
	synctest.Test(t, func(t *testing.T) {
		f, w := flow{peer.Addr(), 7, 1000}, NewWatch(self)
		sent := segment.Header{From: netip.AddrPortFrom(self.Addr(), 7), To: netip.AddrPortFrom(peer.Addr(), 1000), Flags: segment.ACK, Seq: 1}.Build('a', 'b')
		w.kept = map[flow]*unacked{f: {segments: []segment.Segment{sent}}}
		w.Late(slices.Values([][]byte{}))
		for _, want := range []uint32{0, old} {
			s, _ := f.toward(self, segment.ACK, 10, 1).Build().Echoing(old)
			delivered := w.Received(s.Packet)
			if echo, _ := s.Echo(); !delivered || echo != want || !slices.Equal(s.Packet, s.Clone().Seal().Packet) {
				t.Errorf("delivered %v, with the echo %#x in place of %#x, or a wrong checksum", delivered, echo, want)
			}
			time.Sleep(staleEchoes)
		}
	})
}
