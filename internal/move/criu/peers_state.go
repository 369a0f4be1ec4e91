package criu

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// This file moves what a restored Unix socket has to the one that replaces it.

// takeQueue has a new socket send what an old one has to read. Only a stream has the sizes of its writes.
func takeQueue(old, sender int, writes []int) error {
	const plenty = 1 << 29
	unread, err := unix.IoctlGetInt(old, unix.SIOCINQ)
	if unread > 0 {
		err = unix.SetsockoptInt(sender, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, plenty)
	}
	for data := []byte(nil); unread > 0 && err == nil; unread, err = unix.IoctlGetInt(old, unix.SIOCINQ) {
		data = slices.Grow(data, unread)
		n, _, err := unix.Recvfrom(old, data[:unread], unix.MSG_DONTWAIT)
		if err != nil {
			return os.NewSyscallError("recvfrom", err)
		}
		for _, part := range cutAsWritten(data[:n], unread-n, writes) {
			if sent, err := unix.SendmsgN(sender, part, nil, nil, unix.MSG_DONTWAIT); sent < len(part) {
				return errors.Join(errors.New("its unread data does not fit"), err)
			}
		}
	}
	return err
}

// criusUnixOptions are those that CRIU has restored, each with the name by which it is set.
var criusUnixOptions = [][2]int{
	{unix.SO_SNDBUF, unix.SO_SNDBUFFORCE}, {unix.SO_RCVBUF, unix.SO_RCVBUFFORCE}, {unix.SO_BUF_LOCK}, {unix.SO_PRIORITY}, {unix.SO_RCVLOWAT},
	{unix.SO_MARK}, {unix.SO_PASSCRED}, {unix.SO_PASSSEC}, {unix.SO_DONTROUTE}, {unix.SO_NO_CHECK}, {unix.SO_BROADCAST}, {unix.SO_OOBINLINE},
	{unix.SO_LINGER}, {unix.SO_KEEPALIVE}, {unix.SO_SNDTIMEO}, {unix.SO_RCVTIMEO},
}

func (e *unixEnd) copySettings(old, made int) error {
	for _, o := range criusUnixOptions {
		var value [16]byte
		if errno := getsockopt(old, unix.SOL_SOCKET, o[0], value[:]); errno == unix.ENOPROTOOPT || errno == unix.EOPNOTSUPP {
			continue
		} else if errno != 0 {
			return os.NewSyscallError("getsockopt", errno)
		} else if o[1] != 0 { // a size, which the kernel doubles
			binary.NativeEndian.PutUint32(value[:], binary.NativeEndian.Uint32(value[:])/2)
		}
		if err := unix.SetsockoptString(made, unix.SOL_SOCKET, cmp.Or(o[1], o[0]), string(value[:])); err != nil {
			return os.NewSyscallError("setsockopt", err)
		}
	}
	for how, shut := range map[int]bool{unix.SHUT_RD: e.ShutForReading, unix.SHUT_WR: e.ShutForWriting} {
		if !shut {
			continue
		}
		if err := unix.Shutdown(made, how); err != nil {
			return os.NewSyscallError("shutdown", err)
		}
	}
	if err := unix.Fchown(made, int(e.owner.Uid), int(e.owner.Gid)); err != nil {
		return os.NewSyscallError("fchown", err)
	}
	return copyFilter(old, made)
}

func copyFilter(old, made int) error {
	if held, err := sockets.Memory(old, unix.SK_MEMINFO_OPTMEM); err != nil || held == 0 { // A filter takes some.
		return err
	}
	code, count := new([unix.BPF_MAXINSNS]unix.SockFilter), uint32(unix.BPF_MAXINSNS)
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(old), unix.SOL_SOCKET, unix.SO_GET_FILTER, uintptr(unsafe.Pointer(code)), uintptr(unsafe.Pointer(&count)), 0)
	if errno != 0 {
		return os.NewSyscallError("getsockopt", errno)
	} else if count == 0 {
		return nil
	}
	return unix.SetsockoptSockFprog(made, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(count), Filter: &code[0]})
}

// takeOwner moves O_ASYNC and its signal to a new socket, so that the old one's end raises none.
func takeOwner(old, made int) error {
	var owner [2]int32
	for _, call := range [][2]int{{old, unix.F_GETOWN_EX}, {made, unix.F_SETOWN_EX}} {
		if _, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(call[0]), uintptr(call[1]), uintptr(unsafe.Pointer(&owner))); errno != 0 {
			return os.NewSyscallError("fcntl", errno)
		}
	}
	var failure error
	fcntl := func(fd, command, arg int) int {
		result, err := unix.FcntlInt(uintptr(fd), command, arg)
		failure = cmp.Or(failure, os.NewSyscallError("fcntl", err))
		return result
	}
	fcntl(made, unix.F_SETSIG, fcntl(old, unix.F_GETSIG, 0))
	fcntl(made, unix.F_SETFL, fcntl(old, unix.F_GETFL, 0))
	fcntl(old, unix.F_SETFL, 0)
	return failure
}
