package ipv4

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/checksum"
)

// This follows RFC 7915, for TCP, UDP and ICMP.

const (
	header4, header6, fragmentHeader, udpHeader = 20, 40, 8, 8
	// Growth is the most that a packet gains as IPv6.
	Growth = header6 + fragmentHeader - header4

	moreFragments, offsetMask = 0x2000, 0x1fff
)

// A packet is one of either family, taken apart.
type packet struct {
	from, to              netip.Addr
	class, hops, protocol byte
	id                    uint32
	fragment              uint16 // as in IPv4, so zero for a whole packet
	length                int    // of the body, which is shorter in a quote
	body                  []byte
}

// Is reports whether a packet claims to be IPv4.
func Is(packet []byte) bool { return len(packet) > 0 && packet[0]>>4 == 4 }

func parse(b []byte, quoted bool) (p packet, ok bool) {
	switch {
	case Is(b) && b[0]&15 >= header4/4 && len(b) >= int(b[0]&15)*4:
		start := int(b[0]&15) * 4
		p = packet{
			from: netip.AddrFrom4([4]byte(b[12:])), to: netip.AddrFrom4([4]byte(b[16:])), class: b[1], hops: b[8], protocol: b[9],
			id: uint32(be.Uint16(b[4:])), fragment: be.Uint16(b[6:]) & (moreFragments | offsetMask), length: int(be.Uint16(b[2:])) - start, body: b[start:],
		}
	case len(b) >= header6 && b[0]>>4 == 6:
		p = packet{
			from: netip.AddrFrom16([16]byte(b[8:])), to: netip.AddrFrom16([16]byte(b[24:])), class: b[0]<<4 | b[1]>>4, hops: b[7], protocol: b[6],
			length: int(be.Uint16(b[4:])), body: b[header6:],
		}
		if f := p.body; p.protocol == unix.IPPROTO_FRAGMENT && len(f) >= fragmentHeader {
			p.protocol, p.id, p.fragment = f[0], be.Uint32(f[4:]), be.Uint16(f[2:])>>3|uint16(f[3]&1)*moreFragments
			p.length, p.body = p.length-fragmentHeader, f[fragmentHeader:]
		}
	default:
		return p, false
	}
	if quoted && p.length >= 0 {
		p.body = p.body[:min(p.length, len(p.body))]
		return p, true
	}
	return p, p.length == len(p.body)
}

func (p packet) first() bool { return p.fragment&offsetMask == 0 }

func (p packet) isICMP() bool {
	return p.protocol == unix.IPPROTO_ICMP && p.from.Is4() || p.protocol == unix.IPPROTO_ICMPV6 && p.from.Is6()
}

// atChecksum returns its offset in the body.
func (p packet) atChecksum() int {
	switch p.protocol {
	case unix.IPPROTO_TCP:
		return 16
	case unix.IPPROTO_UDP:
		return 6
	}
	return 2
}

// build puts it together in a buffer, which may hold its body.
func (p packet) build(b []byte) []byte {
	h := make([]byte, 0, header6+fragmentHeader)
	if p.from.Is4() {
		if p.fragment == 0 {
			p.id = rand.Uint32() // a router may cut it up
		}
		h = be.AppendUint16(append(h, 4<<4|header4/4, p.class), uint16(header4+p.length))
		h = be.AppendUint16(be.AppendUint16(h, uint16(p.id^p.id>>16)), p.fragment)
		h = p.appendAddresses(append(h, p.hops, p.protocol, 0, 0))
		be.PutUint16(h[10:], ^checksum.Add(0, h))
	} else {
		h = p.appendAddresses(append(h, 6<<4|p.class>>4, p.class<<4, 0, 0, 0, 0, p.protocol, p.hops))
		if p.fragment != 0 {
			h = be.AppendUint32(be.AppendUint16(append(h, p.protocol, 0), p.fragment<<3|p.fragment/moreFragments), p.id)
			h[6] = unix.IPPROTO_FRAGMENT
		}
		be.PutUint16(h[4:], uint16(len(h)-header6+p.length))
	}
	b = slices.Grow(b[:0], len(h)+len(p.body))[:len(h)+len(p.body)]
	copy(b[len(h):], p.body)
	copy(b, h)
	return b
}

func (p packet) appendAddresses(b []byte) []byte {
	from, to, skip := p.from.As16(), p.to.As16(), 16-p.from.BitLen()/8
	return append(append(b, from[skip:]...), to[skip:]...)
}

func (p packet) pseudoHeader() uint16 {
	return checksum.Add(uint64(p.protocol)+uint64(p.length), p.appendAddresses(make([]byte, 0, 32)))
}

// A Mapper returns an address of the other family, or else the zero Addr.
type Mapper func(netip.Addr) netip.Addr

// Translate turns a packet into the other family, in place if there is room, or returns nil and leaves it as it was. An
// unsummed one has only its pseudo-header in its checksum.
func Translate(b []byte, unsummed bool, other Mapper) []byte {
	return translation{other: other, unsummed: unsummed}.apply(b)
}

type translation struct {
	other            Mapper
	unsummed, quoted bool
}

func (t translation) apply(b []byte) []byte {
	old, ok := parse(b, t.quoted)
	if !ok || header4+old.length > 0xffff {
		return nil
	}
	p := old
	if p.from, p.to = t.other(p.from), t.other(p.to); !p.from.IsValid() || !p.to.IsValid() {
		return nil
	}
	switch {
	case old.isICMP():
		ok = p.fragment == 0 && !t.unsummed && t.icmp(&p)
	case p.protocol == unix.IPPROTO_TCP || p.protocol == unix.IPPROTO_UDP:
		ok = !p.first() || t.resum(old, p)
	default:
		ok = false
	}
	if !ok {
		return nil
	}
	return p.build(b)
}

// resum makes a checksum cover the new addresses.
func (t translation) resum(old, p packet) bool {
	at := p.atChecksum()
	if len(p.body) < at+2 {
		return t.quoted
	}
	sum, change := be.Uint16(p.body[at:]), uint64(^old.pseudoHeader())+uint64(p.pseudoHeader())
	switch {
	case t.unsummed:
		sum = checksum.Add(uint64(sum)+change, nil)
	case sum != 0 || p.protocol == unix.IPPROTO_TCP:
		sum = ^checksum.Add(uint64(^sum)+change, nil)
	case p.fragment == 0: // only IPv4 allows a datagram without one
		sum = ^checksum.Add(uint64(p.pseudoHeader()), p.body)
	default:
		return false
	}
	be.PutUint16(p.body[at:], cmp.Or(sum, 0xffff))
	return true
}
