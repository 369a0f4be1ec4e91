// Package splice writes much data to a pipe cheaply. An ordinary write has the kernel allocate, clear and fill a page for
// every 4 KiB, under a lock for which the reader spins: 0.5 s of a core for each GiB, at each end. Lending the pipe pages of
// the writer's own takes 0.2. See journal/resident-mover.md.
package splice

import (
	"errors"
	"io"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// leastLent is the size below which an ordinary write is as quick.
	leastLent = 16 << 10
	mostLent  = 256 << 10
	// ringSize has room for what a pipe of 1 MiB holds, and for the next part.
	ringSize = 1<<20 + mostLent
)

// A Pipe is the end that is written.
type Pipe interface {
	io.Writer
	syscall.Conn
}

// A Writer copies large writes to a ring of its own, and lends the pipe those pages. It uses them again once they have left
// the pipe. So the pipe's reader must read them, and not pass them on by splice or tee.
type Writer struct {
	pipe Pipe

	mu     sync.Mutex
	ring   []byte // nil until the first large write
	next   int    // where the next part goes
	closed bool
}

// NewWriter returns one that must be closed. If the pipe is something else, it only passes writes on.
func NewWriter(pipe Pipe) *Writer { return &Writer{pipe: pipe} }

func (w *Writer) Write(b []byte) (written int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(b)-written >= leastLent {
		lent := w.lend(b[written:])
		if lent == 0 {
			break
		}
		written += lent
	}
	if written == len(b) {
		return written, nil
	}
	n, err := w.pipe.Write(b[written:]) // which also meets whatever has kept pages from being lent
	return written + n, err
}

// lend returns how many of the first bytes it has put in the pipe. That is zero after any failure.
func (w *Writer) lend(b []byte) (lent int) {
	if w.ring == nil && !w.closed {
		w.ring, _ = unix.Mmap(-1, 0, ringSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	}
	raw, err := w.pipe.SyscallConn()
	if err != nil || w.ring == nil {
		return 0
	}
	part := w.ring[w.next:min(w.next+len(b), w.next+mostLent, len(w.ring))]
	flags, free := 0, false
	_ = raw.Control(func(fd uintptr) {
		// What is unread was written last, so it lies just before the part unless it goes all round the ring.
		unread, err := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
		free = err == nil && unread+len(part) <= len(w.ring)
		if status, _ := unix.FcntlInt(fd, unix.F_GETFL, 0); status&unix.O_NONBLOCK != 0 {
			flags = unix.SPLICE_F_NONBLOCK
		}
	})
	if !free {
		return 0
	}
	copy(part, b)
	_ = raw.Write(func(fd uintptr) (done bool) {
		for lent < len(part) {
			n, err := unix.Vmsplice(int(fd), []unix.Iovec{{Base: &part[lent], Len: uint64(len(part) - lent)}}, flags)
			if err != nil && !errors.Is(err, unix.EINTR) {
				return !errors.Is(err, unix.EAGAIN)
			}
			lent += max(n, 0)
		}
		return true
	})
	w.next = (w.next + lent) % len(w.ring)
	return lent
}

// Close frees the ring, and leaves the pipe open. That keeps the pages which it still has.
func (w *Writer) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ring != nil {
		_ = unix.Munmap(w.ring) // which cannot fail for a whole mapping
	}
	w.ring, w.closed = nil, true
}
