package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrHasRoom says that a socket has too little queued to fill the smallest buffer.
var ErrHasRoom = errors.New("its writer waits for SIGIO, with too little unread data for that to be carried")

// MayAwaitSignal reports whether a socket's owner could be waiting for its signal. To stop a blocked write counts as turning it
// away too. So if the socket's writes block, an owner which that signal would end must not be taken to wait for it.
func MayAwaitSignal(fd int) (bool, error) {
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil {
		return false, os.NewSyscallError("fcntl", err)
	}
	if flags&unix.O_ASYNC == 0 || flags&unix.O_NONBLOCK != 0 {
		return flags&unix.O_ASYNC != 0, nil
	}
	chosen, _ := unix.FcntlInt(uintptr(fd), unix.F_GETSIG, 0) // It cannot fail for an open descriptor.
	owners, err := signalOwners(fd)
	for _, pid := range owners {
		if does, err := expects(pid, cmp.Or(unix.Signal(chosen), unix.SIGIO)); !does {
			return false, err
		}
	}
	return len(owners) > 0, err
}

// signalOwners returns the thread, the process or the group's members that a file signals.
func signalOwners(fd int) (pids []int, _ error) {
	const isGroup = 2 // This is F_OWNER_PGRP.
	var owner struct{ kind, id int32 }
	if _, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(fd), unix.F_GETOWN_EX, uintptr(unsafe.Pointer(&owner))); errno != 0 {
		return nil, os.NewSyscallError("fcntl", errno)
	}
	if owner.id == 0 {
		return nil, nil
	}
	if owner.kind != isGroup {
		return []int{int(owner.id)}, nil
	}
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		if group, err := unix.Getpgid(pid); err == nil && group == int(owner.id) {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

// expects reports whether a process blocks, ignores or catches a signal, so that it cannot be ended by it.
func expects(pid int, signal unix.Signal) (bool, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return false, err
	}
	for line := range strings.Lines(string(status)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), ":\t")
		if name != "SigBlk" && name != "SigIgn" && name != "SigCgt" {
			continue
		}
		mask, err := strconv.ParseUint(text, 16, 64)
		if err != nil || mask&(1<<(signal-1)) != 0 {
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
	unsized = withoutSIGIO(fd, func() error {
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, size/2) // The kernel doubles it.
	})
	unlocked = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks)
	return errors.Join(failure, os.NewSyscallError("setsockopt", errors.Join(unsized, unlocked)))
}

// withoutSIGIO keeps the room that a change makes from being signalled before the reader has read anything. It leaves a file with
// a chosen signal alone, since that tells the number of the descriptor by which O_ASYNC was last set.
func withoutSIGIO(fd int, change func() error) error {
	if chosen, _ := unix.FcntlInt(uintptr(fd), unix.F_GETSIG, 0); chosen != 0 {
		return change()
	}
	flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0) // Neither call can fail for an open descriptor.
	_, uncleared := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags&^unix.O_ASYNC)
	failure := change()
	_, unset := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags)
	return errors.Join(uncleared, failure, unset)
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
