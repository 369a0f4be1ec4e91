package netguest

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

var (
	outsider = netip.MustParseAddr("2001:db8::1")
	// Its second prefix covers the tasks' own.
	someGateway = &Gateway{cfg: GatewayConfig{Prefixes: []netip.Prefix{netip.MustParsePrefix("2001:db8::/32"), netip.MustParsePrefix("fc00::/7")}}}
)

func between(from, to netip.Addr, protocol byte, body ...byte) []byte {
	return slices.Concat([]byte{6 << 4, 0, 0, 0, byte(len(body) >> 8), byte(len(body)), protocol, 64}, from.AsSlice(), to.AsSlice(), body)
}

func TestGatewayAdmitsOnlyItsOutsiders(t *testing.T) {
	task := self.Addr()
	tooBig := func(to netip.Addr) []byte { return append([]byte{2, 7: 0}, between(task, to, unix.IPPROTO_UDP)...) }
	options := []byte{unix.IPPROTO_ICMPV6, 7: 0}
	for name, c := range map[string]struct {
		packet []byte
		want   Drop
	}{
		"an outsider":                  {between(outsider, task, unix.IPPROTO_UDP), dropNone},
		"another prefix":               {between(netip.MustParseAddr("2001:db9::1"), task, unix.IPPROTO_UDP), DropForeignSource},
		"a task's address":             {between(peer.Addr(), task, unix.IPPROTO_UDP), DropForeignSource},
		"for no task":                  {between(outsider, outsider, unix.IPPROTO_UDP), DropNotATask},
		"the reserved protocol":        {between(outsider, task, wire.OutsideMark), DropNotIPv6},
		"a ping":                       {between(outsider, task, unix.IPPROTO_ICMPV6, 128, 0, 0, 0), dropNone},
		"an error about an outsider":   {between(outsider, task, unix.IPPROTO_ICMPV6, tooBig(outsider)...), dropNone},
		"an error about another task":  {between(outsider, task, unix.IPPROTO_ICMPV6, tooBig(peer.Addr())...), DropForeignSource},
		"the same, behind an option":   {between(outsider, task, unix.IPPROTO_DSTOPTS, slices.Concat(options, tooBig(peer.Addr()))...), DropForeignSource},
		"the same, in a later section": {between(outsider, task, unix.IPPROTO_FRAGMENT, slices.Concat(options, tooBig(outsider)[:8])...), DropForeignSource},
	} {
		if _, got := someGateway.admit(c.packet); got != c.want {
			t.Errorf("%s: dropped as %q, want %q", name, got, c.want)
		}
	}
}

func TestOnlyTheAnswerToARepeatedSYNLosesItsEcho(t *testing.T) {
	client, server := netip.AddrPortFrom(outsider, 40000), netip.AddrPortFrom(self.Addr(), 80)
	syn := segment.Header{From: client, To: server, Flags: segment.SYN, Seq: 7}.Build().Packet
	answer := func(flags segment.Flags, ack uint32) []byte {
		timestamps := []byte{1, 1, 8, 10, 7: 5, 11: 9}
		s := segment.Header{From: server, To: client, Flags: flags, Ack: ack}.Build(timestamps...)
		s.Packet[ipHeader+12] += byte(len(timestamps)) << 2
		return s.Seal().Packet
	}
	const accepts = segment.SYN | segment.ACK
	h := new(handshakes)
	if h.note(syn); h.withoutEcho(answer(accepts, 8)) != nil {
		t.Error("a prompt answer was changed")
	}
	if h.note(syn); h.withoutEcho(answer(accepts, 9)) != nil || h.withoutEcho(answer(segment.ACK, 8)) != nil {
		t.Error("another segment was changed")
	}
	s, ok := segment.Parse(h.withoutEcho(answer(accepts, 8)))
	if !ok {
		t.Fatal("a late answer was left alone")
	}
	clock, _ := s.Timestamp()
	if echo, _ := s.Echo(); clock != 5 || echo != 0 {
		t.Errorf("its clock is %d and its echo %d", clock, echo)
	}
	first, _ := segment.Parse(syn)
	h.note(first.Carrying(first.Seq(), segment.RST, nil).Packet)
	if h.note(syn); h.withoutEcho(answer(accepts, 8)) != nil {
		t.Error("the answer to a SYN that was prompted was changed")
	}
}

func TestAGatewayKnowsTheSegmentsThatCouldOpenAConnectionAgain(t *testing.T) {
	h := new(handshakes)
	header := segment.Header{From: netip.AddrPortFrom(outsider, 40000), To: netip.AddrPortFrom(self.Addr(), 80), Flags: segment.SYN, Seq: 7}
	h.note(header.Build().Packet)
	for other := range uint32(1000) {
		header.Seq = 1000 + other
		h.note(header.Build().Packet)
	}
	for other := range uint32(1000) {
		if h.find(header.From, header.To, 1000+other) == nil {
			t.Fatalf("SYN %d of a burst of 1,000 was forgotten", other)
		}
	}
	for seq, want := range map[uint32]bool{7: false, 8: true, 11: true, 12: false} {
		header.Flags, header.Seq = segment.ACK, seq
		if got := h.opens(header.Build(1).Packet); got != want {
			t.Errorf("at %d after a SYN at 7: %v", seq, got)
		}
	}
}

