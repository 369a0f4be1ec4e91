// Package segment reads and builds IPv6 packets that carry TCP. It imports nothing of Perch's.
package segment

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"perch.example/perch/internal/base/checksum"
)

// Flags are a TCP header's.
type Flags uint8

// The flags that matter here.
const (
	FIN Flags = 1 << iota
	SYN
	RST
	PSH
	ACK
	URG
)

const (
	ipHeader, tcpHeader = 40, 20
	protocolTCP         = 6

	optionEnd, optionNop, optionSACK, optionTimestamps = 0, 1, 5, 8
	// optionUnknown is for experiments (RFC 4727), and a receiver skips it.
	optionUnknown = 253
)

var be = binary.BigEndian

// A Segment is an IPv6 packet with a whole TCP header. It shares the packet's memory.
type Segment struct {
	Packet []byte
	at     int // where the TCP header starts
}

// Parse reports false for any other packet, and for a fragment. It ignores the checksum and the length field.
func Parse(packet []byte) (Segment, bool) {
	const hopByHop, routing, destination = 0, 43, 60
	if len(packet) < ipHeader+tcpHeader || packet[0]>>4 != 6 {
		return Segment{}, false
	}
	next, s := packet[6], Segment{packet, ipHeader}
	for (next == hopByHop || next == routing || next == destination) && s.at+2 <= len(packet) {
		next, s.at = packet[s.at], s.at+8+8*int(packet[s.at+1])
	}
	if next != protocolTCP || s.at+tcpHeader > len(packet) || s.dataAt() < s.at+tcpHeader || s.dataAt() > len(packet) {
		return Segment{}, false
	}
	return s, true
}

// A Header describes a segment without options.
type Header struct {
	From, To netip.AddrPort
	Flags    Flags
	Seq, Ack uint32
	Window   uint16
}

// Build returns a sealed segment.
func (h Header) Build(data ...byte) Segment {
	from, to := h.From.Addr().As16(), h.To.Addr().As16()
	p := append(make([]byte, 0, ipHeader+tcpHeader+len(data)), 6<<4, 0, 0, 0, 0, 0, protocolTCP, 64)
	p = be.AppendUint16(be.AppendUint16(append(append(p, from[:]...), to[:]...), h.From.Port()), h.To.Port())
	p = be.AppendUint16(append(be.AppendUint32(be.AppendUint32(p, h.Seq), h.Ack), tcpHeader<<2, byte(h.Flags)), h.Window)
	return Segment{append(append(p, 0, 0, 0, 0), data...), ipHeader}.Seal()
}

// BuildSACK returns a sealed segment that acknowledges a block selectively.
func (h Header) BuildSACK(b Block) Segment {
	const size = 12
	option := be.AppendUint32(be.AppendUint32([]byte{optionNop, optionNop, optionSACK, size - 2}, b.Start), b.End)
	s := h.Build(option...)
	s.Packet[s.at+12] = (tcpHeader + size) << 2
	return s.Seal()
}

// BuildTimed returns a sealed segment with timestamps.
func (h Header) BuildTimed(clock, echo uint32) Segment {
	s := h.Build()
	s.Packet = be.AppendUint32(be.AppendUint32(append(s.Packet, optionNop, optionNop, optionTimestamps, 10), clock), echo)
	s.Packet[ipHeader+12] = byte(len(s.Packet)-ipHeader) << 2
	return s.Seal()
}

func (s Segment) dataAt() int { return s.at + int(s.Packet[s.at+12]>>4)*4 }

// From returns the source.
func (s Segment) From() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(s.Packet[8:])), be.Uint16(s.Packet[s.at:]))
}

// To returns the destination.
func (s Segment) To() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(s.Packet[24:])), be.Uint16(s.Packet[s.at+2:]))
}

// Seq returns the sequence number.
func (s Segment) Seq() uint32 { return be.Uint32(s.Packet[s.at+4:]) }

// Ack returns the acknowledgement number.
func (s Segment) Ack() uint32 { return be.Uint32(s.Packet[s.at+8:]) }

// Window returns the window, unscaled.
func (s Segment) Window() uint16 { return be.Uint16(s.Packet[s.at+14:]) }

// Flags returns all the flags.
func (s Segment) Flags() Flags { return Flags(s.Packet[s.at+13]) }

// Has reports whether any of the flags is set.
func (s Segment) Has(f Flags) bool { return s.Flags()&f != 0 }

// Data returns what follows the headers.
func (s Segment) Data() []byte { return s.Packet[s.dataAt():] }

