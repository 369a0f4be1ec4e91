package bypass

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A receipt follows each receiptBytes that are read. It is also repeated after each heartbeat, by which the source tells a slow
	// reader from a stalled socket.
	receiptBytes = window / 8
	heartbeat    = 50 * time.Millisecond
)

// A Reader is the target's end. One goroutine reads the pipe, and another reads and opens the socket's frames, while the
// caller works on those before.
type Reader struct {
	ctx    context.Context
	cancel context.CancelFunc
	// serving counts the goroutines that use the socket.
	serving    sync.WaitGroup
	receiptDue bell

	mu       sync.Mutex
	arrival  sync.Cond // wakes Read
	pipeFree sync.Cond // wakes the pipe's goroutine
	piped    []*frame  // at most one
	pipeEnd  error
	socketed []*frame
	progress receipt
	// A receipt is due at the offset receiptAt, and at each of flushes.
	receiptAt uint64
	flushes   []uint64

	// current is the frame that Read is copying from, and unread is the rest of its data.
	current *frame
	unread  []byte
}

// NewReader returns the stream that a Writer has begun on a pipe. It must be closed, and goes on reading the pipe until that ends.
func NewReader(ctx context.Context, pipe io.Reader) *Reader {
	r := &Reader{receiptDue: newBell(), receiptAt: receiptBytes}
	r.arrival.L, r.pipeFree.L = &r.mu, &r.mu
	r.ctx, r.cancel = context.WithCancel(ctx)
	context.AfterFunc(r.ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.arrival.Broadcast()
		r.pipeFree.Broadcast()
	})
	go r.readPipe(pipe)
	r.serving.Go(func() {
		if conn, s := connect(r.ctx, AgentOf(ctx)); conn != nil {
			r.serving.Go(func() { r.readSocket(conn, s) })
			r.sendReceipts(conn, s)
		}
	})
	return r
}

// Close sends a last receipt, and closes the socket.
func (r *Reader) Close() {
	r.cancel()
	r.serving.Wait()
}

func (r *Reader) Read(b []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.nextFrame(); err != nil {
			return 0, err
		}
	}
	n := copy(b, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *Reader) nextFrame() error {
	if r.current != nil {
		r.current.free()
		r.current = nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.ctx.Err() == nil {
		if r.current = r.take(); r.current != nil {
			r.unread, r.progress.taken = r.current.data(), r.current.end()
			r.noteProgress()
			return nil
		}
		// The source writes a frame to the pipe only when all before it are there too, or have arrived by the socket.
		if len(r.piped) > 0 {
			return fmt.Errorf("%w: the bytes from %d on are missing", errGarbled, r.progress.taken)
		}
		if r.pipeEnd != nil {
			return r.pipeEnd
		}
		r.arrival.Wait()
	}
	return context.Cause(r.ctx)
}

// take returns the stream's next frame, or nil. It drops those that the other way has brought first.
func (r *Reader) take() *frame {
	next := takeFrom(&r.socketed, r.progress.taken)
	if len(r.piped) == 0 {
		return next
	}
	if next == nil {
		next = takeFrom(&r.piped, r.progress.taken)
	} else if r.piped[0].offset <= next.offset {
		r.piped = nil
	}
	if len(r.piped) == 0 {
		r.pipeFree.Signal()
	}
	return next
}

// takeFrom removes a queue's frames up to the one at an offset, and returns that if it is there.
func takeFrom(queue *[]*frame, offset uint64) *frame {
	for len(*queue) > 0 && (*queue)[0].offset <= offset {
		f := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if f.offset == offset {
			return f
		}
		f.free()
	}
	return nil
}

func (r *Reader) noteProgress() {
	reached, _ := slices.BinarySearch(r.flushes, r.progress.taken+1)
	r.flushes = r.flushes[reached:]
	if reached > 0 || r.progress.taken >= r.receiptAt {
		r.receiptAt = r.progress.taken + receiptBytes
		r.receiptDue.ring()
	}
}

func (r *Reader) readPipe(pipe io.Reader) {
	for more := true; more; {
		f, err := readFrame(pipe, 0)
		more = r.addPiped(f, err)
	}
}

// addPiped takes the result of a read, and waits until the next is wanted. It reports false if that is never.
func (r *Reader) addPiped(f *frame, err error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && f.size == 0 {
		err = errGarbled
	}
	for err == nil && len(r.piped) > 0 && r.ctx.Err() == nil {
		r.pipeFree.Wait()
	}
	defer r.arrival.Signal()
	if err != nil || r.ctx.Err() != nil {
		r.pipeEnd = err
		return false
	}
	if f.offset >= r.progress.taken {
		r.piped = append(r.piped, f)
	}
	return true
}

// readSocket closes a socket that fails or brings anything unsound. The source then uses the pipe.
func (r *Reader) readSocket(conn net.Conn, s *sealer) {
	defer func() { _ = conn.Close() }()
	from := bufio.NewReader(conn) // which joins a small frame to its header
	for number := uint64(0); ; number++ {
		f, err := readFrame(from, tagSize)
		if err != nil {
			return
		}
		f.number = number
		if _, err := s.openFrame(f.data()[:0], f); err != nil {
			return
		}
		if err := r.addSocketed(f); err != nil {
			return
		}
	}
}

func (r *Reader) addSocketed(f *frame) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.size > 0 && f.end() > r.progress.taken+window {
		return errors.New("the source has passed its window")
	}
	r.progress.frames++
	if f.size == 0 {
		r.flushes = append(r.flushes, f.offset)
		r.noteProgress()
		return nil
	}
	r.socketed = append(r.socketed, f)
	r.arrival.Signal()
	return nil
}

// sendReceipts closes the socket in the end. Its first receipt tells the source that this mover has the socket.
func (r *Reader) sendReceipts(conn net.Conn, s *sealer) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(r.ctx, func() { _ = conn.SetWriteDeadline(time.Now().Add(heartbeat)) })()
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	for number := uint64(0); ; number++ {
		isLast := r.ctx.Err() != nil
		r.mu.Lock()
		progress := r.progress
		r.mu.Unlock()
		if _, err := conn.Write(s.sealReceipt(number, progress)); err != nil || isLast {
			return
		}
		select {
		case <-r.receiptDue:
		case <-beat.C:
		case <-r.ctx.Done():
		}
	}
}
