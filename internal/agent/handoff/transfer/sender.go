// Package transfer carries one task's state from a source to a target, as a stream of any length in bounded memory.
// It is pure, but for the two blocking ends that it gives a runtime, and their Budget. The caller owns the sockets and the timers.
package transfer

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/wire"
)

const (
	// maxWindow is how many chunks may be sent past the first that is missing: 10 Gbit/s over a round trip of 2 ms.
	maxWindow = 2048
	// maxBuffered is what each end holds for a runtime that streams. It is more than a window.
	maxBuffered = 4 << 20
	// A block is what passes between a runtime's goroutine and the loop at a time.
	firstBlockSize, blockSize = 8 << 10, 256 << 10
	// A stream's first eagerBytes wait for no block to fill. They are all of a standby's last round, whose target works on each part as it comes.
	eagerBytes = 1 << 20
)

// Sender is the source's end. Its methods belong to the loop.
type Sender struct {
	// Budget, if it is set before Writer is called, paces that.
	Budget *Budget
	// Early lets a state take an open conduit before the target has answered, which saves its freeze a round trip. A target
	// of 0.6 would hang up.
	Early bool
	paced atomic.Int32 // how many wait for the Budget
	wake  func(now time.Time)

	mu sync.Mutex // guards what the writer and the conduit use
	diversion
	blocks  []block // the bytes from the first unconfirmed chunk on
	written uint64
	final   bool
	trailer uint32
	discard bool
	// held is the target's wish, and paused the source's own.
	held, paused bool

	bypassed bypassed
	unheld   chan struct{} // wakes AllowBypassed

	room, handed   chan struct{} // wake Write and Flush
	flushed, taken uint64        // the bytes that the target's runtime should have been given, and has
	rounds         uint32
	roundEnd       uint64
	tailDue        bool // the flushed bytes after the last whole chunk have yet to be sent

	acked, next, limit uint64 // chunks: the first unconfirmed, the first unsent, and the first with no room
	have               []bool // for those from acked to next
	missing            int    // how many of those are false
	lost               []uint64

	flight     []transmission // those not yet known to have arrived or been lost; the last has the number serial
	serial     uint32
	echoed     uint32 // the highest serial that the target has seen
	window     window
	backlogged bool

	scratch []byte // for a chunk that spans blocks
}

type block struct {
	offset uint64
	data   []byte
	ours   bool // the writer made it
}

func (b block) end() uint64 { return b.offset + uint64(len(b.data)) }

type transmission struct {
	chunk uint64
	at    time.Time
}

// NewSender returns an empty stream. It calls wake when Next may have something new to send.
func NewSender(wake func(now time.Time)) *Sender {
	return &Sender{wake: wake, limit: maxWindow, window: newWindow()}
}

// Put adds b to the stream without copying it.
func (s *Sender) Put(now time.Time, b []byte) {
	s.mu.Lock()
	s.add(b)
	s.mu.Unlock()
	s.wake(now)
}

func (s *Sender) add(b []byte) {
	if len(b) > 0 && !s.discard {
		s.blocks = append(s.blocks, block{offset: s.written, data: b})
		s.written += uint64(len(b))
	}
	s.offer()
}

// Close ends the stream with bytes that the Receiver keeps apart from the rest. Nobody may be writing.
func (s *Sender) Close(trailer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(trailer)
	s.final, s.trailer = true, uint32(len(trailer))
}

// Discard is for when the target wants no more. The runtime may go on writing, and nothing is sent.
func (s *Sender) Discard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.discard, s.blocks = true, nil
	signal(s.room)
	signal(s.unheld)
	signal(s.handed)
}

// Len returns the bytes that have been added, or have taken a Bypass.
func (s *Sender) Len() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.written + s.bypassed.sent
}

// Confirmed returns how many of them the target is known to have.
func (s *Sender) Confirmed() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.confirmedBytes() + s.bypassed.arrived
}

func (s *Sender) confirmedBytes() uint64 { return min(s.acked*wire.MaxChunk, s.written) }

