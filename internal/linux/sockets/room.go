package sockets

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrHasRoom says that a socket has too little queued to fill the smallest buffer.
var ErrHasRoom = errors.New("its writer waits for SIGIO, with too little unread data for that to be carried")

// MayAwaitSignal reports whether a process could be waiting for SIGIO from a socket with some flags. To stop a blocked write counts
// as turning it away too. So a process whose writes block, and which that signal would end, must not be taken to wait for it.
func MayAwaitSignal(pid, flags int) (bool, error) {
	if flags&unix.O_ASYNC == 0 || flags&unix.O_NONBLOCK != 0 {
		return flags&unix.O_ASYNC != 0, nil
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return false, err
	}
	for line := range strings.Lines(string(status)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), ":\t")
		if name != "SigBlk" && name != "SigCgt" {
			continue
		}
		mask, err := strconv.ParseUint(text, 16, 64)
		if err != nil || mask&(1<<(unix.SIGIO-1)) != 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// TurnWriterAway has a Unix socket with O_ASYNC send its owner SIGIO once it has room. Linux does that only for a socket that has
// turned a writer away, and a restored one never has. So the buffer shrinks for a moment, and the caller plays that writer.
func TurnWriterAway(fd int) error {
	size, unsized := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	locks, unlocked := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	kind, untyped := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err := errors.Join(unsized, unlocked, untyped); err != nil {
		return os.NewSyscallError("getsockopt", err)
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 0); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	ask := pollForRoom
	if kind == unix.SOCK_STREAM {
		ask = writeNothing
	}
	failure := ask(fd)
	unsized = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, size/2) // The kernel doubles it.
	unlocked = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks)
	return errors.Join(failure, os.NewSyscallError("setsockopt", errors.Join(unsized, unlocked)))
}

// pollForRoom is for a socket of datagrams or packets, where a poll that finds no room counts as a writer.
func pollForRoom(fd int) error {
	for {
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
		_, err := unix.Poll(events, 0)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if events[0].Revents&unix.POLLOUT != 0 {
			return ErrHasRoom
		}
		return os.NewSyscallError("poll", err)
	}
}

// writeNothing is for a stream, where only a write counts. Its byte is at a null address, so it adds no data even if there is room.
func writeNothing(fd int) error {
	_, _, errno := unix.Syscall6(unix.SYS_SENDTO, uintptr(fd), 0, 1, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case unix.EAGAIN, unix.EPIPE: // A socket that has been shut down has no writer.
		return nil
	case unix.EFAULT:
		return ErrHasRoom
	}
	return os.NewSyscallError("sendto", errno)
}
