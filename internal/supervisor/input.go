package supervisor

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// input returns the workload's. What it does not read belongs to others, such as the loop of a script or a terminal's shell.
func (r *relay) input() (*os.File, error) {
	info, err := os.Stdin.Stat()
	if err != nil {
		return nil, err
	} else if info.Mode().Type() == os.ModeNamedPipe { // with a name or without
		return duplicate(os.Stdin)
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	switch {
	case info.Mode().IsRegular():
		return theirs, r.passFile(ours, theirs)
	case !r.readAhead && (info.Mode().Type() == os.ModeSocket || term.IsTerminal(unix.Stdin)):
		fmt.Fprintln(os.Stderr, "perch: ignoring input; pass --stdin if the program reads it")
		return theirs, ours.Close()
	case term.IsTerminal(unix.Stdin):
		go r.passTerminal(ours)
	default:
		go r.pass(ours, patient{os.Stdin})
	}
	return theirs, nil
}

// pass copies until either side ends, and returns how much. A pipe can only show the workload a failure as the end, so
// that is reported. An input that was never readable, as nohup leaves it, has lost nothing.
func (r *relay) pass(pipe *os.File, from io.Reader) int64 {
	defer func() { _ = pipe.Close() }()
	n, err := io.Copy(struct{ io.Writer }{pipe}, struct{ io.Reader }{from})
	if err != nil && !errors.Is(err, os.ErrClosed) && !errors.Is(err, unix.EPIPE) && !errors.Is(err, unix.EBADF) {
		r.lost.Store(true)
		fmt.Fprintf(os.Stderr, "perch: the program's input is cut short: %v\n", err)
	}
	return n
}

// passFile leaves the offset alone until it is known how much the workload has read.
func (r *relay) passFile(ours, theirs *os.File) error {
	offset, err := os.Stdin.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	unread, err := duplicate(theirs)
	if err != nil {
		return err
	}
	written := make(chan int64, 1)
	go func() { written <- r.pass(ours, io.NewSectionReader(os.Stdin, offset, math.MaxInt64-offset)) }()
	r.settle = func() {
		_ = ours.Close()
		passed := <-written
		left, _ := io.Copy(io.Discard, unread)
		_, _ = os.Stdin.Seek(passed-left, io.SeekCurrent)
	}
	return nil
}

// passTerminal reads only while `perch run` is in the foreground. With SIGTTIN blocked, any other read fails and stops nobody.
func (r *relay) passTerminal(pipe *os.File) {
	runtime.LockOSThread()
	var blocked unix.Sigset_t
	blocked.Val[0] = 1 << (unix.SIGTTIN - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, nil) // which fails only for a wrong argument
	r.pass(pipe, terminal{})
}

type terminal struct{}

// Read waits before it reads, since a read that had begun in the foreground would go on in the background.
func (terminal) Read(b []byte) (int, error) {
	for {
		events := []unix.PollFd{{Fd: int32(unix.Stdin), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); errors.Is(err, unix.EINTR) {
			continue
		}
		if n, err := os.Stdin.Read(b); !errors.Is(err, unix.EIO) && !errors.Is(err, unix.EAGAIN) {
			return n, err
		} else if events[0].Revents != unix.POLLIN { // it has hung up
			return 0, io.EOF
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func duplicate(f *os.File) (*os.File, error) {
	fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return os.NewFile(uintptr(fd), f.Name()), nil
}
