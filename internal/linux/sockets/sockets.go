// Package sockets has small calls on sockets that package unix lacks.
package sockets

import (
	"errors"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WithOption runs f while a socket has another value for an option.
func WithOption(fd, level, name, value int, f func() error) error {
	old, err := unix.GetsockoptInt(fd, level, name)
	if err == nil {
		err = unix.SetsockoptInt(fd, level, name, value)
	}
	if err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	return errors.Join(f(), os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, level, name, old)))
}

// Untranslated runs f while a socket shows its true peers. Under Kubernetes, one with a mark shows their Services instead.
func Untranslated(fd int, f func() error) error {
	if mark, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK); mark == 0 {
		return f()
	}
	return WithOption(fd, unix.SOL_SOCKET, unix.SO_MARK, 0, f)
}

// FlowProgram names the program of BPF with which package udpports chooses among the sockets of a port. It is no state of the task's.
// Its readers take the name as one word of eight bytes.
const FlowProgram = "perchudp"

// Memory returns one of a socket's sums of SO_MEMINFO.
func Memory(fd, sum int) (uint32, error) {
	var all [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(all))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&all)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0, os.NewSyscallError("getsockopt", errno)
	}
	return all[sum], nil
}

// Unmapped gives an address of IPv4 its own form.
func Unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// AddressOf is zero for a family other than IP's.
func AddressOf(a unix.Sockaddr) netip.AddrPort {
	switch a := a.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr), uint16(a.Port))
	}
	return netip.AddrPort{}
}

// FamilyOf takes an address that is not mapped.
func FamilyOf(a netip.Addr) int {
	if a.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

// RawAddress is for a raw socket, which has no port.
func RawAddress(a netip.Addr) unix.Sockaddr {
	if a.Is4() {
		return &unix.SockaddrInet4{Addr: a.As4()}
	}
	return &unix.SockaddrInet6{Addr: a.As16()}
}

// NamespaceCookie returns the number of the calling thread's network namespace, which the kernel never reuses.
// Before Linux 5.14 the error is ENOPROTOOPT.
func NamespaceCookie() (uint64, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	cookie, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	return cookie, os.NewSyscallError("getsockopt", err)
}
