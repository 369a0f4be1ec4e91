package netguest

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/checksum"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/wire"
)

// A payload is an IPv6 packet without what the Data message already says:
//
//	top of flow label 4 bits | unsummed 1 bit | zero 3 bits | class u8 | rest of flow label u16 | next header u8 | hop limit u8 | the rest
//
// The receiver writes both addresses from the identifiers that the agents vouch for. So a full packet
// fits a datagram, and there is no field in which a task could name another as the source. A payload to or from
// outside has a longer header, with that end's address: see wire.OutsideMark.
//
// An unsummed packet is TCP or UDP whose checksum the sender's kernel left to its device. The seal protects it
// on the way, and the receiver's kernel is told so. Neither host then reads its data.
const (
	ipHeader   = 40
	keptHeader = ipHeader - netns.Elided

	keptNextHeader = 4

	unsummedBit = 0x08

	icmpHeader, firstInformational = 8, 128
)

// Offsets in an IPv6 header, and in a TCP or UDP header.
const (
	atLength, atNextHeader, atHopLimit, atSource, atDestination = 4, 6, 7, 8, 24

	atPortsEnd                               = 4
	atUDPLength, atUDPChecksum, atUDPEnd     = 4, 6, 8
	atSequence, atAck, atDataOffset, atFlags = 4, 8, 12, 13
	atWindow, atTCPChecksum, atUrgent        = 14, 16, 18
	atOptions                                = 20
)

// TCP's flags, as splitting and joining need them.
const bitFIN, bitSYN, bitRST, bitPSH, bitACK, bitURG, bitCWR = 0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x80

// Drop is a reason for discarding a packet.
type Drop uint8

// The reasons.
const (
	dropNone          Drop = iota
	DropNotIPv6            // from a task or for one
	DropForeignSource      // from an address that is not the task's
	DropNotATask           // to an address that is no task's, and that no gateway could pass
	DropTooBig             // the task has raised its MTU
	DropDetached           // for a task with no namespace
	DropDevice             // the device would not pass it
	DropMissLimit          // from outside, beyond the rate of packets for tasks that are not cached
	DropUntranslated       // it has no form in the other family of IP
	dropEnd
	// peerGone is not counted: the packet has been sent, to a task that is deleted or lost.
	peerGone
)

func (d Drop) String() string {
	return [dropEnd]string{"", "not_ipv6", "foreign_source", "not_a_task", "over_mtu", "no_namespace", "device", "miss_limit", "untranslated"}[d]
}

func isIPv6(packet []byte) bool {
	return len(packet) >= ipHeader && packet[0]>>4 == 6 && int(binary.BigEndian.Uint16(packet[atLength:])) == len(packet)-ipHeader &&
		packet[atNextHeader] != wire.OutsideMark
}

// addressee returns the task that another's packet is for, or wire.ToOutside.
func addressee(self addr.ID, packet []byte) (addr.ID, Drop) {
	switch {
	case ipv4.Is(packet):
		return 0, DropUntranslated
	case !isIPv6(packet):
		return 0, DropNotIPv6
	case netip.AddrFrom16([16]byte(packet[atSource:])) != self.Addr():
		return 0, DropForeignSource
	}
	destination := netip.AddrFrom16([16]byte(packet[atDestination:]))
	if to, ok := addr.IDFrom(destination); ok {
		return to, dropNone
	} else if addr.IsOutside(destination) {
		return wire.ToOutside, dropNone
	}
	return 0, DropNotATask
}

// pack turns a packet into a payload, in place.
func pack(packet []byte, unsummed bool) (payload []byte) {
	payload = packet[netns.Elided:]
	*(*[keptHeader]byte)(payload) = [...]byte{packet[1] << 4, packet[0]<<4 | packet[1]>>4, packet[2], packet[3], packet[atNextHeader], packet[atHopLimit]}
	if unsummed {
		payload[0] |= unsummedBit
	}
	return payload
}

func isPacket(payload []byte) bool {
	if len(payload) < keptHeader || !wire.IsIP(payload) {
		return false
	}
	if payload[keptNextHeader] == wire.OutsideMark {
		if way := wire.WayOf(payload); way != wire.Outward && way != wire.Inward || !addr.IsOutside(wire.Outsider(payload)) {
			return false
		}
	}
	protocol, size := keptOf(payload)
	return !isUnsummed(payload) || transportHeader(protocol, payload[size:]) > 0
}

// keptOf returns a payload's next header, and where that starts.
func keptOf(payload []byte) (protocol byte, size int) {
	if payload[keptNextHeader] == wire.OutsideMark {
		return payload[keptHeader], wire.OutsideHeader
	}
	return payload[keptNextHeader], keptHeader
}

