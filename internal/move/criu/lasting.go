package criu

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"perch.example/perch/mover"
)

// This file finds, while a task runs, what would otherwise stop its move only in the freeze.

// dumpable are the kinds of descriptor without a file that CRIU knows, and one that rings.go carries.
var dumpable = []string{"[io_uring]", "[eventfd]", "[eventpoll]", "[signalfd]", "[timerfd]", "[fanotify]", "[pidfd]", "inotify", "bpf-map"}

// checkDescriptors fails if a tree has one that cannot be carried for as long as it is open.
func checkDescriptors(tree Tree) error {
	found := descriptors{root: tree.Root}
	return eachDescriptor(tree, func(d descriptor) error {
		if kind, special := strings.CutPrefix(d.name, "anon_inode:"); special && !slices.Contains(dumpable, kind) {
			return fmt.Errorf("CRIU cannot carry a descriptor of the kind %s", strings.Trim(kind, "[]"))
		}
		switch {
		case d.isSocket():
			return d.borrow(found.checkSocket)
		case strings.HasPrefix(d.name, "/dev/tty"), d.name == "/dev/console":
			return d.borrow(checkNoTerminal)
		case strings.HasPrefix(d.name, "/"):
			return checkKernelFile(d)
		}
		return nil
	})
}

func checkNoTerminal(fd int) error {
	if term.IsTerminal(fd) {
		return errors.New("a terminal cannot be carried")
	}
	return nil
}

func (s *descriptors) checkSocket(fd int) error {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	protocol, protocolErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	if err := errors.Join(err, protocolErr, checkCarriedOptions(fd)); err != nil {
		return err
	}
	if err := s.rehearseOptions(fd, family, protocol); err != nil {
		return err
	}
	if protocol == unix.IPPROTO_UDP {
		if err := prepareSharing(fd); err != nil {
			return err
		}
	}
	switch {
	case family == unix.AF_UNIX:
		return s.addFile(fd)
	case family != unix.AF_INET && family != unix.AF_INET6:
		return nil
	case protocol == unix.IPPROTO_MPTCP:
		return withRemedy(errors.New("a socket uses Multipath TCP, which cannot be carried"), "start it with the sysctl net.mptcp.enabled=0")
	case protocol == unix.IPPROTO_TCP:
		return s.checkUnsigned(fd)
	}
	return nil
}

// checkInputRead fails if a tree's input has yet to end.
func checkInputRead(tree Tree) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if d.name != tree.input {
			return nil
		}
		return d.borrow(func(pipe int) error { // whose own failure may only mean that the process has ended
			if err := checkRead(pipe); err != nil {
				return mover.Obstacle{Reason: err.Error(), Passing: true}
			}
			return nil
		})
	})
}

// checkNoLease fails if a tree has a write lease. Whoever opened the file next would wait for the frozen holder to give it up.
func checkNoLease(tree Tree) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasPrefix(d.name, "/") {
			return nil
		}
		// A borrowed descriptor would tell too, but closing it could wait for a file server.
		info, err := d.info()
		for line := range strings.Lines(string(info)) {
			if words := strings.Fields(line); slices.Contains(words, "LEASE") && (slices.Contains(words, "WRITE") || slices.Contains(words, "BREAKING")) {
				return fmt.Errorf("a write lease on %s cannot be carried", d.name)
			}
		}
		return err
	})
}

// checkLimitsReadable fails if CRIU could not read the limits of a process, as for another user's.
func checkLimitsReadable(tree Tree) error {
	return tree.eachProcess(func(pid int, s status) error {
		if errors.Is(unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, new(unix.Rlimit)), unix.EPERM) {
			return fmt.Errorf("process %q is not root's, and CRIU needs CAP_SYS_RESOURCE to dump it", s.name)
		}
		return nil
	})
}

// checkNoneDetached fails if a program has left a process to its supervisor, since only the program's tree is dumped.
func checkNoneDetached(program Tree) error {
	if program.Container {
		return nil
	}
	supervisors, err := unix.Getsid(supervisorPID)
	if err != nil {
		return os.NewSyscallError("getsid", err)
	}
	return eachProcess(supervisorPID, func(pid int, s status) error {
		if session, err := unix.Getsid(pid); err != nil || session == supervisors { // it has gone, or it is CRIU
			return nil
		} else if s.parent == supervisorPID && pid != program.Root && pid != os.Getpid() {
			return detached(s.name)
		}
		return nil
	})
}

func detached(name string) error {
	return fmt.Errorf("process %q has detached itself from the program, and would be left behind", name)
}
