package wire

import (
	"encoding/binary"

	"perch.example/perch/internal/net/segment"
)

// A TCPHeader is what the path needs to know of a TCP segment.
type TCPHeader struct {
	From, To uint16 // ports
	Flags    segment.Flags
	Seq, Ack uint32
	// End is the acknowledgement that covers the whole segment, with its SYN or FIN.
	End uint32
}

// TCPHeaderOf reports false if a payload is not a TCP segment.
func TCPHeaderOf(payload []byte) (TCPHeader, bool) {
	const toAt, seqAt, ackAt, offsetAt, flagsAt = 2, 4, 8, 12, 13
	if !IsIP(payload) {
		return TCPHeader{}, false
	}
	tcp := tcpOf(payload)
	if tcp == nil {
		return TCPHeader{}, false
	}
	h := TCPHeader{
		From: binary.BigEndian.Uint16(tcp), To: binary.BigEndian.Uint16(tcp[toAt:]), Flags: segment.Flags(tcp[flagsAt]),
		Seq: binary.BigEndian.Uint32(tcp[seqAt:]), Ack: binary.BigEndian.Uint32(tcp[ackAt:]),
	}
	h.End = h.Seq + uint32(max(len(tcp)-int(tcp[offsetAt]>>4)*4, 0))
	if h.Has(segment.SYN | segment.FIN) {
		h.End++
	}
	return h, true
}

// Has reports whether any of the flags is set.
func (h TCPHeader) Has(f segment.Flags) bool { return h.Flags&f != 0 }
