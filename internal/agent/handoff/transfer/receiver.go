package transfer

import (
	"bytes"
	"maps"
	"sync"
	"time"

	"perch.example/perch/internal/wire"
)

// maxReserved bounds what a Total alone makes a receiver allocate.
const maxReserved = 1 << 30

// Receiver is the target's end. Its methods belong to the loop.
type Receiver struct {
	wake func(now time.Time)

	mu       sync.Mutex // guards the rest from the reader and the conduit
	received uint64
	early    map[uint64][]byte // chunks after those bytes
	serial   uint32

	final   bool
	total   uint64
	size    uint64 // the part of total that is the task's, or all that is known of so far
	trailer []byte

	blocks  [][]byte // what the runtime has yet to take, from head on
	head    int
	queued  int
	taken   uint64
	pushed  uint64                  // bytes up to here do not wait for their block to fill
	whole   func(time.Time, []byte) // set by Collect, which keeps one block
	arrived chan struct{}           // set by Reader
	discard bool

	inlet    *Inlet
	isState  bool
	diverted bool // the latest bytes came by the conduit
	piped    uint64

	bitmap []byte
}

// NewReceiver returns an empty stream. It calls wake when there is more room, or a conduit has completed it.
func NewReceiver(wake func(now time.Time)) *Receiver { return &Receiver{wake: wake} }

// Take adds a StepChunk, in any order and any number of times. It reports false for one that no sound source sends.
func (r *Receiver) Take(now time.Time, m *wire.Handoff) bool {
	r.mu.Lock()
	ok := r.take(m)
	complete := r.complete()
	r.mu.Unlock()
	if complete {
		r.offer(now)
	}
	return ok
}

func (r *Receiver) take(m *wire.Handoff) bool {
	from, size := m.Index*wire.MaxChunk, uint64(len(m.Data))
	short := size < wire.MaxChunk
	if m.Index >= r.limit() || size > wire.MaxChunk || short && from+size != m.Total {
		return false
	} else if !r.learn(Piece{Final: m.Final, Offset: from, Total: m.Total, Trailer: m.Trailer, Data: m.Data}) {
		return false
	}
	if int32(m.Serial-r.serial) > 0 {
		r.serial = m.Serial
	}
	if short && !m.Final { // the source flushes
		r.pushed = max(r.pushed, m.Total)
	}
	switch {
	case from <= r.received:
		r.diverted = r.diverted && from+size <= r.received
		r.accept(from, m.Data, false)
		r.acceptEarly()
	case r.early == nil:
		r.early = map[uint64][]byte{}
		fallthrough
	default:
		if !short || m.Final {
			r.early[m.Index] = bytes.Clone(m.Data)
		}
	}
	if r.readable() {
		signal(r.arrived)
	}
	return true
}

// learn takes what a piece says of the stream's size, unless that contradicts what is known.
func (r *Receiver) learn(p Piece) bool {
	end, size := p.Offset+uint64(len(p.Data)), p.Total-uint64(p.Trailer)
	switch {
	case !p.Final && r.final:
		return end <= r.size
	case !p.Final:
		r.size = max(r.size, p.Total)
	case uint64(p.Trailer) > p.Total || end > p.Total:
		return false
	case r.final:
		return p.Total == r.total && size == r.size
	case r.received > size:
		return false
	default:
		r.final, r.total, r.size = true, p.Total, size
	}
	return true
}

// next returns the first chunk that is missing.
func (r *Receiver) next() uint64 {
	if r.complete() {
		return r.total/wire.MaxChunk + 1
	}
	return r.received / wire.MaxChunk
}

func (r *Receiver) acceptEarly() {
	for data, ok := r.early[r.next()]; ok && !r.complete(); data, ok = r.early[r.next()] {
		delete(r.early, r.next())
		r.accept(r.next()*wire.MaxChunk, data, false)
	}
}