// chunks returns how many can be sent so far.
func (s *Sender) chunks() uint64 {
	if s.final {
		return s.written/wire.MaxChunk + 1
	}
	return s.written / wire.MaxChunk
}

// Progress returns a number that rises whenever the runtime writes or the target confirms.
func (s *Sender) Progress() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.acked + s.written + s.bypassed.sent + s.bypassed.arrived
}

// Hold stops the writer, or lets it go on.
func (s *Sender) Hold(held bool) { s.setHold(&s.held, held) }

// Pause is a second Hold, which is set and lifted apart from that.
func (s *Sender) Pause(paused bool) { s.setHold(&s.paused, paused) }

func (s *Sender) setHold(hold *bool, holds bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *hold && !holds {
		signal(s.room)
		signal(s.unheld)
	}
	*hold = holds
}

func (s *Sender) isHeld() bool { return s.held || s.paused }

// Paced reports whether the writer is held, or waiting for the Budget.
func (s *Sender) Paced() bool { return s.isHeld() || s.paced.Load() > 0 }

// Waiting reports whether the stream needs an answer from the target to go on.
func (s *Sender) Waiting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.final || s.acked < s.chunks() || s.taken < s.flushed || s.bypassed.arrived < s.bypassed.sent
}

// Backlogged reports whether chunks have had to wait for the link, and have not all arrived since.
func (s *Sender) Backlogged() bool { return s.backlogged }

func (s *Sender) sendable() bool { return s.next < min(s.chunks(), s.limit) }

// Excuse says how much of a round trip may be spent waiting for the hosts, and not for the link.
func (s *Sender) Excuse(wait time.Duration) { s.window.excused = wait }

// RoundTrip returns how long an answer may take, or zero before the first.
func (s *Sender) RoundTrip() time.Duration { return s.window.overdue() }

// Next fills in m with a chunk that should be sent now, and reports whether there was one. m is valid until the next call.
func (s *Sender) Next(now time.Time, m *wire.Handoff) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.divert() {
		return false
	}
	s.findLosses(now)
	switch {
	case s.missing-len(s.lost) >= s.window.size:
		if s.sendable() {
			s.window.full, s.backlogged = true, true
		}
		return false
	case len(s.lost) > 0:
		s.transmit(now, s.lost[0], m)
		s.lost = s.lost[1:]
	case s.sendable():
		s.have = append(s.have, false)
		s.transmit(now, s.next, m)
		s.next++
		s.missing++
	default:
		s.backlogged = s.backlogged && s.acked < s.next
		return s.tailDue && s.next == s.chunks() && s.sendTail(m)
	}
	return true
}

// Probe is Next for when the target has been quiet. Whatever the window, it repeats the first chunk that is
// unconfirmed. The answer shows what else was lost.
func (s *Sender) Probe(now time.Time, m *wire.Handoff) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.diverted && s.acked > 0 || s.acked == s.next { // Only a datagram begins a stream.
		return s.acked == s.chunks() && s.sendTail(m)
	}
	s.transmit(now, s.acked, m)
	return true
}

// sendTail fills in m with the chunk that is not whole yet, if a Flush waits for it. It is sent again when it is.
func (s *Sender) sendTail(m *wire.Handoff) bool {
	if s.final || s.taken >= s.flushed || s.next >= s.limit {
		return false
	}
	*m, s.tailDue = wire.Handoff{Step: wire.StepChunk, Index: s.next, Serial: s.serial, Total: s.written, Data: s.bytes(s.next)}, false
	return true
}

func (s *Sender) transmit(now time.Time, chunk uint64, m *wire.Handoff) {
	s.serial++
	s.flight = append(s.flight, transmission{chunk, now})
	*m = wire.Handoff{Step: wire.StepChunk, Index: chunk, Serial: s.serial, Data: s.bytes(chunk)}
	m.Final, m.Total, m.Trailer = s.final, s.written, s.trailer
}

func (s *Sender) blockAt(offset uint64) int {
	return sort.Search(len(s.blocks), func(i int) bool { return s.blocks[i].end() > offset })
}