func isUnsummed(payload []byte) bool { return payload[0]&unsummedBit != 0 }

// appendUnpacked undoes pack, for a payload that isPacket. It leaves an unsummed packet so.
func appendUnpacked(b []byte, from, to addr.ID, payload []byte) []byte {
	source, destination := from.Addr().As16(), to.Addr().As16()
	protocol, size := keptOf(payload)
	if way := wire.WayOf(payload); way == wire.Inward {
		source = wire.Outsider(payload).As16()
	} else if way == wire.Outward {
		destination = wire.Outsider(payload).As16()
	}
	b = append(b, 6<<4|payload[1]>>4, payload[1]<<4|payload[0]>>4, payload[2], payload[3])
	b = binary.BigEndian.AppendUint16(b, uint16(len(payload)-size))
	b = append(b, protocol, payload[5])
	b = append(append(b, source[:]...), destination[:]...)
	return append(b, payload[size:]...)
}

// transportHeader returns the length of the TCP or UDP header that starts b, or zero if there is no whole one.
func transportHeader(protocol byte, b []byte) int {
	switch {
	case protocol == unix.IPPROTO_UDP && len(b) >= atUDPEnd:
		return atUDPEnd
	case protocol == unix.IPPROTO_TCP && len(b) >= atOptions:
		if n := int(b[atDataOffset]>>4) * 4; n >= atOptions && n <= len(b) {
			return n
		}
	}
	return 0
}

func checksumField(protocol byte) int {
	if protocol == unix.IPPROTO_UDP {
		return atUDPChecksum
	}
	return atTCPChecksum
}

// seedChecksum puts the sum of the pseudo-header in a checksum's field, as a kernel does for its device. The packet has
// no extension header.
func seedChecksum(packet []byte, field int) {
	sum := checksum.Add(uint64(packet[atNextHeader])+uint64(len(packet)-ipHeader), packet[atSource:ipHeader])
	binary.BigEndian.PutUint16(packet[ipHeader+field:], sum)
}

// finishChecksum does what a kernel leaves to its device: it sums b, whose field has been seeded.
func finishChecksum(b []byte, field int) {
	sum := ^checksum.Add(0, b)
	if sum == 0 {
		sum = 0xffff // the same number, but in UDP zero would mean that there is none
	}
	binary.BigEndian.PutUint16(b[field:], sum)
}

// appendICMPError appends the answer that a router would give to a packet that it drops, if it would give one.
func appendICMPError(b, packet []byte, why Drop) []byte {
	const (
		unreachable, tooBig                       = 1, 2
		noRoute, noAddress, noPort, sourceRefused = 0, 3, 4, 5
		atChecksum, header, minimumMTU            = 2, icmpHeader, 1280
	)
	var icmp [header]byte
	switch why {
	case DropTooBig:
		icmp[0] = tooBig
		mtu := min(netns.MTUTo(netip.AddrFrom16([16]byte(packet[atSource:]))), netns.MTUTo(netip.AddrFrom16([16]byte(packet[atDestination:]))))
		binary.BigEndian.PutUint32(icmp[4:], uint32(mtu))
	case DropNotATask:
		icmp[0], icmp[1] = unreachable, noRoute
	case peerGone:
		if icmp[0], icmp[1] = unreachable, noAddress; packet[atNextHeader] == unix.IPPROTO_UDP {
			icmp[1] = noPort // the kernel tells a UDP socket of no other
		}
	case DropForeignSource:
		icmp[0], icmp[1] = unreachable, sourceRefused
	default:
		return b
	}
	source, destination := netip.AddrFrom16([16]byte(packet[atSource:])), netip.AddrFrom16([16]byte(packet[atDestination:]))
	isError := packet[atNextHeader] == unix.IPPROTO_ICMPV6 && len(packet) > ipHeader && packet[ipHeader] < firstInformational
	if isError || destination.IsMulticast() || source.IsMulticast() || source.IsUnspecified() {
		return b
	}
	start, quoted := len(b), packet[:min(len(packet), minimumMTU-ipHeader-header)]
	b = binary.BigEndian.AppendUint16(append(b, 6<<4, 0, 0, 0), uint16(header+len(quoted)))
	b = append(append(append(b, unix.IPPROTO_ICMPV6, 64), packet[atDestination:ipHeader]...), packet[atSource:atDestination]...)
	b = append(append(b, icmp[:]...), quoted...)
	seedChecksum(b[start:], atChecksum)
	finishChecksum(b[start+ipHeader:], atChecksum)
	return b
}
