package segment

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
)

var header = Header{netip.MustParseAddrPort("[fd00::1]:1000"), netip.MustParseAddrPort("[fd00::2]:7"), FIN | ACK, 1<<32 - 5, 9, 512}

// sum is RFC 1071's, a word at a time.
func sum(s Segment) (total int) {
	for i, b := range slices.Concat(s.Packet[8:ipHeader], s.Packet[s.at:]) {
		total += int(b) << (8 * (1 - i%2))
	}
	return (total + protocolTCP + len(s.Packet) - s.at) % 0xffff
}

func TestAHiddenClockCanStillBeRead(t *testing.T) {
	for _, clock := range []uint32{1, 0x1234f500, 0x12340001, 0x7ffffffe} {
		s, _ := header.Build().Echoing(9)
		s.RaiseTimestamp(clock)
		HideTimestampsOf(s.Packet[ipHeader:])
		_, shown := s.Timestamp()
		if got, ok := s.SentAt(); shown || !ok || got != clock || sum(s) != 0 {
			t.Errorf("%#x became %#x in %x", clock, got, s.Packet)
		}
	}
}

func TestRenumberingKeepsTheSum(t *testing.T) {
	for _, seq := range []uint32{0, 1, 0xffff, 0x12345678, 1<<32 - 6} {
		s := header.Build()
		s.Renumber(seq)
		if s.Seq() != seq || sum(s) != 0 {
			t.Errorf("%#x gave %x", seq, s.Packet)
		}
	}
}

func FuzzSegment(f *testing.F) {
	f.Add(header.Build(bytes.Repeat([]byte{0xfe}, 101)...).Packet)
	for nops := range 3 { // an option at an odd offset too
		options := slices.Concat(bytes.Repeat([]byte{optionNop}, nops), []byte{optionTimestamps, 10, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0})
		p := header.Build(append(options[:12], "data"...)...).Packet
		p[ipHeader+12] = 8 << 4
		f.Add(p)
		f.Add(bytes.Replace(p, []byte{optionTimestamps, 10}, []byte{optionSACK, 10}, 1))
		f.Add(slices.Concat(p[:6], []byte{60}, p[7:ipHeader], []byte{protocolTCP, 0, 1, 4, 0, 0, 0, 0}, p[ipHeader:]))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		HideTimestampsOf(bytes.Clone(packet))
		s, ok := Parse(bytes.Clone(packet))
		if !ok || len(packet) > 1<<16 {
			return
		}
		clock, stamped := s.Timestamp()
		ack, ok := s.Echoing(77)
		if got, _ := ack.Timestamp(); ok != stamped || sum(ack) != 0 || !ack.Bare() || ack.Ack() != s.Ack() || got != clock || be.Uint32(ack.Packet[ack.dataAt()-4:]) != 77 {
			t.Errorf("%x does not echo %x", ack.Packet, packet)
		}
		at, was := s.optionAt(optionSACK, 34), sum(s)
		if s.HideSACK(); sum(s) != was || at != 0 && s.optionAt(optionSACK, 34) == at {
			t.Errorf("hiding a SACK made %x of %x", s.Packet, packet)
		}
		at = s.timestampsAt()
		if s.HideTimestamps(); sum(s) != was || at != 0 && s.timestampsAt() == at {
			t.Errorf("hiding timestamps made %x of %x", s.Packet, packet)
		}
		next, data := s.Seq(), []byte{}
		parts := s.Split(s.dataAt() + 7)
		for _, p := range parts {
			if sum(p) != 0 || p.Seq() != next || len(p.Data()) > 7 || p.From() != s.From() || p.To() != s.To() {
				t.Errorf("%x is no part of %x", p.Packet, packet)
			}
			next, data = p.End(), append(data, p.Data()...)
		}
		if next != s.End() || !bytes.Equal(data, s.Data()) {
			t.Errorf("the parts of %x end at %d, with %x", packet, next, data)
		}
	})
}
