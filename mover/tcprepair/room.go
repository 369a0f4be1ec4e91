package tcprepair

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AwaitRoom has a restored TCP or Unix socket with O_ASYNC send its owner SIGIO once it has room to write, which may be at once. Linux does
// that only for a socket that has turned a writer away, and a restored one never has.
func AwaitRoom(fd int) error {
	c := calls{fd: fd}
	if c.length(unix.SIOCOUTQ) == 0 { // No writer can have been waiting.
		return c.err
	}
	size, locks := c.get(unix.SOL_SOCKET, unix.SO_SNDBUF), c.get(unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	c.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 0)
	c.do("poll", func() error { // A poll that finds no room counts as such a writer.
		for {
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0); !errors.Is(err, unix.EINTR) {
				return err
			}
		}
	})
	if c.get(unix.SOL_SOCKET, unix.SO_DOMAIN) == unix.AF_UNIX {
		c.do("signal the owner", func() error { return turnWriterAway(fd) })
	}
	c.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, size/2) // the kernel doubles it
	c.set(unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks)
	return c.err
}

// turnWriterAway is for a Unix socket, where only a write counts. This one has no buffer, so it adds no data even if there is room.
// If there is, too little is queued to fill the smallest buffer, and the owner hears of that at once.
func turnWriterAway(fd int) error {
	const ofThread, ofGroup = 0, 2 // These are F_OWNER_TID and F_OWNER_PGRP.
	_, _, errno := unix.Syscall6(unix.SYS_SENDTO, uintptr(fd), 0, 1, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != unix.EFAULT {
		return nil
	}
	var owner struct{ kind, id int32 }
	if _, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(fd), unix.F_GETOWN_EX, uintptr(unsafe.Pointer(&owner))); errno != 0 {
		return errno
	}
	signal, err := unix.FcntlInt(uintptr(fd), unix.F_GETSIG, 0)
	if err != nil || owner.id <= 0 || signal != 0 { // Only the kernel can send the details that F_SETSIG asks for.
		return err
	}
	switch owner.kind {
	case ofThread:
		if _, _, errno := unix.Syscall(unix.SYS_TKILL, uintptr(owner.id), uintptr(unix.SIGIO), 0); errno != 0 {
			return errno
		}
		return nil
	case ofGroup:
		return unix.Kill(-int(owner.id), unix.SIGIO)
	}
	return unix.Kill(int(owner.id), unix.SIGIO)
}
