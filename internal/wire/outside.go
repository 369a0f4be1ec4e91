package wire

import (
	"encoding/binary"
	"net/netip"

	"perch.example/perch/addr"
)

// An IP payload between a task and a gateway has OutsideMark in the place of its next header, and a longer header:
//
//	as in any IP payload 4 B | OutsideMark u8 | hop limit u8 | next header u8 | way u8 | outside address 16 B
//
// Agents write all of it, and only a gateway's writes Inward. So no task can pose as an outsider. From cluster version 0.8,
// the top bit of the way marks a segment that opens a connection.
const (
	// OutsideMark is a protocol number that IANA reserves.
	OutsideMark = 255
	// OutsideHeader is the length of that header.
	OutsideHeader = 24

	markAt, protocolAt, wayAt, outsiderAt = 4, 6, 7, 8
	openingBit                            = 0x80
)

// ToOutside stands for a gateway's identifier, where the path is to choose one.
const ToOutside addr.ID = 0

const (
	// MaxShortID is the highest identifier that release 0.4 knows. Higher ones are issued only after a restore or a vouch.
	MaxShortID addr.ID = 1<<48 - 1
	// MaxID is the highest identifier that can be issued.
	MaxID addr.ID = 1<<63 - 1
)

// A Way says which end of a packet is outside.
type Way uint8

// The ways. Between is for any payload but a gateway's.
const (
	Between Way = iota
	Outward
	Inward
)

// WayOf returns a payload's way, which a damaged one may have out of range.
func WayOf(payload []byte) Way {
	if len(payload) < OutsideHeader || payload[markAt] != OutsideMark || !IsIP(payload) {
		return Between
	}
	return Way(payload[wayAt] &^ openingBit)
}

// SetLateOpening sets or clears a mark on an Inward payload. On a connection's first segment, it says that the connection may have
// finished through another gateway, so the task's agent delivers the segment only if the connection still awaits it. On a SYN or
// SYN-ACK, it says that the handshake has been held up.
func SetLateOpening(payload []byte, late bool) {
	payload[wayAt] &^= openingBit
	if late {
		payload[wayAt] |= openingBit
	}
}

// IsLateOpening reports whether a payload has that mark.
func IsLateOpening(payload []byte) bool {
	return WayOf(payload) == Inward && payload[wayAt]&openingBit != 0
}

// MarkOpening marks an Outward payload as the first segment after its connection's SYN.
func MarkOpening(payload []byte) { payload[wayAt] |= openingBit }

// IsOpening reports whether a payload has that mark.
func IsOpening(payload []byte) bool {
	return WayOf(payload) == Outward && payload[wayAt]&openingBit != 0
}

// OutsideTCP reports whether a payload that is Outward or Inward is a TCP segment.
func OutsideTCP(payload []byte) bool {
	const tcp = 6
	return payload[protocolAt] == tcp
}

// Fragment reports whether a payload is a fragment of an IP packet, of which, and whether others come before it.
func Fragment(payload []byte) (id uint32, is, later bool) {
	const fragment, offsetAt, idAt = 44, 2, 4
	next, start := nextHeaderOf(payload)
	if len(payload) < start+idAt+4 || !IsIP(payload) || payload[next] != fragment {
		return 0, false, false
	}
	return binary.BigEndian.Uint32(payload[start+idAt:]), true, payload[start+offsetAt] != 0 || payload[start+offsetAt+1]>>3 != 0
}

// nextHeaderOf returns where an IP payload names its next header, and where that starts.
func nextHeaderOf(payload []byte) (next, start int) {
	if WayOf(payload) != Between {
		return protocolAt, OutsideHeader
	}
	return markAt, protocolAt
}

// Outsider returns the outside address of a payload that is Outward or Inward.
func Outsider(payload []byte) netip.Addr { return netip.AddrFrom16([16]byte(payload[outsiderAt:])) }
