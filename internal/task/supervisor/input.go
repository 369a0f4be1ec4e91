package supervisor

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// input returns the workload's. What it does not read belongs to others, such as the loop of a script or a terminal's shell.
func (r *relay) input() (*os.File, error) {
	name, err := os.Readlink("/proc/self/fd/0")
	if err != nil {
		return nil, err
	} else if strings.HasPrefix(name, "pipe:") {
		return duplicate(os.Stdin)
	}
	info, err := os.Stdin.Stat()
	if err != nil {
		return nil, err
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	switch {
	case info.Mode().IsRegular():
		return theirs, r.passFile(ours, theirs)
	case term.IsTerminal(unix.Stdin):
		go passTerminal(ours)
	default:
		go func() { _, _ = pass(ours, os.Stdin) }() // nohup leaves an input that cannot be read
	}
	return theirs, nil
}

// pass copies until either side ends. The workload sees a failure as the end.
func pass(pipe *os.File, from io.Reader) (int64, error) {
	defer func() { _ = pipe.Close() }()
	return io.Copy(struct{ io.Writer }{pipe}, struct{ io.Reader }{from})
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
	go func() {
		n, err := pass(ours, io.NewSectionReader(os.Stdin, offset, math.MaxInt64-offset))
		if err != nil && !errors.Is(err, os.ErrClosed) {
			r.lost.Store(true)
			fmt.Fprintf(os.Stderr, "perch: the program's input is cut short: %v\n", err)
		}
		written <- n
	}()
	r.settle = func() {
		_ = ours.Close()
		passed := <-written
		left, _ := io.Copy(io.Discard, unread)
		_, _ = os.Stdin.Seek(passed-left, io.SeekCurrent)
	}
	return nil
}

// passTerminal reads only while `perch run` is in the foreground. With SIGTTIN blocked, any other read fails and stops nobody.
func passTerminal(pipe *os.File) {
	runtime.LockOSThread()
	var blocked unix.Sigset_t
	blocked.Val[0] = 1 << (unix.SIGTTIN - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, nil) // which fails only for a wrong argument
	_, _ = pass(pipe, terminal{})                          // a hangup is its end
}

type terminal struct{}

// Read waits before it reads, since a read that had begun in the foreground would go on in the background.
func (terminal) Read(b []byte) (int, error) {
	for {
		events := []unix.PollFd{{Fd: int32(unix.Stdin), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); errors.Is(err, unix.EINTR) {
			continue
		}
		if n, err := os.Stdin.Read(b); !errors.Is(err, unix.EIO) || events[0].Revents != unix.POLLIN {
			return n, err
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
