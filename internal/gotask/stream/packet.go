package stream

import (
	"encoding/binary"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/wire"
)

const (
	// maxHeader is the longest header without selective acknowledgements: that of an opening.
	maxHeader = 1 + 9 + 5 + 9 + 5 + 10
	// segmentSize is the most of a stream that one packet carries.
	segmentSize = wire.PortablePayload - maxHeader
	// maxSegment is that of release 0.4, whose packets and checkpoints are still read.
	maxSegment = wire.MaxPayload - maxHeader
)

type kind uint8

// The kinds of packet. Their numbers are part of the format.
const (
	kindOpen      kind = iota + 1 // a segment of a stream that has not been accepted yet
	kindFlow                      // an acknowledgement, and perhaps a segment
	kindChallenge                 // open the stream to this epoch, with this cookie
	kindReset                     // the stream was ended or refused
	kindGone                      // there is no such stream
	kindHello                     // asks for a challenge
	kindDone                      // everything has arrived, both ways; answered with gone
)

// The first byte holds the kind, below these flags.
const (
	kindMask   = 0x07
	flagData   = 0x08
	flagFinal  = 0x10
	flagAgain  = 0x20      // the segment is a retransmission
	flagRead   = flagAgain // with no segment: the sender's task has read since its last timeout
	flagDeaf   = flagFinal // with no segment: the sender has abandoned the stream
	flagProbe  = 0x40      // acknowledge at once
	flagDialer = 0x80      // the sender dialed the stream
)

// sackWaited stands in the bit for the first missing segment. It says that the acknowledgement was held back.
const sackWaited = 1

// packet is, in unsigned varints but for the bytes marked:
//
//	all        kind and flags (byte) | number | epoch
//	open       number - oldest | cookie | seq | data
//	flow       ack | unread | repairs (byte) | len(sacks) | sacks | and with flagData: seq | data
//	challenge  cookie | age
type packet struct {
	kind   kind
	flags  uint8
	number uint64
	epoch  uint32 // the receiver's; zero in a hello

	oldest uint64 // the lowest-numbered stream that the sender is still opening to this peer
	cookie uint32
	age    uint32 // the challenger's

	ack     uint64 // every segment below this has arrived
	unread  uint64 // how many of those the task has not read; they shrink the window
	repairs uint8
	sacks   []byte // bit i, from the low bit of the first byte, is segment ack+i

	seq  uint64
	data []byte
}

func (p *packet) has(flag uint8) bool { return p.flags&flag != 0 }

func (p *packet) waited() bool { return len(p.sacks) > 0 && p.sacks[0]&sackWaited != 0 }

func (p *packet) appendTo(b []byte) []byte {
	b = append(b, uint8(p.kind)|p.flags)
	b = binary.AppendUvarint(b, p.number)
	b = binary.AppendUvarint(b, uint64(p.epoch))
	switch p.kind {
	case kindOpen:
		b = binary.AppendUvarint(b, p.number-p.oldest)
		b = binary.AppendUvarint(b, uint64(p.cookie))
	case kindFlow:
		b = binary.AppendUvarint(b, p.ack)
		b = binary.AppendUvarint(b, p.unread)
		b = append(b, p.repairs)
		b = appendBlob(b, p.sacks)
	case kindChallenge:
		b = appendUints(b, uint64(p.cookie), uint64(p.age))
	case kindReset, kindGone, kindHello, kindDone:
	}
	if p.has(flagData) {
		b = append(binary.AppendUvarint(b, p.seq), p.data...)
	}
	return b
}

func appendBlob(b, blob []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(blob))), blob...)
}

// parse fills in p, which then points into b, and reports whether b is well formed.
func (p *packet) parse(b []byte) bool {
	r := packed.NewReader(b)
	first := r.Byte()
	*p = packet{kind: kind(first & kindMask), flags: first &^ kindMask}
	p.number = r.UpTo(maxNumber)
	p.epoch = uint32(r.UpTo(maxUint32))
	var ok bool
	switch p.kind {
	case kindOpen:
		p.oldest = p.number - r.UpTo(p.number)
		p.cookie = uint32(r.UpTo(maxUint32))
		ok = p.has(flagDialer) && p.has(flagData) && p.epoch != 0
	case kindFlow:
		p.ack = r.UpTo(maxNumber)
		p.unread = r.UpTo(min(window, p.ack))
		p.repairs = r.Byte()
		p.sacks = r.Bytes(int(r.UpTo(window / 8)))
		ok = p.epoch != 0
	case kindChallenge:
		p.cookie, p.age = uint32(r.UpTo(maxUint32)), uint32(r.UpTo(maxUint32))
		ok = p.flags == 0 && p.epoch != 0
	case kindHello:
		ok = p.flags == flagDialer && p.epoch == 0
	case kindReset, kindGone, kindDone:
		ok = p.flags&^flagDialer == 0 && p.epoch != 0
	}
	if p.has(flagData) {
		p.seq = r.UpTo(maxNumber)
		p.data = r.Bytes(min(r.Len(), maxSegment))
	}
	return ok && p.number != 0 && r.Finish() == nil
}

const maxUint32 = 1<<32 - 1