func FuzzGateway(f *testing.F) {
	for seed := range uint64(4) {
		_, p, o := someLarge(seed, 8)
		copy(p[atSource:], outsider.AsSlice())
		f.Add(p, o.flags, o.kind, min(o.segment, 1000), o.sumStart, o.sumOffset)
	}
	p := between(self.Addr(), outsider, unix.IPPROTO_HOPOPTS, make([]byte, netns.OutsideMTU-ipHeader)...)
	f.Add(p, uint8(0), uint8(0), uint16(0), uint16(0), uint16(0))
	f.Add(packOutside(bytes.Clone(p), false, wire.Inward), uint8(0), uint8(0), uint16(0), uint16(0), uint16(0))
	j := new(joiner)
	f.Fuzz(func(t *testing.T, data []byte, flags, kind uint8, segment, start, field uint16) {
		travels := func(way wire.Way, from, to addr.ID) {
			splitAt(netns.OutsideMTU, bytes.Clone(data), offload{flags, kind, 0, segment, start, field}, true, func(p []byte, unsummed bool) {
				want := bytes.Clone(p)
				payload := packOutside(p, unsummed, way)
				if len(payload) > wire.MaxPayload || !isPacket(payload) || wire.WayOf(payload) != way || !bytes.Equal(appendUnpacked(nil, from, to, payload), want) {
					t.Fatalf("%x travels as %x", want, payload)
				}
			})
		}
		if to, why := someGateway.admit(data); why == dropNone {
			travels(wire.Inward, peer, to)
		} else {
			appendICMPError(nil, data, why)
		}
		// Nothing that a task sends looks like a gateway's.
		if to, why := addressee(self, data); why == dropNone && to == wire.ToOutside {
			travels(wire.Outward, self, peer)
		} else if why == dropNone && wire.WayOf(pack(bytes.Clone(data), false)) != wire.Between {
			t.Fatalf("%x passes for a packet through a gateway", data)
		}
		// Nothing that a gateway sends looks like a task's.
		if isPacket(data) && len(data) <= wire.MaxPayload && wire.WayOf(data) == wire.Inward {
			j.begin(peer, self, data, true)
			j.join(peer, data)
			if _, p := j.finish(); !addr.IsOutside(netip.AddrFrom16([16]byte(p[atSource:]))) {
				t.Fatalf("%x arrives as %x", data, p)
			}
		}
	})
}

func udpPayload(from, to netip.Addr, way wire.Way) []byte {
	return packOutside(between(from, to, unix.IPPROTO_UDP, 0, 1, 0, 2, 0, 9, 0, 0, 'x'), true, way)
}

// A host's list of gateways may be stale, and an outsider may address a gateway's own task through another.
func TestEachEndTakesOnlyItsOwnWay(t *testing.T) {
	q := &queue{gateway: &Gateway{cfg: someGateway.cfg}}
	q.Deliver(time.Time{}, peer, 0, udpPayload(outsider, self.Addr(), wire.Inward))
	q.Deliver(time.Time{}, peer, 0, pack(packet(peer, self, unix.IPPROTO_UDP, 60), false))
	q.Deliver(time.Time{}, peer, 0, udpPayload(peer.Addr(), netip.MustParseAddr("2001:db9::1"), wire.Outward))
	if ways, strangers := q.gateway.drops[DropNotIPv6].Load(), q.gateway.drops[DropNotATask].Load(); ways != 2 || strangers != 1 {
		t.Errorf("the gateway dropped %d packets for their way, and %d for their address", ways, strangers)
	}
	g := &guest{runtime: new(Runtime), waking: true, room: new(fixedRoom(1 << 20))}
	g.Deliver(time.Time{}, peer, 0, udpPayload(peer.Addr(), outsider, wire.Outward))
	g.Deliver(time.Time{}, peer, 0, udpPayload(outsider, self.Addr(), wire.Inward))
	if len(g.waiting) != 1 || wire.WayOf(g.waiting[0].payload) != wire.Inward {
		t.Errorf("the task took %v", g.waiting)
	}
}

func TestTwoOutsidersPacketsAreNotJoined(t *testing.T) {
	j := new(joiner)
	j.begin(peer, self, udpPayload(outsider, self.Addr(), wire.Inward), true)
	if j.join(peer, udpPayload(outsider.Next(), self.Addr(), wire.Inward)) || !j.join(peer, udpPayload(outsider, self.Addr(), wire.Inward)) {
		t.Error("packets are not joined by their outside address")
	}
}
