package stream

import (
	"reflect"
	"time"

	"perch.example/perch/internal/wire"
)

// Stats counts the stream traffic of a host's tasks.
type Stats struct {
	Opened, Accepted, MessagesSent, MessagesReceived, PacketsSent, PacketsReceived uint64

	Retransmitted uint64 // segments sent again because they seemed lost
	Timeouts      uint64 // expiries of a retransmission timer
	Spurious      uint64 // recoveries that proved needless
	Challenged    uint64 // openings that were asked to prove themselves new
	Failed        uint64 // streams that ended in an error

	// Packets dropped, by reason.
	Malformed  uint64
	Duplicate  uint64 // the segment had arrived before
	Stale      uint64 // from or for an ended stream or an earlier epoch
	Refused    uint64 // an opening past the task's limits
	OverWindow uint64 // a segment past the window or the task's budget
}

// Add takes in other counters.
func (s *Stats) Add(t *Stats) {
	sum, more := reflect.ValueOf(s).Elem(), reflect.ValueOf(t).Elem()
	for i := range sum.NumField() {
		sum.Field(i).SetUint(sum.Field(i).Uint() + more.Field(i).Uint())
	}
}

// How much a Host keeps for reuse: enough for one stream at full speed in each direction.
const (
	spareSegments = 4096
	spareFlights  = 256
	spareBytes    = 4 << 20
	spareQueue    = 64 // a spare flight keeps no longer queue than this
)

// Host is what the endpoints of one lane share: counters, and buffers for reuse. The zero Host is ready.
type Host struct {
	Stats Stats

	segments []*segment
	flights  []*flight
	buffers  [][]byte // for messages that span segments
	buffered int      // their total capacity

	out   [wire.MaxPayload]byte
	sacks [window / 8]byte
}

func take[T any](stack *[]T) (v T) {
	if last := len(*stack) - 1; last >= 0 {
		v, (*stack)[last] = (*stack)[last], v
		*stack = (*stack)[:last]
	}
	return v
}

func (h *Host) takeBuffer() []byte {
	b := take(&h.buffers)
	h.buffered -= cap(b)
	return b
}

func (h *Host) putBuffer(b []byte) {
	if cap(b) > 0 && h.buffered+cap(b) <= spareBytes {
		h.buffered += cap(b)
		h.buffers = append(h.buffers, b[:0])
	}
}

type marks uint8

const (
	final  marks = 1 << iota // the last of its direction
	sacked                   // the peer has it, beyond a gap
	lost                     // waiting to be sent again
	again                    // was sent more than once

	allMarks = again<<1 - 1
)

// segment is one packet's worth of a stream.
type segment struct {
	segmentHead
	buf [maxSegment]byte
}

type segmentHead struct {
	sentAt     time.Duration
	order      uint64 // of its last transmission among the flight's
	start, end uint16
	marks      marks
}

func (g *segment) is(any marks) bool { return g.marks&any != 0 }
func (g *segment) bytes() []byte     { return g.buf[g.start:g.end] }

func (e *Endpoint) newSegment() *segment {
	e.segments++
	if seg := take(&e.host.segments); seg != nil {
		seg.segmentHead = segmentHead{}
		return seg
	}
	// Reading fresh memory first would map the kernel's page of zeros, and the write would then interrupt every core
	// that the process is on.
	seg := new(segment)
	seg.sentAt = never
	return seg
}

func (e *Endpoint) freeSegment(seg *segment) {
	if seg == nil {
		return
	}
	e.segments--
	if len(e.host.segments) < spareSegments {
		e.host.segments = append(e.host.segments, seg)
	}
}

// queue is a ring of segments, in which nil is a gap.
type queue struct {
	ring    []*segment // its length is a power of two
	head, n int
}

func (q *queue) len() int          { return q.n }
func (q *queue) at(i int) *segment { return q.ring[(q.head+i)&(len(q.ring)-1)] }

// set stores seg at place i, and lengthens the queue if it has to.
func (q *queue) set(i int, seg *segment) {
	if i >= len(q.ring) {
		size := 4
		for size <= i {
			size *= 2
		}
		ring := make([]*segment, size)
		for j := range q.n {
			ring[j] = q.at(j)
		}
		clear(q.ring) // which may be part of a flight
		q.ring, q.head = ring, 0
	}
	q.ring[(q.head+i)&(len(q.ring)-1)] = seg
	q.n = max(q.n, i+1)
}

func (q *queue) pop() *segment {
	seg := q.ring[q.head]
	q.ring[q.head] = nil
	q.head = (q.head + 1) & (len(q.ring) - 1)
	q.n--
	return seg
}

// truncate frees the segments from place n on.
func (e *Endpoint) truncate(q *queue, n int) {
	for ; q.n > n; q.n-- {
		e.freeSegment(q.at(q.n - 1))
		q.set(q.n-1, nil)
	}
}
