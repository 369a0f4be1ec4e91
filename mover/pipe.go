package mover

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pipeSize  = 1 << 20
	firstRead = 16 << 10
	// strayPatience is how long a pipe may stay open and silent after its step has ended.
	strayPatience = time.Second
)

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// A statePipe carries a state to or from another process. A nil one is for a step that has no state.
type statePipe struct {
	ours, theirs *os.File
	in           io.Reader
	out          io.Writer
	ended        context.Context // ends with the step
	end          context.CancelFunc
	copied       chan error

	mu           sync.Mutex
	read, passed uint64 // the bytes that have left the pipe, and that out has taken
	progress     sync.Cond
}

// newStatePipe starts to copy from in or to out, whichever is set. If that fails it calls cancel, and only then
// closes the pipe, so that the step has been told by the time that it finds its state cut short.
func newStatePipe(in io.Reader, out io.Writer, cancel func(error)) (*statePipe, error) {
	if in == nil && out == nil {
		return nil, nil
	}
	var fds [2]int
	if err := unix.Pipe2(fds[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	if in != nil {
		fds[0], fds[1] = fds[1], fds[0]
	}
	_, _ = unix.FcntlInt(uintptr(fds[0]), unix.F_SETPIPE_SZ, pipeSize) // a smaller one is only slower
	_ = unix.SetNonblock(fds[0], true)                                 // cannot fail on a new pipe
	p := &statePipe{
		ours: os.NewFile(uintptr(fds[0]), "state"), theirs: os.NewFile(uintptr(fds[1]), "state"),
		in: in, out: out, copied: make(chan error, 1),
	}
	p.ended, p.end = context.WithCancel(context.Background())
	p.progress.L = &p.mu
	go func() {
		err := p.copy(cancel)
		p.pass(math.MaxUint64)
		_ = p.ours.Close()
		p.copied <- err
	}()
	return p, nil
}

// file returns the other process's end.
func (p *statePipe) file() *os.File {
	if p == nil {
		return nil
	}
	return p.theirs
}

func (p *statePipe) copy(cancel func(error)) (err error) {
	buf := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buf)
	if p.in != nil {
		// A step need not read all of its state.
		if _, err = io.CopyBuffer(struct{ io.Writer }{p.ours}, p.in, buf[:]); errors.Is(err, unix.EPIPE) || errors.Is(err, os.ErrClosed) {
			return nil
		} else if err != nil {
			cancel(err)
		}
		return err
	}
	if err = p.copyOut(buf[:]); err != nil {
		cancel(err)
		_, _ = io.Copy(io.Discard, p) // so that the step may finish
	}
	return err
}

// A filler is a writer that can read into its own memory, and so saves a copy.
type filler interface {
	// Fill writes exactly so many bytes, which from has ready.
	Fill(from io.Reader, size int) (int, error)
}

func (p *statePipe) copyOut(buf []byte) error {
	out, fills := p.out.(filler)
	if !fills {
		_, err := io.CopyBuffer(struct{ io.Writer }{p.out}, p, buf)
		return err
	}
	for {
		// Only a read can wait. One of a few pages also takes a small state whole.
		n, err := p.Read(buf[:firstRead])
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if _, err := out.Fill(io.MultiReader(bytes.NewReader(buf[:n]), counted{p}), min(n+p.unread(), len(buf))); err != nil {
			return err
		}
	}
}

// counted reads a pipe without saying that what it read before has been passed on.
type counted struct{ pipe *statePipe }

func (c counted) Read(b []byte) (int, error) { return c.pipe.readCounted(b) }

// unread returns how many bytes are in the pipe, or zero once that has been closed.
func (p *statePipe) unread() (n int) {
	raw, _ := p.ours.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.TIOCINQ) })
	return n
}

// Read gives up on a pipe that stays open after its step.
func (p *statePipe) Read(b []byte) (int, error) {
	if p.ended.Err() != nil {
		_ = p.ours.SetReadDeadline(time.Now().Add(strayPatience))
	}
	p.pass(p.read)
	n, err := p.readCounted(b)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errors.New("a process that the step started still has its output open")
	}
	return n, err
}

// readCounted counts bytes as they leave the pipe, so that drain finds each in one place or the other.
func (p *statePipe) readCounted(b []byte) (n int, err error) {
	raw, _ := p.ours.SyscallConn() // fails only for a nil file
	if err := raw.Read(func(fd uintptr) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		n, err = unix.Read(int(fd), b)
		n = max(n, 0)
		p.read += uint64(n)
		return !errors.Is(err, unix.EAGAIN)
	}); err != nil {
		return 0, err
	}
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, os.NewSyscallError("read", err)
}

func (p *statePipe) pass(bytes uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.passed = bytes
	p.progress.Broadcast()
}

// drain waits until out has taken all that the step has written so far, or the copy has ended.
func (p *statePipe) drain() {
	if p == nil || p.out == nil {
		return
	}
	var written uint64
	raw, _ := p.ours.SyscallConn()
	_ = raw.Control(func(fd uintptr) { // fails once the copy has ended
		p.mu.Lock()
		defer p.mu.Unlock()
		unread, _ := unix.IoctlGetUint32(int(fd), unix.TIOCINQ)
		written = p.read + uint64(unread)
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.passed < written {
		p.progress.Wait()
	}
}

// finish is called once the step has ended, and waits for the copy.
func (p *statePipe) finish() error {
	if p == nil {
		return nil
	}
	p.end()
	_ = p.theirs.Close()
	if p.in != nil {
		_ = p.ours.Close()
	} else {
		_ = p.ours.SetReadDeadline(time.Now().Add(strayPatience))
	}
	return <-p.copied
}
