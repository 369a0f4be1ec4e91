package criu

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// CRIU binds every socket with SO_REUSEADDR and SO_REUSEPORT, and clears them afterwards. Linux notes for each TCP port
// that all its sockets had those options when they were bound. It then lets in any newcomer that has them too, without a
// look at the others. So a second server could take half of a moved server's clients.

// A boundPort is a TCP port, and the descriptor of one of its sockets.
type boundPort struct{ Process, FD int }

// addPort notes a TCP socket's, if it has one.
func (s *descriptors) addPort(fd int, on option) error {
	name, err := unix.Getsockname(fd)
	if err != nil {
		return os.NewSyscallError("getsockname", err)
	}
	port := sockets.AddressOf(name).Port()
	if port == 0 {
		return nil
	}
	if s.Ports == nil {
		s.Ports = map[uint16]boundPort{}
	}
	s.Ports[port] = boundPort{on.Process, on.FD}
	return nil
}

// completePorts has Linux judge each newcomer to a restored tree's ports by the options that their sockets have now.
func (s descriptors) completePorts(pids map[int]int) error {
	for _, first := range s.Ports { // Any one socket leads to the tree's network namespace.
		return borrow(pids[first.Process], first.FD, func(fd int) error {
			return besideSocket(fd, s.forgetSharing)
		})
	}
	return nil
}

func (s descriptors) forgetSharing() error {
	for port := range s.Ports {
		if err := listenBriefly(port); err != nil {
			return fmt.Errorf("keep other sockets from port %d: %w", port, err)
		}
	}
	return nil
}

// listenBriefly clears both of Linux's notes about a port, as a listener without SO_REUSEPORT does. Repair mode lets the
// listener in beside any socket. No packet can reach it, since the task's are held.
func listenBriefly(port uint16) error {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	err = os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
	if err == nil {
		err = os.NewSyscallError("bind", unix.Bind(fd, &unix.SockaddrInet6{Port: int(port)}))
	}
	if err == nil {
		err = os.NewSyscallError("listen", unix.Listen(fd, 0))
	}
	return errors.Join(err, unix.Close(fd))
}
