package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"perch.example/perch/internal/wire"
)

var errStopped = errors.New("the agent has stopped")

// spareBlocks keeps a stream from faulting in new memory for each block, which can cost more than sending it.
var spareBlocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

// NewBuffer returns room for the data of any Piece.
func NewBuffer() []byte { return spareBlocks.Get().(*[blockSize]byte)[:] }

// newBlock returns the block that starts at an offset. A byte may wait until its block is full, so blocks stay a small
// part of the stream, and the target restores while the source still dumps.
func newBlock(offset uint64) []byte {
	if size := max(offset/16, firstBlockSize); size < blockSize/2 {
		return make([]byte, 0, size)
	}
	return NewBuffer()[:0]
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

// until calls try with mu held, and again after each signal, until it succeeds.
func until(ctx context.Context, mu *sync.Mutex, signalled <-chan struct{}, try func() bool) error {
	for ctx.Err() == nil {
		mu.Lock()
		ok := try()
		mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-signalled:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// offLoop is a runtime's goroutine, as one end of a stream sees it.
type offLoop struct {
	ctx   context.Context
	enter func(func(now time.Time)) bool
}

func (o offLoop) visit(f func(now time.Time)) error {
	if !o.enter(func(now time.Time) {
		if o.ctx.Err() == nil {
			f(now)
		}
	}) {
		return errStopped
	}
	return nil
}

// A writer is a stream's end for one goroutine off the loop. It visits the loop only while datagrams carry the stream.
type writer struct {
	offLoop
	sender *Sender
	tail   []byte // the sender's last block
	offset uint64
}

// Writer returns the stream's blocking end. enter runs a function on the loop.
func (s *Sender) Writer(ctx context.Context, enter func(func(now time.Time)) bool) io.Writer {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room = make(chan struct{}, 1)
	return &writer{offLoop: offLoop{ctx, enter}, sender: s}
}

func (w *writer) Write(p []byte) (int, error) {
	return w.Fill(bytes.NewReader(p), len(p))
}

// Fill writes so many bytes, which it reads straight into the stream's blocks.
func (w *writer) Fill(from io.Reader, size int) (n int, err error) {
	for err = context.Cause(w.ctx); n < size && err == nil; {
		if len(w.tail) == cap(w.tail) {
			if err := w.nextBlock(); err != nil {
				return n, err
			}
		}
		part := w.tail[len(w.tail):min(cap(w.tail), len(w.tail)+size-n)]
		if _, err := io.ReadFull(from, part); err != nil {
			return n, err
		}
		w.tail, n = w.tail[:len(w.tail)+len(part)], n+len(part)
		w.offset += uint64(len(part))
		diverted := w.sender.extend(w.tail, len(part))
		endsChunk := n == size && w.offset%wire.MaxChunk < uint64(len(part))
		if !diverted && (len(w.tail) == cap(w.tail) || endsChunk && w.offset <= eagerBytes) {
			err = w.visit(w.sender.wake)
		}
	}
	return n, err
}

func (w *writer) nextBlock() error {
	s := w.sender
	w.tail = newBlock(w.offset)
	if err := until(w.ctx, &s.mu, s.room, s.hasRoom); err != nil {
		return err
	}
	return s.spend(w.ctx, cap(w.tail))
}

// spend waits for the Budget, if there is one.
func (s *Sender) spend(ctx context.Context, bytes int) error {
	if s.Budget == nil {
		return nil
	}
	s.paced.Add(1)
	defer s.paced.Add(-1)
	return s.Budget.spend(ctx, bytes)
}

// extend takes the writer's block, whose last n bytes are new.
func (s *Sender) extend(tail []byte, n int) (diverted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.discard {
		return false
	}
	if n == len(tail) || len(s.blocks) == 0 {
		s.blocks = append(s.blocks, block{offset: s.written - uint64(len(tail)-n), ours: true})
	}
	s.blocks[len(s.blocks)-1].data = tail
	s.written += uint64(n)
	s.offer()
	return s.diverted
}

// A Copier is what a runtime that writes in rounds uses beside its writer, from any goroutine.
type Copier struct {
	offLoop
	sender   *Sender
	flushing sync.Mutex
}

// Copier returns the stream's only one.
func (s *Sender) Copier(ctx context.Context, enter func(func(now time.Time)) bool) *Copier {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handed, s.unheld = make(chan struct{}, 1), make(chan struct{}, 1)
	return &Copier{offLoop: offLoop{ctx, enter}, sender: s}
}

// BeginRound notes that about so many bytes follow.
func (w *Copier) BeginRound(bytes uint64) {
	s := w.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds, s.roundEnd = s.rounds+1, s.written+s.bypassed.sent+bytes
}

// Rounds returns how many have begun, and where the last is expected to end.
func (s *Sender) Rounds() (n uint32, end uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds, s.roundEnd
}

// Flush waits until the target's runtime has been given all that is written, or wants no more.
func (w *Copier) Flush(ctx context.Context) error {
	w.flushing.Lock()
	defer w.flushing.Unlock()
	if err := w.push(); err != nil {
		return err
	}
	s := w.sender
	return until(ctx, &s.mu, s.handed, func() bool { return s.discard || s.taken >= s.flushed })
}

// push has all that is written sent, though its last chunk is not whole.
func (w *Copier) push() error {
	s := w.sender
	s.mu.Lock()
	s.flushed, s.tailDue = s.written, true
	needsLoop := !s.diverted && s.taken < s.flushed
	s.mu.Unlock()
	if !needsLoop {
		return nil
	}
	return w.visit(s.wake)
}

type reader struct {
	offLoop
	receiver *Receiver
	unread   []byte
	spent    []byte // the block that unread ends
	last     bool
	// silent says that the source needs no datagram about the latest take.
	silent bool
}

// Reader returns the stream's end for a goroutine off the loop. enter runs a function on the loop.
func (r *Receiver) Reader(ctx context.Context, enter func(func(now time.Time)) bool) io.Reader {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrived = make(chan struct{}, 1)
	return &reader{offLoop: offLoop{ctx, enter}, receiver: r}
}

func (r *reader) Read(p []byte) (int, error) {
	if err := r.await(); err != nil {
		return 0, err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// WriteTo writes the rest of the stream straight from its blocks.
func (r *reader) WriteTo(to io.Writer) (written int64, err error) {
	for {
		err := r.await()
		if err == io.EOF { //nolint:errorlint // a cause that wraps it is no end
			return written, nil
		}
		if err != nil {
			return written, err
		}
		n, err := to.Write(r.unread)
		r.unread, written = r.unread[n:], written+int64(n)
		if err != nil {
			return written, err
		}
	}
}

// await returns once something is unread, or else io.EOF or a failure.
func (r *reader) await() error {
	err := context.Cause(r.ctx)
	if from := r.receiver; err == nil && len(r.unread) == 0 && !r.last {
		if err = until(r.ctx, &from.mu, from.arrived, r.take); err == nil && !r.silent {
			err = r.visit(from.wake)
		}
	}
	if err == nil && len(r.unread) == 0 {
		return io.EOF
	}
	return err
}

func (r *reader) take() bool {
	from := r.receiver
	for len(r.unread) == 0 && len(from.blocks) > 0 && from.readable() {
		recycle(r.spent)
		r.unread, r.spent, from.head = from.blocks[0][from.head:], nil, len(from.blocks[0])
		if len(from.blocks) > 1 {
			r.spent, from.head = from.blocks[0], 0
			from.blocks = slices.Delete(from.blocks, 0, 1)
		}
	}
	from.queued -= len(r.unread)
	from.taken += uint64(len(r.unread))
	r.last = from.complete() && from.queued == 0
	if r.silent = from.diverted || from.complete(); len(r.unread) > 0 {
		from.madeRoom()
	}
	return len(r.unread) > 0 || r.last
}
