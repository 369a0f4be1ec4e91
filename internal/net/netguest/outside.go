package netguest

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/wire"
)

// packOutside is pack for a packet to or from outside, which keeps that end's address.
func packOutside(packet []byte, unsummed bool, way wire.Way) (payload []byte) {
	outsider, protocol := [16]byte(packet[atDestination:]), packet[atNextHeader]
	if way == wire.Inward {
		outsider = [16]byte(packet[atSource:])
	}
	kept := [keptHeader]byte(pack(packet, unsummed))
	kept[keptNextHeader] = wire.OutsideMark
	payload = packet[ipHeader-wire.OutsideHeader:]
	_ = append(append(append(payload[:0], kept[:]...), protocol, byte(way)), outsider[:]...)
	return payload
}

// splitOutside is split for such a packet, and gives emit payloads.
func splitOutside(packet []byte, o offload, way wire.Way, emit func(payload []byte)) Drop {
	return splitAt(netns.OutsideMTU, packet, o, true, func(p []byte, unsummed bool) { emit(packOutside(p, unsummed, way)) })
}

// quotedDestination returns the destination of the packet that an ICMP error quotes, which is invalid if it has been
// cut off. It reports false for any other packet.
func quotedDestination(packet []byte) (quoted netip.Addr, isError bool) {
	next, rest := packet[atNextHeader], packet[ipHeader:]
	for next != unix.IPPROTO_ICMPV6 {
		size := 8
		switch {
		case next != unix.IPPROTO_HOPOPTS && next != unix.IPPROTO_ROUTING && next != unix.IPPROTO_DSTOPTS && next != unix.IPPROTO_FRAGMENT:
			return quoted, false
		case len(rest) < size:
			return quoted, true
		case next != unix.IPPROTO_FRAGMENT:
			size += 8 * int(rest[1])
		case rest[2] != 0 || rest[3]>>3 != 0: // a later fragment, which is of no use without the first
			return quoted, false
		}
		next, rest = rest[0], rest[min(size, len(rest)):]
	}
	if len(rest) >= icmpHeader+ipHeader {
		quoted = netip.AddrFrom16([16]byte(rest[icmpHeader+atDestination:]))
	}
	return quoted, len(rest) == 0 || rest[0] < firstInformational
}
