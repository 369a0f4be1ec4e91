package transfer

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// MaxPiece bounds the data of a Piece.
const MaxPiece = blockSize

const (
	// A conduit that delivers nothing for firstStall and stallTrips round trips is left until it does. That may
	// have been a slow link, so the time doubles.
	firstStall, maxStall = 20 * time.Millisecond, 2 * time.Second
	stallTrips           = 8
	// A writer stays maxUnpiped ahead of a conduit, and maxDiverted ahead of the target.
	maxUnpiped, maxDiverted = 4 * blockSize, 32 << 20
)

// Conduits makes the ordered connections that carry large streams past the loop. A stream begins in datagrams, and
// returns to them whenever its conduit fails or stalls, so no move depends on one. The methods are called on the loop,
// and what they begin lasts until ctx ends.
type Conduits interface {
	// Worth returns the size from which a stream gains by one.
	Worth() uint64
	// Expect returns the ticket with which the source reaches an inlet, and the target's end of the move's Bypass, or nil.
	Expect(ctx context.Context, in *Inlet) (ticket []byte, _ *Bypass)
	// Dial serves an outlet, and returns the source's end of the Bypass, or nil. It must copy the ticket.
	Dial(ctx context.Context, to addr.Locator, ticket []byte, out *Outlet) *Bypass
}

// A Piece is a part of a stream in a conduit. Total, Final and Trailer are as in a wire.Handoff.
type Piece struct {
	State         bool // or else the preface
	Final         bool
	Offset, Total uint64
	Trailer       uint32
	Data          []byte
}

// A Receipt says how far the target has got with a stream. Each replaces those before it.
type Receipt struct {
	State bool
	// These are where the last piece ended, and how many bytes have arrived by any way, and have been given to the runtime.
	Piped, Received, Taken uint64
}

// A mouth is either end of a conduit.
type mouth struct{ wake atomic.Pointer[func()] }

// Close says that the conduit has broken.
func (m *mouth) Close() { m.wake.Store(nil) }

// IsOpen reports whether there is a conduit.
func (m *mouth) IsOpen() bool { return m.wake.Load() != nil }

func (m *mouth) notify() {
	if wake := m.wake.Load(); wake != nil {
		(*wake)()
	}
}

// An Outlet gives a conduit one move's streams. Any goroutine may use it.
type Outlet struct {
	mouth
	sender atomic.Pointer[Sender]
}

// Serve makes s the move's stream.
func (o *Outlet) Serve(s *Sender, isState bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outlet, s.isState, s.patience = o, isState, firstStall
	o.sender.Store(s)
}

// Open begins a conduit. wake is called when Next may have a piece, and must neither block nor call the outlet.
func (o *Outlet) Open(wake func()) {
	s := o.sender.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.diverted, s.stalled, s.piped, s.pipedEnd = false, false, 0, false
	o.wake.Store(&wake)
}

// diversion is a Sender's use of a conduit.
type diversion struct {
	outlet   *Outlet
	isState  bool
	diverted bool
	stalled  bool // the conduit has yet to deliver what it was given before it was left
	piped    uint64
	pipedEnd bool
	// lent is the data of the latest piece, which the conduit may still be reading.
	lent *byte

	heard      uint64    // the Index of the latest answer
	stuckSince time.Time // zero unless the target lacks what it has room for
	patience   time.Duration
}

// Next returns the next piece, whose data lasts until the next call.
func (o *Outlet) Next() (p Piece, ok bool) {
	s := o.sender.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lent = nil; !s.diverted || s.discard || s.pipedEnd {
		return p, false
	}
	p = Piece{State: s.isState, Final: s.final, Offset: max(s.piped, s.confirmedBytes()), Total: s.written, Trailer: s.trailer}
	if p.Offset < s.written {
		b := s.blocks[s.blockAt(p.Offset)]
		p.Data, s.lent = b.data[p.Offset-b.offset:min(b.end(), p.Offset+MaxPiece)-b.offset], &b.data[0]
	} else if !s.final {
		return p, false
	}
	s.piped = p.Offset + uint64(len(p.Data))
	s.pipedEnd = s.final && s.piped == s.written
	signal(s.room)
	return p, true
}

