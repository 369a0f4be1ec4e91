package wire

// A payload is a stream's packet or an IP packet. The low three bits of its first byte are the stream packet's kind,
// and zero for IP. The second byte of an IP packet is its traffic class, which the datagram then has too.
const (
	payloadKindMask = 0x07
	classAt         = 1
	ecnMask         = 0x03 // and both bits mean "congestion experienced"
)

// IsIP reports whether a payload is an IP packet.
func IsIP(payload []byte) bool { return len(payload) > classAt && payload[0]&payloadKindMask == 0 }

// class returns the DSCP and ECN of the packet's sender.
func (m *Data) class() uint8 {
	if m.Flags&FlagProbe != 0 || !IsIP(m.Payload) {
		return 0
	}
	return m.Payload[classAt]
}

// MarkCongested passes the network's ECN mark on to a packet whose sender heeds it, as RFC 6040 has a tunnel do.
func MarkCongested(m Message) {
	if m, ok := m.(*Data); ok && m.class()&ecnMask != 0 {
		m.Payload[classAt] |= ecnMask
	}
}

// OpensTCP reports whether a payload is a TCP segment between tasks with no extension header, and whether it could open a connection.
func OpensTCP(payload []byte) (isTCP, opens bool) {
	const tcp, flagsAt, syn, ack = 6, 6 + 13, 0x02, 0x10
	if len(payload) <= flagsAt || !IsIP(payload) || payload[markAt] != tcp {
		return false, false
	}
	return true, payload[flagsAt]&(syn|ack) == syn
}
