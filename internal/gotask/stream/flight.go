package stream

import (
	"math"
	"time"

	"perch.example/perch/internal/base/timer"
)

const never = time.Duration(math.MaxInt64)

// flight is the part of a stream that exists only while something is queued, owed or half received.
// Its times are on the task's clock.
type flight struct {
	stream *Stream
	timer  timer.Timer
	next   *flight // in the endpoint's list of work
	listed bool

	out      queue       // from segment stream.acked on
	short    [4]*segment // its first ring
	sent     int         // how many of out have been sent
	inPipe   int         // how many of those are neither sacked nor lost
	lost     int
	buffered int
	order    uint64 // transmissions so far
	cookie   uint32
	peerAge  uint32 // in the first challenge
	retryAt  time.Duration
	retries  int           // timeouts since the peer last took anything
	silence  int           // timeouts since the peer was last heard
	waited   time.Duration // for the budget of hellos, and not yet counted in silence
	credit   int           // segments acknowledged toward the next step of the congestion window
	limited  bool
	lenient  bool // the stream is full only because it is choked, so Send still takes messages
	awaited  bool // the peer may be waiting for it, so it is not sparing until the peer has read its backlog
	recovery recovery
	patience patience

	// The latest transmission that is known to have arrived, and how long that took.
	newest    uint64
	newestRTT time.Duration

	in       queue  // from the first unread segment on
	unread   int    // how many of in come before the first gap
	partial  []byte // the start of a message that spans segments
	missing  int    // the bytes that it lacks
	reserved int    // its room, if it is large
	wanted   int    // the room that the next message is in line for
	read     bool   // the task has, since the last timeout
	unacked  int
	ackAt    time.Duration

	arrivedAt time.Duration // of the latest segment; zero if that was before a move
}

func newFlight() *flight {
	f := &flight{retryAt: never, ackAt: never}
	f.timer.Fire, f.out.ring = f.fire, f.short[:]
	return f
}

// touch gives the stream a flight, and puts it on the list for the next flush.
func (s *Stream) touch() *flight {
	e, f := s.ep, s.flight
	if f == nil {
		if f = take(&e.host.flights); f == nil {
			f = newFlight()
		}
		s.flight, f.stream = f, s
	}
	if !f.listed {
		f.listed = true
		if e.first == nil {
			e.first = f
		} else {
			e.last.next = f
		}
		e.last = f
	}
	return f
}

func (f *flight) fire(time.Time) {
	s := f.stream
	s.touch()
	if !s.usable() || f.retryAt > s.ep.clock {
		return
	}
	if !s.putOff() {
		s.timeout()
	}
}

// service does all that the stream's state calls for.
func (s *Stream) service() {
	f := s.flight
	s.deliverQueued()
	if s.usable() && s.is(full) && f.buffered <= sendBuffer/2 && (f.buffered == 0 || s.ep.segments <= taskSegments && !s.choked()) {
		s.state &^= full
		s.ep.link.Writable(s)
	}
	if f.listed || !s.ep.running {
		return // a callback acted on the stream, so it comes round again
	}
	if !s.is(dead) {
		if s.transmit(); f.listed {
			return
		}
	}
	if s.is(dead) || f.out.len() == 0 && f.in.len() == 0 && f.missing == 0 && min(f.ackAt, f.retryAt) == never {
		s.land()
	} else {
		s.arm()
	}
}

func (s *Stream) arm() {
	f := s.flight
	if at := min(f.retryAt, f.ackAt); at == never {
		s.heap().Stop(&f.timer)
	} else {
		s.heap().Set(&f.timer, clockTime(at))
	}
}

// land gives the stream's flight back.
func (s *Stream) land() {
	e, f := s.ep, s.flight
	s.flight = nil
	s.heap().Stop(&f.timer)
	e.truncate(&f.out, 0)
	e.truncate(&f.in, 0)
	e.host.putBuffer(f.partial)
	s.release(f)
	if len(e.host.flights) == spareFlights {
		return
	}
	// The first few keep long queues too, so that a bulk stream that drains need not grow them again.
	if len(e.host.flights) > 4 && max(len(f.out.ring), len(f.in.ring)) > spareQueue {
		f.out, f.in = queue{ring: f.short[:]}, queue{}
	}
	*f = flight{timer: timer.Timer{Fire: f.timer.Fire}, out: f.out, in: f.in, retryAt: never, ackAt: never}
	e.host.flights = append(e.host.flights, f)
}