// Confirm takes a receipt.
func (o *Outlet) Confirm(r Receipt) {
	s := o.sender.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.State == s.isState && r.Received <= s.written {
		s.stalled = s.stalled && r.Piped < s.piped
		s.advance(r.Received/wire.MaxChunk, r.Taken)
	}
}

func (s *Sender) offer() {
	if s.diverted {
		s.outlet.notify()
	}
}

// Diverted reports whether a conduit carries the stream. The caller must then keep asking the target for answers.
func (s *Sender) Diverted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.diverted
}

// divert chooses the stream's way. Only a datagram tells the target that a stream has begun. To wait for its answer is
// worthwhile only for more than a window.
func (s *Sender) divert() bool {
	was, open := s.diverted, s.outlet != nil && s.outlet.IsOpen()
	heard := s.acked > 0 && s.chunks() > s.next+firstWindow
	early := s.Early && s.next > 0
	s.diverted = open && !s.stalled && (was || heard || early)
	if s.diverted != was {
		s.stuckSince = time.Time{}
		s.offer()
		signal(s.room)
	}
	return s.diverted
}

// watchConduit takes an answer, and reports whether the next should be asked for soon.
func (s *Sender) watchConduit(now time.Time, m *wire.Handoff) bool {
	progress := m.Index > s.heard
	s.heard = max(s.heard, m.Index)
	expected := s.acked < s.chunks() && m.Limit > m.Index
	s.backlogged = expected && (s.backlogged && s.final || s.written-s.confirmedBytes() > 2*blockSize)
	switch {
	case !expected:
		s.stuckSince = time.Time{}
	case progress || s.stuckSince.IsZero():
		s.stuckSince = now
	case now.Sub(s.stuckSince) > s.patience+stallTrips*s.window.mean:
		s.stalled, s.patience = true, min(2*s.patience, maxStall)
	}
	return progress || expected
}

// An Inlet takes one move's streams from a conduit. Any goroutine may use it.
type Inlet struct {
	mouth
	receiver atomic.Pointer[Receiver]

	mu sync.Mutex
	// early has the pieces of a state that have overtaken its first datagram.
	early []Piece
}

// Serve makes r the move's stream.
func (in *Inlet) Serve(r *Receiver, isState bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	r.mu.Lock()
	r.inlet, r.isState = in, isState
	r.mu.Unlock()
	in.receiver.Store(r)
	for _, p := range in.early {
		in.add(p) // After one that is unsound, the conduit's next leaves a gap.
	}
	in.early = nil
}

// Open begins a conduit. wake is called when the Receipt or the room has changed, and must neither block nor call the inlet.
func (in *Inlet) Open(wake func()) { in.wake.Store(&wake) }

// HasRoom reports whether the conduit may Add a piece.
func (in *Inlet) HasRoom() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	r := in.receiver.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	return in.early == nil && r.limit() > r.next()
}

// An Intake is what Add has done with a piece.
type Intake struct {
	// Kept says that the data was in a NewBuffer, which the inlet now owns.
	Kept bool
	// Complete says that the conduit must have the loop call Finish.
	Complete bool
}

// Add takes the next piece. It reports false for one that no sound source sends.
func (in *Inlet) Add(p Piece) (took Intake, ok bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.add(p)
}

func (in *Inlet) add(p Piece) (took Intake, ok bool) {
	r := in.receiver.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case p.State && !r.isState:
		p.Data = bytes.Clone(p.Data)
		in.early = append(in.early, p)
		return took, true
	case p.State != r.isState:
		return took, true
	case p.Offset > r.received || !r.learn(p):
		return took, false
	}
	r.piped, r.diverted = p.Offset+uint64(len(p.Data)), true
	took.Kept = r.accept(p.Offset, p.Data, cap(p.Data) == blockSize && len(p.Data) > blockSize/2)
	r.acceptEarly()
	r.pushed, took.Complete = r.received, r.complete()
	signal(r.arrived)
	in.notify()
	return took, true
}

// Finish follows the end of a stream, on the loop.
func (in *Inlet) Finish(now time.Time) {
	r := in.receiver.Load()
	r.offer(now)
	r.wake(now)
}

// Receipt returns what the source should hear.
func (in *Inlet) Receipt() Receipt {
	r := in.receiver.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	return Receipt{State: r.isState, Piped: r.piped, Received: r.received, Taken: r.taken}
}
