package bypass

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
)

// A socket is left once it has shown no progress for firstStall heartbeats, which is longer than TCP's first timeout. That may
// have been a slow link, or a target that is short of CPU, so the number doubles.
const firstStall, maxStall = 6, 96

// maxBacklog keeps frames from waiting for a slow link here, where no hold reaches them, and where they leave the processor's cache.
const maxBacklog = 2 * maxFrame

// A Writer is the source's end. The caller's goroutine seals each frame, and another sends it meanwhile.
type Writer struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	agent   Agent
	pipe    io.Writer
	serving sync.WaitGroup

	framesDue, allowanceDue bell

	// writing keeps each way's frames in order. It is taken before mu, and is not held while waiting for the socket.
	writing sync.Mutex
	sealer  *sealer
	frames  uint64 // how many have been sealed; changed under both locks

	mu      sync.Mutex
	changed sync.Cond // wakes Write and Flush
	written uint64
	socket  socketState
	heard   receipt
	// silence counts the heartbeats since the socket last showed progress.
	silence int
	// kept has the frames that have not arrived, and unsent the bytes of the latest of those.
	kept   []*frame
	unsent net.Buffers
	// backlog counts the bytes that the kernel has yet to take.
	backlog int
	// These count the stream's bytes on the socket. The agent is asked to raise limit once sent has reached askAt.
	sent, limit, askAt uint64
	asking             bool
}

type socketState int

const (
	// unusable is for a socket that is absent, broken or stalled.
	unusable socketState = iota
	// usable is for one that has delivered all its frames, and that the next Write will take.
	usable
	inUse
)

// NewWriter begins a stream on a pipe. It must be closed.
func NewWriter(ctx context.Context, pipe io.Writer) *Writer {
	w := &Writer{agent: AgentOf(ctx), pipe: pipe, framesDue: newBell(), allowanceDue: newBell()}
	w.changed.L = &w.mu
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(w.ctx, w.wake)
	w.serving.Go(w.serveSocket)
	return w
}

func (w *Writer) wake() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.changed.Broadcast()
}

// Close drops whatever the socket has yet to deliver, so a stream that is whole must first be flushed.
func (w *Writer) Close() {
	w.cancel(io.ErrClosedPipe)
	w.serving.Wait()
}

// Write may not overlap another.
func (w *Writer) Write(b []byte) (n int, err error) {
	for data := range slices.Chunk(b, maxFrame) {
		if err := w.writeFrame(data); err != nil {
			return n, err
		}
		n += len(data)
	}
	return n, nil
}

func (w *Writer) writeFrame(data []byte) error {
	for {
		w.writing.Lock()
		offset, bySocket, hasRoom := w.chooseWay(len(data))
		if hasRoom {
			defer w.writing.Unlock()
			return w.send(offset, data, bySocket)
		}
		w.writing.Unlock()
		if err := w.await(w.ctx, func() bool { return w.socket != inUse || w.hasRoom(len(data)) }); err != nil {
			return err
		}
	}
}

// chooseWay needs writing to be held, so that the way does not change before the frame has taken it.
func (w *Writer) chooseWay(size int) (offset uint64, bySocket, hasRoom bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.socket == usable {
		w.socket, w.silence = inUse, 0
		w.allowanceDue.ring() // The last bytes in the pipe would otherwise wait for more.
	}
	return w.written, w.socket == inUse, w.socket != inUse || w.hasRoom(size)
}

func (w *Writer) hasRoom(size int) bool {
	return w.backlog < maxBacklog && w.sent < w.limit && w.written+uint64(size) <= w.heard.taken+window
}

// await returns once ready, which is called under mu, reports true. The end of ctx must wake it.
func (w *Writer) await(ctx context.Context, ready func() bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !ready() {
		if w.ctx.Err() != nil {
			return context.Cause(w.ctx)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		w.changed.Wait()
	}
	return nil
}

func (w *Writer) send(offset uint64, data []byte, bySocket bool) error {
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	if bySocket {
		w.queue(w.sealer.sealFrame(w.frames, offset, data))
		return nil
	}
	f := newFrame(offset, len(data))
	defer f.free()
	copy(f.data(), data)
	if _, err := w.pipe.Write(f.buffer[:headerSize+f.size]); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.written = f.end()
	return nil
}

func (w *Writer) queue(f *frame) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.frames, w.written, w.sent = w.frames+1, f.end(), w.sent+uint64(f.size)
	w.kept, w.unsent = append(w.kept, f), append(w.unsent, f.sealed())
	w.backlog += len(f.sealed())
	w.framesDue.ring()
	w.askIfDue()
}

func (w *Writer) askIfDue() {
	if w.sent >= w.askAt && !w.asking {
		w.asking = true
		w.allowanceDue.ring()
	}
}

// Flush waits until the target's mover has been given all that is written, and reports true. It reports false if the last of that
// is in the pipe instead, and all the rest is there too or has arrived.
func (w *Writer) Flush(ctx context.Context) (given bool, err error) {
	w.writing.Lock()
	w.mu.Lock()
	written, bySocket := w.written, w.socket == inUse
	given = w.heard.taken >= written
	w.mu.Unlock()
	if bySocket && !given {
		w.queue(w.sealer.sealFrame(w.frames, written, nil))
	}
	w.writing.Unlock()

	defer context.AfterFunc(ctx, w.wake)()
	err = w.await(ctx, func() bool {
		given = w.heard.taken >= written
		return given || w.socket != inUse
	})
	if err != nil || given {
		return given, err
	}
	w.writing.Lock() // which leaveSocket holds until it has repeated the frames
	defer w.writing.Unlock()
	return false, context.Cause(w.ctx)
}
