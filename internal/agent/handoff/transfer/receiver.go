package transfer

import (
	"bytes"
	"time"

	"perch.example/perch/internal/wire"
)

// maxReserved bounds what a Total alone makes a receiver allocate.
const maxReserved = 1 << 30

// Receiver is the target's end. Its methods belong to the loop.
type Receiver struct {
	wake func(now time.Time)

	next   uint64            // the first chunk that is missing
	early  map[uint64][]byte // those after it
	serial uint32

	final   bool
	total   uint64
	size    uint64 // the part of total that is the task's, or all that is known of so far
	trailer []byte

	blocks  [][]byte // what the runtime has yet to take
	queued  int
	taken   uint64
	whole   func(time.Time, []byte) // set by Collect, which keeps one block
	arrived chan struct{}           // set by Reader
	discard bool

	bitmap []byte
}

// NewReceiver returns an empty stream. It calls wake when the source should be told of more room.
func NewReceiver(wake func(now time.Time)) *Receiver { return &Receiver{wake: wake} }

// Take adds a StepChunk, in any order and any number of times. It reports false for one that no sound source sends.
func (r *Receiver) Take(now time.Time, m *wire.Handoff) bool {
	if !r.fits(m) {
		return false
	}
	if m.Final {
		r.final, r.total, r.size = true, m.Total, m.Total-uint64(m.Trailer)
	} else if !r.final {
		r.size = max(r.size, m.Total)
	}
	if int32(m.Serial-r.serial) > 0 {
		r.serial = m.Serial
	}
	switch {
	case m.Index == r.next:
		r.accept(m.Data)
		for data, ok := r.early[r.next]; ok; data, ok = r.early[r.next] {
			delete(r.early, r.next)
			r.accept(data)
		}
		r.offer(now)
	case m.Index > r.next && r.early == nil:
		r.early = map[uint64][]byte{m.Index: bytes.Clone(m.Data)}
	case m.Index > r.next:
		r.early[m.Index] = bytes.Clone(m.Data)
	}
	return true
}

func (r *Receiver) fits(m *wire.Handoff) bool {
	if m.Index >= r.limit() {
		return false
	}
	from := m.Index * wire.MaxChunk
	switch {
	case !m.Final:
		return len(m.Data) == wire.MaxChunk && (!r.final || from+wire.MaxChunk <= r.size)
	case uint64(m.Trailer) > m.Total || from > m.Total || uint64(len(m.Data)) != min(wire.MaxChunk, m.Total-from):
		return false
	case r.final:
		return m.Total == r.total && m.Total-uint64(m.Trailer) == r.size
	default:
		return r.next*wire.MaxChunk <= m.Total-uint64(m.Trailer)
	}
}

func (r *Receiver) accept(data []byte) {
	from := r.next * wire.MaxChunk
	r.next++
	if r.final {
		own := min(uint64(len(data)), r.size-min(from, r.size))
		data, r.trailer = data[:own], append(r.trailer, data[own:]...)
	}
	if len(data) == 0 || r.discard {
		return
	}
	last := len(r.blocks) - 1
	if last < 0 || r.whole == nil && len(r.blocks[last])+len(data) > cap(r.blocks[last]) {
		r.blocks = append(r.blocks, r.newBlock(from))
		last++
	}
	r.blocks[last] = append(r.blocks[last], data...)
	r.queued += len(data)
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

// offer gives the runtime what it waits for.
func (r *Receiver) offer(now time.Time) {
	switch {
	case r.whole != nil && r.Complete():
		var state []byte
		if len(r.blocks) > 0 {
			state = r.blocks[0]
		}
		whole := r.whole
		r.Discard()
		whole(now, state)
	case r.arrived != nil && (len(r.blocks) > 1 || r.Complete()):
		signal(r.arrived)
	}
}

// Collect calls whole once the stream is all in memory.
func (r *Receiver) Collect(now time.Time, whole func(now time.Time, state []byte)) {
	r.whole = whole
	if len(r.blocks) > 0 {
		all := r.newBlock(0)
		for _, b := range r.blocks {
			all = append(all, b...)
		}
		r.blocks = [][]byte{all}
	}
	r.offer(now)
}

// Size returns the bytes that the source has said it will send, and whether those are all.
func (r *Receiver) Size() (size uint64, final bool) { return r.size, r.final }

// Discard is for when the runtime wants no more. The rest is still confirmed, and the trailer kept.
func (r *Receiver) Discard() { r.discard, r.whole, r.blocks, r.queued = true, nil, nil, 0 }

// Complete reports whether every chunk has arrived.
func (r *Receiver) Complete() bool { return r.final && r.next > r.total/wire.MaxChunk }

// Trailer returns what the Sender of a complete stream was closed with.
func (r *Receiver) Trailer() []byte { return r.trailer }

// Buffered returns the bytes that wait for the runtime.
func (r *Receiver) Buffered() int { return r.queued }

// Progress returns a number that rises whenever the runtime reads.
func (r *Receiver) Progress() uint64 { return r.taken }

func (r *Receiver) limit() uint64 {
	if r.whole != nil {
		return r.next + maxWindow
	}
	return r.next + min(maxWindow, uint64(max(maxBuffered-r.queued, 0)/wire.MaxChunk))
}

// Answer fills in m with a StepReceived, which is valid until the next call.
func (r *Receiver) Answer(m *wire.Handoff) {
	r.bitmap = r.bitmap[:0]
	for chunk := range r.early {
		i := int(chunk - r.next)
		r.bitmap = append(r.bitmap, make([]byte, max(i/8+1-len(r.bitmap), 0))...)
		r.bitmap[i/8] |= 1 << (i % 8)
	}
	*m = wire.Handoff{Step: wire.StepReceived, Index: r.next, Limit: r.limit(), Serial: r.serial, Data: r.bitmap}
}
