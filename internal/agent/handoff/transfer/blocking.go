package transfer

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var errStopped = errors.New("the agent has stopped")

// spareBlocks keeps a stream from faulting in new memory for each block, which can cost more than sending it.
var spareBlocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

// newBlock returns the block that starts at an offset. A byte waits until its block is full, so blocks stay a small
// part of the stream, and the target restores while the source still dumps.
func newBlock(offset uint64) []byte {
	if size := max(offset/16, firstBlockSize); size < blockSize/2 {
		return make([]byte, 0, size)
	}
	return spareBlocks.Get().(*[blockSize]byte)[:0]
}

// recycle takes a block that this package allocated, and that nothing refers to.
func recycle(b []byte) {
	if cap(b) == blockSize {
		spareBlocks.Put((*[blockSize]byte)(b[:blockSize]))
	}
}

// signal wakes the goroutine that waits on c, or will next.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// offLoop is a runtime's goroutine, as one end of a stream sees it.
type offLoop struct {
	ctx   context.Context
	enter func(func(now time.Time)) bool
}

// until runs try on the loop, and again after each signal, until it succeeds.
func (o offLoop) until(signalled <-chan struct{}, try func(now time.Time) bool) error {
	for o.ctx.Err() == nil {
		var ok bool
		if !o.enter(func(now time.Time) { ok = o.ctx.Err() == nil && try(now) }) {
			return errStopped
		}
		if ok {
			return nil
		}
		select {
		case <-signalled:
		case <-o.ctx.Done():
		}
	}
	return context.Cause(o.ctx)
}

type writer struct {
	offLoop
	sender  *Sender
	tail    []byte // less than a block, which Close takes
	room    chan struct{}
	offered atomic.Uint64
}

// Writer returns the stream's end for a goroutine off the loop. enter runs a function on the loop.
func (s *Sender) Writer(ctx context.Context, enter func(func(now time.Time)) bool) io.Writer {
	s.writer = &writer{offLoop: offLoop{ctx, enter}, sender: s, room: make(chan struct{}, 1)}
	return s.writer
}

func (w *writer) Write(p []byte) (n int, err error) {
	for err = context.Cause(w.ctx); n < len(p) && err == nil; {
		if w.tail == nil {
			w.tail = newBlock(w.offered.Load())
		}
		part := p[n:min(len(p), n+cap(w.tail)-len(w.tail))]
		w.tail, n = append(w.tail, part...), n+len(part)
		w.offered.Add(uint64(len(part)))
		if len(w.tail) == cap(w.tail) {
			err = w.until(w.room, w.flush)
		}
	}
	return n, err
}

func (w *writer) flush(now time.Time) bool {
	if !w.sender.hasRoom() {
		return false
	}
	w.sender.Put(now, w.tail)
	w.tail = nil
	return true
}

type reader struct {
	offLoop
	receiver *Receiver
	block    []byte
	read     int
	last     bool
}

// Reader returns the stream's end for a goroutine off the loop. enter runs a function on the loop.
func (r *Receiver) Reader(ctx context.Context, enter func(func(now time.Time)) bool) io.Reader {
	r.arrived = make(chan struct{}, 1)
	end := &reader{offLoop: offLoop{ctx, enter}, receiver: r}
	end.take() // so that a small state needs no visit to the loop
	return end
}

func (r *reader) Read(p []byte) (int, error) {
	err := context.Cause(r.ctx)
	if err == nil && r.read == len(r.block) && !r.last {
		err = r.until(r.receiver.arrived, r.refill)
	}
	switch {
	case err != nil:
		return 0, err
	case r.read == len(r.block):
		return 0, io.EOF
	}
	n := copy(p, r.block[r.read:])
	r.read += n
	return n, nil
}

func (r *reader) refill(now time.Time) bool {
	if !r.take() {
		return false
	}
	r.receiver.wake(now)
	return true
}

// take runs on the loop. It leaves the block that is being filled.
func (r *reader) take() bool {
	from := r.receiver
	if len(from.blocks) <= 1 && !from.Complete() {
		return false
	}
	if len(from.blocks) > 0 {
		recycle(r.block)
		r.block, r.read = from.blocks[0], 0
		from.blocks = slices.Delete(from.blocks, 0, 1)
		from.queued -= len(r.block)
		from.taken++
	}
	r.last = len(from.blocks) == 0
	return true
}
