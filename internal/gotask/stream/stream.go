package stream

import (
	"encoding/binary"
	"errors"
	"time"

	"perch.example/perch/addr"
)

const (
	// MaxMessage is the size of the largest message, in bytes.
	MaxMessage = 1 << 20
	// MaxStreams is the most streams that one task may have.
	MaxStreams = 1 << 17

	// A stream is full once it holds sendBuffer unacknowledged bytes, and has room again at half.
	sendBuffer = 2 << 20
	// window is the most segments that a receiver takes beyond those that its task has read.
	window = 1024
	// taskSegments, about 64 MiB, is a task's budget for segments. Past it each stream takes one message
	// at a time, and segments that would wait behind a gap, or behind spareWindow unread ones, are dropped.
	taskSegments = 50_000
	// spareWindow lets a stream that is being read pause for a moment without loss, though others hold the budget.
	spareWindow = 64
	// A task that is not sending in bulk holds no more segments than this.
	usualSegments, usualPerStream = 64, 2
	// maxPrefix is the longest length prefix of a message.
	maxPrefix = 3
)

// The errors of Send and Dial.
var (
	ErrFull       = errors.New("stream: send buffer is full")
	ErrTooLarge   = errors.New("stream: message is over 1 MiB")
	ErrClosed     = errors.New("stream: closed")
	ErrTooMany    = errors.New("stream: task has too many streams")
	ErrNoPeer     = errors.New("stream: zero is not a task's identifier")
	ErrNotRunning = errors.New("stream: task is not running")
)

// The errors that end a stream.
var (
	ErrReset     = errors.New("stream: reset by peer")
	ErrRestarted = errors.New("stream: peer was restarted")
	ErrGone      = errors.New("stream: peer was deleted or lost")
	ErrDenied    = errors.New("stream: peer is of a tenant that may not be reached")
	ErrTimeout   = errors.New("stream: peer has been silent too long")
	ErrProtocol  = errors.New("stream: peer broke the protocol")
)

// ID names a stream within its task. It is never reused within an epoch.
type ID uint64

type state uint16

const (
	established state = 1 << iota // the peer is known to have the stream, and to be past opening it
	paused
	full
	finQueued
	finReceived // the peer's last segment and all before it are here
	finDelivered
	dead
	abandoned

	savedStates = dead - 1
)

// Stream is one end of a stream. Its methods never call the task back, and what they queue goes out at
// the next Endpoint.Flush. All that is needed only while segments are on their way is in flight.
type Stream struct {
	// Label is the task's own, and travels with the stream.
	Label uint64
	// Data is the task's own, and does not travel.
	Data any

	ep     *Endpoint
	flight *flight // nil while idle
	key    key
	id     ID

	acked    uint64 // the peer has every segment below this
	limit    uint64 // the peer takes segments below this
	received uint64 // every segment below this is here

	quietSince time.Duration // when it was dialed, or the last segment was acknowledged
	rtt        estimator
	peerEpoch  uint32 // zero until a dialer has heard from its peer
	state      state
	cwnd       uint16
	threshold  uint16 // slow start ends here

	// repairs counts the retransmitted segments that were news to this end. The peer's count shows
	// whether a retransmission was needed. Both wrap.
	repairs, peerRepairs uint8
	patience             uint8 // doublings of the allowance for reordering
	spurned              uint8 // once abandoned: the peer's timeouts since it last read
}

// ID returns the stream's name, which is the same on every host that the task moves to.
func (s *Stream) ID() ID { return s.id }

// Peer returns the task at the other end.
func (s *Stream) Peer() addr.ID { return s.key.peer }

// Dialed reports whether this end opened the stream.
func (s *Stream) Dialed() bool { return s.key.dialed() }

// Established reports whether the peer has accepted the stream.
func (s *Stream) Established() bool { return !s.opening() }

// Full reports whether the task should wait for Writable. Only Send makes a stream full. Send then returns ErrFull,
// unless the stream is full early because its way is congested.
func (s *Stream) Full() bool { return s.is(full) }

// Buffered returns the bytes, length prefixes included, that the peer has not acknowledged. While the task is
// told that the stream has failed, those are the bytes that may not have arrived.
func (s *Stream) Buffered() int {
	if s.flight == nil {
		return 0
	}
	return s.flight.buffered
}

// Send queues a copy of msg, whole or not at all.
func (s *Stream) Send(msg []byte) error {
	switch {
	case len(msg) > MaxMessage:
		return ErrTooLarge
	case s.is(dead | finQueued):
		return ErrClosed
	case !s.ep.running:
		return ErrNotRunning
	case s.is(full) && (s.flight == nil || !s.flight.lenient):
		return ErrFull
	}
	f := s.touch()
	seg := s.tail(maxPrefix) // a prefix is never split
	prefix := binary.PutUvarint(seg.buf[seg.end:], uint64(len(msg)))
	seg.end += uint16(prefix)
	f.buffered += prefix + len(msg)
	for len(msg) > 0 {
		seg = s.tail(1)
		n := copy(seg.buf[seg.end:segmentSize], msg)
		seg.end += uint16(n)
		msg = msg[n:]
	}
	s.restartWindow()
	if limited := f.buffered >= sendBuffer || s.ep.segments > taskSegments; limited || s.is(full) || s.choked() {
		f.lenient = !limited
		s.state |= full
	}
	s.ep.host.Stats.MessagesSent++
	return nil
}

// Close ends this direction. What was sent still arrives, and the peer may go on sending.
func (s *Stream) Close() {
	if s.usable() && !s.is(finQueued) {
		s.touch()
		s.tail(0).marks |= final
		s.state = s.state&^full | finQueued
	}
}

// Reset ends both directions now, and drops whatever is queued. The task gets no further call about s.
func (s *Stream) Reset() {
	if s.usable() {
		s.abort(nil)
	}
}

// Pause holds back messages. They queue until the window is full, which stops the sender. If the stream fails, they
// are delivered all the same, ahead of the error.
func (s *Stream) Pause() { s.state |= paused }

// Unpause undoes Pause. Queued messages are delivered once the current callback has returned.
func (s *Stream) Unpause() {
	if s.usable() && s.is(paused) {
		s.state &^= paused
		s.touch().read = true
	}
}

func (s *Stream) is(any state) bool { return s.state&any != 0 }
func (s *Stream) usable() bool      { return !s.is(dead) && s.ep.running }
func (s *Stream) bound() bool       { return s.peerEpoch != 0 }
func (s *Stream) opening() bool     { return s.Dialed() && !s.is(established) }

// tail returns an unsent segment at the end of the queue with at least this much room.
func (s *Stream) tail(room int) *segment {
	f := s.flight
	if f.out.len() > f.sent {
		if seg := f.out.at(f.out.len() - 1); segmentSize-int(seg.end) >= room {
			return seg
		}
	}
	seg := s.ep.newSegment()
	f.out.set(f.out.len(), seg)
	return seg
}