// DataEnd returns the sequence number after the data.
func (s Segment) DataEnd() uint32 { return s.Seq() + uint32(len(s.Data())) }

// End returns the acknowledgement that covers the data and the FIN.
func (s Segment) End() uint32 { return s.DataEnd() + uint32(s.Flags()&FIN) }

// Bare reports whether the segment takes up no sequence number.
func (s Segment) Bare() bool { return len(s.Data()) == 0 && !s.Has(SYN|FIN) }

func (s Segment) timestampsAt() int { return s.optionAt(optionTimestamps, 10) }

// optionAt returns where an option of at most some size starts, or zero. It has room for two numbers.
func (s Segment) optionAt(kind byte, most int) int {
	for i, end := s.at+tcpHeader, s.dataAt(); i+1 < end && s.Packet[i] != optionEnd; {
		switch size := int(s.Packet[i+1]); {
		case s.Packet[i] == optionNop:
			i++
		case size < 2 || i+size > end:
			return 0
		case s.Packet[i] == kind && 10 <= size && size <= most:
			return i
		default:
			i += size
		}
	}
	return 0
}

// Timestamp returns the sender's clock, if the segment has it.
func (s Segment) Timestamp() (clock uint32, ok bool) {
	if at := s.timestampsAt(); at != 0 {
		return be.Uint32(s.Packet[at+2:]), true
	}
	return 0, false
}

// HasOptionsOfLinux reports whether a SYN has its timestamps where Linux puts them, after only the segment size and SACK.
func (s Segment) HasOptionsOfLinux() bool { return s.timestampsAt() == s.at+tcpHeader+6 }

// Echo returns the receiver's clock as the sender last saw it, if the segment has timestamps.
func (s Segment) Echo() (clock uint32, ok bool) {
	if at := s.timestampsAt(); at != 0 {
		return be.Uint32(s.Packet[at+6:]), true
	}
	return 0, false
}

// ClearEcho makes that zero, which the receiver takes for none, in place. The unused urgent pointer keeps the packet's sum.
func (s Segment) ClearEcho() {
	at, urgent := s.timestampsAt(), s.Packet[s.at+18:]
	if at == 0 || at%2 != 0 || s.Has(URG) {
		return
	}
	sum := uint32(be.Uint16(urgent)) + uint32(be.Uint16(s.Packet[at+6:])) + uint32(be.Uint16(s.Packet[at+8:]))
	be.PutUint16(urgent, uint16(sum%0xffff))
	clear(s.Packet[at+6 : at+10])
}

// Renumber gives a segment without urgent data another sequence number, in place. The urgent pointer keeps the packet's sum.
func (s Segment) Renumber(seq uint32) {
	if s.Has(URG) {
		return
	}
	old, urgent := s.Seq(), s.Packet[s.at+18:]
	sum := uint32(be.Uint16(urgent)) + old>>16 + old&0xffff + ^seq>>16 + ^seq&0xffff
	be.PutUint16(urgent, uint16(sum%0xffff))
	be.PutUint32(s.Packet[s.at+4:], seq)
}

// RaiseTimestamp makes the sender's clock at least the given one, in place, and seals the segment if it was not.
func (s Segment) RaiseTimestamp(clock uint32) {
	if old, ok := s.Timestamp(); ok && Before(old, clock) {
		be.PutUint32(s.Packet[s.timestampsAt()+2:], clock)
		s.Seal()
	}
}

// HideTimestamps turns that option into one that the receiver skips, in place. The packet's sum stays the same,
// so its checksum stays right, even if it is unfinished.
func (s Segment) HideTimestamps() Segment { return s.hide(s.timestampsAt()) }

// HideTimestampsOf is HideTimestamps for TCP without an IP header. It leaves a SYN alone, whose option turns them on.
func HideTimestampsOf(tcp []byte) {
	if s := (Segment{Packet: tcp}); len(tcp) >= tcpHeader && s.dataAt() <= len(tcp) && !s.Has(SYN) {
		s.HideTimestamps()
	}
}

// SentAt is Timestamp, even if that has been hidden.
func (s Segment) SentAt() (clock uint32, ok bool) {
	at := s.optionAt(optionUnknown, 10)
	if at == 0 {
		return s.Timestamp()
	}
	low := (uint32(be.Uint16(s.Packet[at+4:])) + (optionUnknown-optionTimestamps)<<8) % 0xffff
	return uint32(be.Uint16(s.Packet[at+2:]))<<16 | low, true
}

// A Block is the sequence numbers from Start up to End.
type Block struct{ Start, End uint32 }

