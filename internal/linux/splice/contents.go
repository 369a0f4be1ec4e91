// Package splice copies the contents of a pipe, however they were put there.
package splice

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A pipe's size counts its buffers as pages. But a splice from a socket leaves buffers of up to 32 KiB, so a proxy's pipe may
// hold eight times its size. This file copies the contents of any pipe.

// largestBuffer is the most that a socket keeps in one piece: PAGE_ALLOC_COSTLY_ORDER of pages of 4 KiB.
const largestBuffer = 32 << 10

// Peek returns all that waits in a pipe, and leaves it there. It takes an end that reads.
func Peek(pipe int) ([]byte, error) {
	unread, err := unix.IoctlGetInt(pipe, unix.TIOCINQ)
	if err != nil || unread == 0 {
		return nil, os.NewSyscallError("ioctl", err)
	}
	size, err := unix.FcntlInt(uintptr(pipe), unix.F_GETPIPE_SZ, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	defer closeBoth(ends)
	if _, err := unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, size); err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	if _, err := unix.Tee(pipe, ends[1], unread, unix.SPLICE_F_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("tee", err)
	}
	data := make([]byte, unread)
	n, err := unix.Read(ends[0], data)
	if err == nil && n != unread {
		return nil, fmt.Errorf("only %d of a pipe's %d bytes can be read at once", n, unread)
	}
	return data, os.NewSyscallError("read", err)
}

// Fill gives an empty pipe its contents. It takes an end that writes, and has O_NONBLOCK. The pipe keeps its size if the kernel
// has large buffers to spare, and is otherwise enlarged.
func Fill(pipe int, data []byte) (isEnlarged bool, _ error) {
	size, err := unix.FcntlInt(uintptr(pipe), unix.F_GETPIPE_SZ, 0)
	if err != nil {
		return false, os.NewSyscallError("fcntl", err)
	}
	if len(data) > size {
		taken, err := fillFromSocket(pipe, data)
		if err != nil || taken == len(data) {
			return false, err
		}
		data, isEnlarged = data[taken:], true
		if _, err := unix.FcntlInt(uintptr(pipe), unix.F_SETPIPE_SZ, size+len(data)); err != nil {
			return false, fmt.Errorf("enlarge a pipe to %d bytes: %w", size+len(data), err)
		}
	}
	n, err := unix.Write(pipe, data)
	if err == nil && n < len(data) {
		return isEnlarged, io.ErrShortWrite
	}
	return isEnlarged, os.NewSyscallError("write", err)
}

// fillFromSocket stops when the pipe is full. That comes early if memory is fragmented, since a socket then uses smaller buffers.
func fillFromSocket(pipe int, data []byte) (taken int, _ error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, os.NewSyscallError("socketpair", err)
	}
	defer closeBoth(ends)
	// A socket divides a write that is over half of its buffer.
	if err := unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, 4*largestBuffer); err != nil {
		return 0, os.NewSyscallError("setsockopt", err)
	}
	padded := make([]byte, largestBuffer)
	for part := range slices.Chunk(data, largestBuffer) {
		copy(padded, part) // A shorter write would be kept in several pieces.
		if _, err := unix.Write(ends[1], padded); err != nil {
			return taken, os.NewSyscallError("write", err)
		}
		n, err := unix.Splice(ends[0], nil, pipe, nil, len(part), unix.SPLICE_F_NONBLOCK)
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			return taken, os.NewSyscallError("splice", err)
		}
		taken += max(int(n), 0)
		if int(n) < len(part) {
			break
		}
	}
	return taken, nil
}

func closeBoth(ends [2]int) { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) }