func (s *Sender) bytes(chunk uint64) []byte {
	from := chunk * wire.MaxChunk
	to := min(from+wire.MaxChunk, s.written)
	s.scratch = s.scratch[:0]
	for i := s.blockAt(from); from < to; i++ {
		b := s.blocks[i]
		part := b.data[from-b.offset : min(to, b.end())-b.offset]
		if len(part) == wire.MaxChunk && s.outlet == nil { // or a receipt could recycle it
			return part
		}
		s.scratch, from = append(s.scratch, part...), from+uint64(len(part))
	}
	return s.scratch
}

func (s *Sender) confirmed(chunk uint64) bool { return chunk < s.acked || s.have[chunk-s.acked] }

func (s *Sender) confirm(chunk uint64) {
	if !s.confirmed(chunk) {
		s.have[chunk-s.acked] = true
		s.missing--
	}
}

// Confirm takes a StepReceived, in any order and any number of times. It reports whether that said anything new.
func (s *Sender) Confirm(now time.Time, m *wire.Handoff) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.Index > s.chunks() {
		return false
	}
	acked, echoed := s.acked, s.echoed
	for i := range uint64(8 * len(m.Data)) {
		if chunk := m.Index + i; m.Data[i/8]>>(i%8)&1 != 0 && s.acked <= chunk && chunk < s.next {
			s.confirm(chunk)
		}
	}
	s.advance(m.Index, m.Taken)
	s.limit = max(s.limit, min(m.Limit, s.acked+maxWindow))
	if later := s.serial - m.Serial; later < s.serial-s.echoed {
		s.window.answered(now.Sub(s.flight[len(s.flight)-1-int(later)].at), int(m.Serial-s.echoed))
		s.echoed = m.Serial
	}
	if s.diverted && !m.Old && s.watchConduit(now, m) {
		return true
	}
	// A target's hold comes only in its answers, so those must be frequent while a Bypass is busy.
	return s.bypassGotOn() || s.acked != acked || s.echoed != echoed
}

// advance takes the target's word that it has the chunks below index, and has given its runtime so many bytes.
func (s *Sender) advance(index, taken uint64) {
	if index > s.acked {
		sent := min(index, s.next)
		for chunk := s.acked; chunk < sent; chunk++ {
			s.confirm(chunk)
		}
		s.have, s.acked, s.next = s.have[sent-s.acked:], index, max(s.next, index)
	}
	s.lost = slices.DeleteFunc(s.lost, s.confirmed)
	for len(s.blocks) > 0 && s.blocks[0].end() <= s.acked*wire.MaxChunk {
		if b := s.blocks[0]; b.ours && len(b.data) == cap(b.data) && &b.data[0] != s.lent {
			recycle(b.data)
		}
		s.blocks = slices.Delete(s.blocks, 0, 1)
	}
	if s.hasRoom() {
		signal(s.room)
	}
	if s.taken = max(s.taken, taken); s.taken >= s.flushed {
		signal(s.handed)
	}
}

func (s *Sender) hasRoom() bool {
	if s.discard || s.isHeld() {
		return s.discard
	} else if s.diverted {
		return s.written < min(max(s.piped, s.confirmedBytes())+maxUnpiped, s.confirmedBytes()+maxDiverted)
	}
	return s.written < s.confirmedBytes()+maxBuffered
}

// overtaken reports whether the target has seen a later transmission than the oldest in flight, or that one.
func (s *Sender) overtaken() bool { return len(s.flight) > int(s.serial-s.echoed) }

// findLosses goes by time and not by count, since a network may reorder a whole burst.
func (s *Sender) findLosses(now time.Time) {
	for ; s.overtaken(); s.flight = s.flight[1:] {
		if t := s.flight[0]; !s.confirmed(t.chunk) {
			if now.Before(t.at.Add(s.window.overdue())) {
				return
			}
			s.lost = append(s.lost, t.chunk)
			s.window.lost++
		}
	}
}

// Deadline returns when Next, which has just reported false, should be called again. Zero means after a Confirm or a wake.
func (s *Sender) Deadline() time.Time {
	if !s.overtaken() || s.Diverted() {
		return time.Time{}
	}
	return s.flight[0].at.Add(s.window.overdue())
}