// Within reports whether outer has all of the block.
func (b Block) Within(outer Block) bool {
	return !Before(b.Start, outer.Start) && !Before(outer.End, b.End)
}

func (s Segment) sackAt() int { return s.optionAt(optionSACK, 34) }

// SACK returns the blocks that the segment acknowledges selectively.
func (s Segment) SACK() (blocks []Block) {
	if at := s.sackAt(); at != 0 {
		for rest := s.Packet[at+2 : at+int(s.Packet[at+1])]; len(rest) >= 8; rest = rest[8:] {
			blocks = append(blocks, Block{be.Uint32(rest), be.Uint32(rest[4:])})
		}
	}
	return blocks
}

// HideSACK is HideTimestamps for a selective acknowledgement.
func (s Segment) HideSACK() Segment { return s.hide(s.sackAt()) }

func (s Segment) hide(at int) Segment {
	if at != 0 {
		// This word is aligned as the option's kind is, so it can give up what that gains.
		word := int(be.Uint16(s.Packet[at+4:])) - (optionUnknown-int(s.Packet[at]))<<8
		s.Packet[at] = optionUnknown
		be.PutUint16(s.Packet[at+4:], uint16((word+0xffff)%0xffff))
	}
	return s
}

// Echoing returns a segment's acknowledgement alone, sealed, with another echo of its receiver's clock and no other option.
// It reports false if the segment has no timestamps.
func (s Segment) Echoing(echo uint32) (Segment, bool) {
	clock, ok := s.Timestamp()
	return Header{s.From(), s.To(), ACK, s.Seq(), s.Ack(), s.Window()}.BuildTimed(clock, echo), ok
}

// WithEcho returns a sealed copy with another echo of its receiver's clock, if it has timestamps.
func (s Segment) WithEcho(echo uint32) Segment {
	s = s.Clone()
	if at := s.timestampsAt(); at != 0 {
		be.PutUint32(s.Packet[at+6:], echo)
	}
	return s.Seal()
}

// Clone returns a copy.
func (s Segment) Clone() Segment { return Segment{slices.Clone(s.Packet), s.at} }

// Carrying returns a sealed copy of the headers, with other flags and contents.
func (s Segment) Carrying(seq uint32, flags Flags, data []byte) Segment {
	s.Packet = slices.Concat(s.Packet[:s.dataAt()], data)
	be.PutUint32(s.Packet[s.at+4:], seq)
	s.Packet[s.at+13] = byte(flags)
	return s.Seal()
}

// Split returns sealed copies of at most mtu bytes, which together are the segment.
func (s Segment) Split(mtu int) []Segment { return s.Parts(s.Data(), mtu) }

// Parts is Split with other data, of any length.
func (s Segment) Parts(data []byte, mtu int) (parts []Segment) {
	seq, room := s.Seq(), max(mtu-s.dataAt(), 1)
	for ; len(data) > room; seq, data = seq+uint32(room), data[room:] {
		parts = append(parts, s.Carrying(seq, s.Flags()&^(FIN|PSH), data[:room]))
	}
	return append(parts, s.Carrying(seq, s.Flags(), data))
}

// Seal sets the length and the checksum, in place.
func (s Segment) Seal() Segment {
	be.PutUint16(s.Packet[4:], uint16(len(s.Packet)-ipHeader))
	be.PutUint16(s.Packet[s.at+16:], 0)
	be.PutUint16(s.Packet[s.at+16:], ^s.sum())
	return s
}

// NoRoute returns the ICMP error with which the destination would say that a small segment found no route.
func (s Segment) NoRoute() []byte {
	const protocolICMP, unreachable = 58, 1
	p := slices.Concat(s.Packet[:8], s.Packet[24:ipHeader], s.Packet[8:24], []byte{unreachable, 7: 0}, s.Packet)
	be.PutUint16(p[4:], uint16(len(p)-ipHeader))
	p[6] = protocolICMP
	be.PutUint16(p[ipHeader+2:], ^Segment{p, ipHeader}.sumAs(protocolICMP))
	return p
}

// sum is 0xffff if the checksum is right.
func (s Segment) sum() uint16 { return s.sumAs(protocolTCP) }

func (s Segment) sumAs(protocol int) uint16 {
	pseudoHeader := checksum.Add(uint64(protocol+len(s.Packet)-s.at), s.Packet[8:ipHeader])
	return checksum.Add(uint64(pseudoHeader), s.Packet[s.at:])
}

// Before compares sequence numbers, or timestamps.
func Before(a, b uint32) bool { return int32(a-b) < 0 }
