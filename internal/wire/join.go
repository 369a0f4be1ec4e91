package wire

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A Connection names a TCP connection among all that one task has with another, in one direction.
type Connection struct {
	outsider [16]byte
	ports    [4]byte
}

// ConnectionOf reports false for a payload that is not a TCP segment.
func ConnectionOf(payload []byte) (c Connection, isTCP bool) {
	if !IsIP(payload) {
		return c, false
	}
	tcp := tcpOf(payload)
	if tcp == nil {
		return c, false
	}
	if WayOf(payload) != Between {
		c.outsider = [16]byte(payload[outsiderAt:])
	}
	c.ports = [4]byte(tcp)
	return c, true
}

// IsSYN reports whether a payload is a TCP segment that opens a connection, or accepts one.
func IsSYN(payload []byte) bool {
	const flagsAt, syn = 13, 0x02
	tcp := tcpOf(payload)
	return IsIP(payload) && tcp != nil && tcp[flagsAt]&syn != 0
}

// A joined segment must fit ways that the joiner does not know. These are the lengths, with TCP's header, that fit the
// least MTU of IPv6, and the least that Linux believes of IPv4.
const longestJoined, longestJoinedOutward = 1280 - 40, 552 - 20

// JoinTCP returns one segment that says all that two consecutive ones of a connection say: the data of both, under the
// later one's header. It reports false if there is no such segment of at most room bytes. Neither payload is changed.
func JoinTCP(earlier, later []byte, room int) (joined []byte, ok bool) {
	a, plainA := parsePlain(earlier)
	b, plainB := parsePlain(later)
	first, _ := ConnectionOf(earlier)
	second, _ := ConnectionOf(later)
	if !plainA || !plainB || first != second || earlier[classAt] != later[classAt] {
		return nil, false
	}
	if IsLateOpening(earlier) || IsLateOpening(later) { // the mark is for one segment's data
		return nil, false
	}
	offset, progress := b.seq-a.seq, int32(b.ack-a.ack)
	// A segment without data that acknowledges nothing new is a signal: a duplicate acknowledgement, or a probe.
	if offset > uint32(len(a.data)) || progress < 0 || progress == 0 && len(b.data) == 0 {
		return nil, false
	}
	before, after := a.data[:offset], a.data[min(int(offset)+len(b.data), len(a.data)):]
	longest := longestJoined
	if WayOf(later) == Outward {
		longest = longestJoinedOutward
	}
	size := len(later) + len(before) + len(after)
	if size > room || size-b.start > longest {
		return nil, false
	}
	joined = slices.Concat(later[:len(later)-len(b.data)], before, b.data, after)
	binary.BigEndian.PutUint32(joined[b.start+tcpSeqAt:], a.seq)
	joined[b.start+tcpFlagsAt] |= earlier[a.start+tcpFlagsAt]
	return joined, true
}

// IsPlainAck reports whether a payload is a TCP segment between tasks that only acknowledges data which came in order.
func IsPlainAck(payload []byte) bool {
	s, plain := parsePlain(payload)
	return plain && len(s.data) == 0 && WayOf(payload) == Between
}

const tcpSeqAt, tcpAckAt, tcpOffsetAt, tcpFlagsAt, tcpOptionsAt = 4, 8, 12, 13, 20

// A plainSegment has no flag but ACK and PSH, and no option but timestamps. Its checksum is left to its receiver's
// agent, so it can be edited without vouching for bytes that nobody has checked.
type plainSegment struct {
	start    int // of TCP's header in the payload
	seq, ack uint32
	data     []byte
}

func parsePlain(payload []byte) (s plainSegment, ok bool) {
	const unsummed, ack, psh, timestampsSize = 0x08, 0x10, 0x08, 12
	tcp := tcpOf(payload)
	if !IsIP(payload) || tcp == nil || payload[0]&unsummed == 0 || tcp[tcpFlagsAt]&^psh != ack {
		return s, false
	}
	header := tcpOptionsAt
	if tcp[tcpOffsetAt] != tcpOptionsAt<<2 {
		header += timestampsSize
		if int(tcp[tcpOffsetAt]) != header<<2 || len(tcp) < header || !bytes.HasPrefix(tcp[tcpOptionsAt:], timestampsOption) {
			return s, false
		}
	}
	return plainSegment{
		start: len(payload) - len(tcp),
		seq:   binary.BigEndian.Uint32(tcp[tcpSeqAt:]),
		ack:   binary.BigEndian.Uint32(tcp[tcpAckAt:]),
		data:  tcp[header:],
	}, true
}

// timestampsOption starts that option, as RFC 7323 lays it out: two pads, its kind and its length.
var timestampsOption = []byte{1, 1, 8, 10}
