// Package ready has a busy stream wait for its descriptor in the kernel, and not in Go's poller.
//
// No thread may be in that poller while a goroutine that it has woken runs. In an agent, a copy then waits up to 2 ms for the
// packets' loop at every step, and the packets wait as long for the copy. See journal/copy-speed.md.
package ready

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// longestWaitMS is how long a stream keeps a thread before it counts as idle. Closing it, or a deadline, can take that long.
const longestWaitMS = 10

// Read is raw.Read for a call that returns EAGAIN if it would block. It returns the call's last error, or else raw's.
func Read(raw syscall.RawConn, call func(fd int) error) error {
	return repeat(raw.Read, unix.POLLIN, call)
}

// Write is the same for raw.Write.
func Write(raw syscall.RawConn, call func(fd int) error) error {
	return repeat(raw.Write, unix.POLLOUT, call)
}

func repeat(use func(func(uintptr) bool) error, event int16, call func(fd int) error) error {
	for {
		var failure error
		if err := use(func(fd uintptr) (done bool) {
			failure = call(int(fd))
			if !errors.Is(failure, unix.EAGAIN) {
				return true
			}
			count, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, longestWaitMS) // Go's poller takes over from a failure.
			return count > 0
		}); err != nil {
			return err
		}
		if !errors.Is(failure, unix.EAGAIN) && !errors.Is(failure, unix.EINTR) {
			return failure
		}
	}
}

// A Stream reads and writes a descriptor in that way.
type Stream struct{ Raw syscall.RawConn }

func (s Stream) Read(b []byte) (n int, _ error) {
	err := Read(s.Raw, func(fd int) (err error) {
		n, err = unix.Read(fd, b)
		return os.NewSyscallError("read", err)
	})
	if err == nil && n == 0 && len(b) > 0 {
		return 0, io.EOF
	}
	return max(n, 0), err
}

func (s Stream) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		err = Write(s.Raw, func(fd int) error {
			n, err := unix.Write(fd, b[written:])
			written += max(n, 0)
			return os.NewSyscallError("write", err)
		})
	}
	return written, err
}