// accept takes bytes that leave no gap. It reports whether it has kept data as a block, which it does only if it may.
func (r *Receiver) accept(from uint64, data []byte, mayKeep bool) (kept bool) {
	known := min(r.received-from, uint64(len(data)))
	from, data = r.received, data[known:]
	r.received += uint64(len(data))
	if r.final {
		own := min(uint64(len(data)), r.size-min(from, r.size))
		data, r.trailer = data[:own], append(r.trailer, data[own:]...)
	}
	if len(data) == 0 || r.discard {
		return false
	}
	r.queued += len(data)
	if mayKeep && known == 0 && r.whole == nil {
		r.blocks = append(r.blocks, data)
		return true
	}
	last := len(r.blocks) - 1
	if last < 0 || r.whole == nil && len(r.blocks[last])+len(data) > cap(r.blocks[last]) {
		r.blocks = append(r.blocks, r.newBlock(from))
		last++
	}
	r.blocks[last] = append(r.blocks[last], data...)
	return false
}

func (r *Receiver) newBlock(from uint64) []byte {
	if left := r.size - min(from, r.size); r.whole != nil || r.final && left < blockSize {
		if !r.final {
			left += wire.MaxChunk // for a checksum, say
		}
		return make([]byte, 0, min(left, maxReserved))
	}
	return newBlock(from)
}

// readable reports whether the reader may have the first block.
func (r *Receiver) readable() bool {
	return len(r.blocks) > 1 || r.queued > 0 && (r.taken < max(r.pushed, eagerBytes) || r.complete())
}

// offer gives the runtime the end of the stream, if that has come.
func (r *Receiver) offer(now time.Time) {
	r.mu.Lock()
	whole, complete := r.whole, r.complete()
	var state []byte
	if len(r.blocks) > 0 {
		state = r.blocks[0]
	}
	signal(r.arrived)
	r.mu.Unlock()
	if whole != nil && complete {
		r.Discard()
		whole(now, state)
	}
}

// Collect calls whole once the stream is all in memory.
func (r *Receiver) Collect(now time.Time, whole func(now time.Time, state []byte)) {
	r.mu.Lock()
	r.whole = whole
	if len(r.blocks) > 0 {
		all := r.newBlock(0)
		for _, b := range r.blocks {
			all = append(all, b...)
		}
		r.blocks = [][]byte{all}
	}
	r.madeRoom()
	r.mu.Unlock()
	r.offer(now)
}

func (r *Receiver) madeRoom() {
	if r.inlet != nil {
		r.inlet.notify()
	}
}

// Size returns the bytes that the source has said it will send, and whether those are all.
func (r *Receiver) Size() (size uint64, final bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size, r.final
}

// Discard is for when the runtime wants no more. The rest is still confirmed, and the trailer kept.
func (r *Receiver) Discard() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.discard, r.whole, r.blocks, r.queued = true, nil, nil, 0
	r.madeRoom()
}

// Complete reports whether every byte has arrived.
func (r *Receiver) Complete() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.complete()
}

func (r *Receiver) complete() bool { return r.final && r.received >= r.total }

// Trailer returns what the Sender of a complete stream was closed with.
func (r *Receiver) Trailer() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.trailer
}

// Buffered returns the bytes that wait for the runtime.
func (r *Receiver) Buffered() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queued
}

// Backlogged reports whether the source has much more to send, and only the link holds that up.
func (r *Receiver) Backlogged() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size > r.received+blockSize && r.limit() > r.next()+firstWindow
}

func (r *Receiver) limit() uint64 {
	if r.whole != nil {
		return r.next() + maxWindow
	}
	return r.next() + min(maxWindow, uint64(max(maxBuffered-r.queued, 0)/wire.MaxChunk))
}

// Answer fills in m with a StepReceived, which is valid until the next call.
func (r *Receiver) Answer(m *wire.Handoff) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := r.next()
	maps.DeleteFunc(r.early, func(chunk uint64, _ []byte) bool { return chunk < next }) // which a conduit has overtaken
	r.bitmap = r.bitmap[:0]
	for chunk := range r.early {
		i := int(chunk - next)
		r.bitmap = append(r.bitmap, make([]byte, max(i/8+1-len(r.bitmap), 0))...)
		r.bitmap[i/8] |= 1 << (i % 8)
	}
	*m = wire.Handoff{Step: wire.StepReceived, Index: next, Limit: r.limit(), Serial: r.serial, Taken: r.taken, Data: r.bitmap}
}
