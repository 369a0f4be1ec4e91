package criu

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// CRIU drops the filter that chooses among a port's sockets. That names them by the order in which they were bound, and
// CRIU binds each process's in the order of their descriptors.

func readSteering(s subject) (*hidden.Steering, error) {
	if !s.isSocket() {
		return nil, nil
	}
	return s.file().Steering()
}

func setSteering(s subject, steering *hidden.Steering) error {
	filter := unix.SockFprog{Len: uint16(len(steering.Code)), Filter: (*unix.SockFilter)(unsafe.Pointer(unsafe.SliceData(steering.Code)))}
	return s.borrow(func(fd int) error {
		return os.NewSyscallError("setsockopt", unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &filter))
	})
}

// steeredPorts finds, for each port with a filter, a process that has all its sockets in their order.
type steeredPorts map[uint64]struct{ pid, found, sockets int }

// add takes a tree's sockets, process by process.
func (all steeredPorts) add(s subject) error {
	steering, err := readSteering(s)
	if err != nil || steering == nil {
		return err
	} else if steering.Code == nil {
		return errors.New("an eBPF program chooses among the sockets of its port, which cannot be carried")
	}
	if err := s.borrow(checkSteerable); err != nil {
		return err
	}
	port := all[steering.Port]
	if port.sockets = steering.Sockets; port.pid != s.pid && port.found < port.sockets {
		port.pid, port.found = s.pid, 0
	}
	if steering.Place == port.found {
		port.found++
	}
	all[steering.Port] = port
	return nil
}

// checkSteerable fails for the options that would keep a restored socket from taking the filter, or its place in the order.
func checkSteerable(fd int) error {
	for _, o := range []option{{Level: unix.SOL_SOCKET, Name: unix.SO_LOCK_FILTER}, {Level: unix.IPPROTO_TCP, Name: unix.TCP_FASTOPEN_CONNECT}} {
		_, set, err := o.read(fd)
		if err != nil {
			return err
		}
		if set {
			return errors.New("a filter chooses among the sockets of its port, and it has SO_LOCK_FILTER or TCP_FASTOPEN_CONNECT, which cannot be carried together")
		}
	}
	return nil
}

func (all steeredPorts) check() error {
	for _, port := range all {
		if port.found < port.sockets {
			return errors.New("a filter chooses among the sockets of its port by their order, which a move would change")
		}
	}
	return nil
}
