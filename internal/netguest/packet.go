package netguest

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/netns"
)

// A payload is an IPv6 packet without what the Data message already says:
//
//	version, class and flow label 4 B | next header u8 | hop limit u8 | the rest of the packet
//
// The receiver writes both addresses from the identifiers that the agents vouch for. So a full packet
// fits a datagram, and there is no field in which a task could name another as the source.
const (
	ipHeader   = 40
	keptHeader = ipHeader - netns.Elided

	udpChecksum = ipHeader + 6
)

// Drop is a reason for discarding a packet.
type Drop uint8

// The reasons.
const (
	dropNone          Drop = iota
	DropNotIPv6            // from a task or for one
	DropForeignSource      // from an address that is not the task's
	DropNotATask           // to an address outside the tasks' prefix
	DropTooBig             // the task has raised its MTU
	DropDetached           // for a task with no namespace
	DropDevice             // the device would not pass it
	dropEnd
)

func (d Drop) String() string {
	return [dropEnd]string{"", "not_ipv6", "foreign_source", "not_a_task", "over_mtu", "no_namespace", "device"}[d]
}

// pack turns a task's packet into a payload, in place.
func pack(self addr.ID, packet []byte) (to addr.ID, payload []byte, drop Drop) {
	switch {
	case len(packet) > netns.MTU:
		return 0, nil, DropTooBig
	case len(packet) < ipHeader || packet[0]>>4 != 6 || int(binary.BigEndian.Uint16(packet[4:])) != len(packet)-ipHeader:
		return 0, nil, DropNotIPv6
	case netip.AddrFrom16([16]byte(packet[8:])) != self.Addr():
		return 0, nil, DropForeignSource
	}
	to, ok := addr.IDFrom(netip.AddrFrom16([16]byte(packet[24:])))
	if !ok {
		return 0, nil, DropNotATask
	}
	// The TUN library writes a checksum that comes to zero as zero, which in UDP means that there is none.
	if packet[6] == unix.IPPROTO_UDP && len(packet) >= udpChecksum+2 && binary.BigEndian.Uint16(packet[udpChecksum:]) == 0 && sumsToZero(packet) {
		binary.BigEndian.PutUint16(packet[udpChecksum:], 0xffff)
	}
	payload = packet[netns.Elided:]
	*(*[4]byte)(payload), payload[4], payload[5] = [4]byte(packet), packet[6], packet[7]
	return to, payload, dropNone
}

// sumsToZero reports whether a UDP packet's checksum is right. A tunnel may have left it out on purpose.
func sumsToZero(packet []byte) bool {
	sum := unix.IPPROTO_UDP + len(packet) - ipHeader
	for i, b := range packet[8:] { // both addresses, and the datagram
		sum += int(b) << (8 * (1 - i%2))
	}
	return sum%0xffff == 0
}

func isPacket(payload []byte) bool { return len(payload) >= keptHeader && payload[0]>>4 == 6 }

// appendPacket undoes pack, for a payload that isPacket.
func appendPacket(b []byte, from, to addr.ID, payload []byte) []byte {
	source, destination := from.Addr().As16(), to.Addr().As16()
	b = append(b, payload[:4]...)
	b = binary.BigEndian.AppendUint16(b, uint16(len(payload)-keptHeader))
	b = append(b, payload[4], payload[5])
	b = append(append(b, source[:]...), destination[:]...)
	return append(b, payload[keptHeader:]...)
}
