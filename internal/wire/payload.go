package wire

import (
	"bytes"
	"encoding/binary"

	"perch.example/perch/internal/base/packed"
)

// A payload is a stream's packet or an IP packet. The low three bits of its first byte are the stream packet's kind,
// and zero for IP. The second byte of an IP packet is its traffic class, which the datagram then has too.
const (
	payloadKindMask = 0x07
	classAt         = 1
	ecnMask         = 0x03 // and both bits mean "congestion experienced"

	// The kind of an open stream's packets, and the flag of those that have a segment.
	streamFlow, streamHasData = 2, 0x08
)

// IsIP reports whether a payload is an IP packet.
func IsIP(payload []byte) bool { return len(payload) > classAt && payload[0]&payloadKindMask == 0 }

// IsReliable reports whether a payload is a stream's packet or a TCP segment, whose loss its sender would have to make good.
func IsReliable(payload []byte) bool {
	if IsIP(payload) {
		return tcpOf(payload) != nil
	}
	return len(payload) > 0 && payload[0]&payloadKindMask != 0
}

// NeedsAck reports whether a payload is reliable, and more than an acknowledgement.
func NeedsAck(payload []byte) bool {
	if !IsIP(payload) {
		return IsReliable(payload) && payload[0]&(payloadKindMask|streamHasData) != streamFlow
	}
	const offsetAt, flagsAt, finSynRst = 12, 13, 0x07
	tcp := tcpOf(payload)
	return tcp != nil && (tcp[flagsAt]&finSynRst != 0 || len(tcp) > int(tcp[offsetAt]>>4)*4)
}

// Repeats reports whether a payload is a transport's retransmission of an earlier one.
func Repeats(payload, earlier []byte) bool {
	if IsIP(payload) || IsIP(earlier) {
		return IsIP(payload) && IsIP(earlier) && repeatsTCP(payload, earlier)
	}
	const again = 0x20
	if len(payload) == 0 || payload[0]&again == 0 {
		return false
	}
	segment, ok := streamSegmentOf(payload)
	first, firstOK := streamSegmentOf(earlier)
	return ok && firstOK && segment == first
}

// IsStreamSegment reports whether a payload is a packet of an open stream, with data.
func IsStreamSegment(payload []byte) bool {
	return len(payload) > 0 && payload[0]&(payloadKindMask|streamHasData) == streamFlow|streamHasData
}

// A streamSegment names one among all that two tasks exchange.
type streamSegment struct {
	dialer             bool
	stream, epoch, seq uint64
}

// streamSegmentOf returns the one in a packet of an open stream. Package stream has the format.
func streamSegmentOf(payload []byte) (s streamSegment, ok bool) {
	const dialer = 0x80
	r := packed.NewReader(payload)
	first := r.Byte()
	s.dialer, s.stream, s.epoch = first&dialer != 0, r.Uint(), r.Uint()
	r.Uint() // the acknowledgement
	r.Uint() // unread segments
	r.Byte() // repairs
	r.Bytes(int(r.UpTo(MaxPayload)))
	s.seq = r.Uint()
	r.Bytes(r.Len())
	return s, IsStreamSegment(payload) && r.Finish() == nil
}

// repeatsTCP reports whether a segment starts with what an earlier one carried: data, a SYN or a FIN.
func repeatsTCP(payload, earlier []byte) bool {
	const portsEnd, seqAt, offsetAt, flagsAt, finSyn, rst = 4, 4, 12, 13, 0x03, 0x04
	again, first := tcpOf(payload), tcpOf(earlier)
	if again == nil || first == nil || !bytes.Equal(again[:portsEnd], first[:portsEnd]) || again[flagsAt]&rst != 0 || !NeedsAck(payload) {
		return false
	}
	if way := WayOf(payload); way != WayOf(earlier) || way != Between && Outsider(payload) != Outsider(earlier) {
		return false
	}
	length := max(len(first)-int(first[offsetAt]>>4)*4, 0)
	if first[flagsAt]&finSyn != 0 {
		length++
	}
	return binary.BigEndian.Uint32(again[seqAt:])-binary.BigEndian.Uint32(first[seqAt:]) < uint32(length)
}

// tcpOf returns the TCP segment in an IP payload, or nil.
func tcpOf(payload []byte) []byte {
	const tcp, shortestHeader = 6, 20
	next, start := nextHeaderOf(payload)
	if len(payload) < start+shortestHeader || payload[next] != tcp {
		return nil
	}
	return payload[start:]
}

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
