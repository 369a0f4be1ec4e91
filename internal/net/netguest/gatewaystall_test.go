package netguest

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

func TestAGatewayMarksTheOpeningsThatWaitedThroughItsStall(t *testing.T) {
	from := func(port uint16, flags segment.Flags, seq uint32, data ...byte) []byte {
		h := segment.Header{From: netip.AddrPortFrom(outsider, port), To: netip.AddrPortFrom(self.Addr(), 80), Flags: flags, Seq: seq}
		return h.Build(data...).Packet
	}
	for name, c := range map[string]struct {
		gap     time.Duration
		backlog [][]byte
		late    []bool // in the order in which they are sent
	}{
		"a SYN after a pulse":           {pulseEvery, [][]byte{from(2, segment.SYN, 7)}, []bool{false}},
		"a first segment after a pulse": {pulseEvery, [][]byte{from(1, segment.ACK, 8, 'x')}, []bool{false}},
		"a SYN":                         {stalledAfter, [][]byte{from(2, segment.SYN, 7)}, []bool{true}},
		"a server's answer":             {stalledAfter, [][]byte{from(2, segment.SYN|segment.ACK, 7)}, []bool{true}},
		"a SYN that was repeated": {
			time.Second, [][]byte{from(2, segment.SYN, 7), from(3, segment.SYN, 7), from(2, segment.SYN, 7)}, []bool{false, true, false},
		},
		"the end of a handshake, a first segment and a later one": {
			stalledAfter, [][]byte{from(1, segment.ACK, 8), from(1, segment.ACK, 8, 'x'), from(1, segment.ACK, 100, 'x')}, []bool{true, false},
		},
		"the end of a handshake alone":  {stalledAfter, [][]byte{from(1, segment.ACK, 8)}, []bool{false}},
		"a segment after a short first": {stalledAfter, [][]byte{from(1, segment.ACK, 11, 'x')}, []bool{false}},
	} {
		h, s, now := new(handshakes), new(stallWatch), time.Unix(1, 0)
		turn := func(packets ...[]byte) (late []bool) {
			s.begin(now)
			for _, packet := range packets {
				h.note(packet)
				opening, isLate := s.lateOpening(h, packet)
				payload := packOutside(bytes.Clone(packet), false, wire.Inward)
				if !isLate || !s.holds(self, opening, payload) {
					late = append(late, wire.IsLateOpening(payload))
				}
			}
			for _, held := range s.end(now, h, false) {
				late = append(late, wire.IsLateOpening(held.payload))
			}
			return late
		}
		turn(from(1, segment.SYN, 7))
		now = now.Add(c.gap)
		if late := turn(c.backlog...); !slices.Equal(late, c.late) {
			t.Errorf("%s: the marks are %v, want %v", name, late, c.late)
		}
		if late := turn(from(9, segment.SYN, 7)); !slices.Equal(late, []bool{false}) {
			t.Errorf("%s: a SYN after the backlog has the marks %v", name, late)
		}
	}
}

func TestADeviceThatNeverEmptiesHoldsNoSYNForLong(t *testing.T) {
	h, now := new(handshakes), time.Unix(1, 0)
	s := stallWatch{turned: now.Add(-stalledAfter)}
	syn := segment.Header{From: netip.AddrPortFrom(outsider, 1), To: netip.AddrPortFrom(self.Addr(), 80), Flags: segment.SYN}.Build()
	s.begin(now)
	s.holds(self, syn, packOutside(bytes.Clone(syn.Packet), false, wire.Inward))
	if early, due := s.end(now, h, true), s.end(now.Add(backlogLasts), h, true); len(early) != 0 || len(due) != 1 {
		t.Errorf("%d were sent at once, and %d later", len(early), len(due))
	}
}
