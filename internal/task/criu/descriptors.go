package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover/tcprepair"
)

// socketsName is the file among the images that holds a sockets.
const socketsName = "sockets.json"

// sockets is what a restore needs to know of a task's sockets, and CRIU's images omit.
type sockets struct {
	// Loopback has the ports of the connections with both ends in the task.
	Loopback []uint16     `json:"loopback,omitempty"`
	Options  []option     `json:"options,omitempty"`
	Queues   []queue      `json:"queues,omitempty"`
	Files    []socketFile `json:"files,omitempty"`

	root   int  // the tree's first process
	listed bool // by checkUnsigned
	unseen int  // what the task's Unix sockets are charged, less the charge for the messages that they show

	datagrams, datagramBytes int // that have been looked at for Queues
}

// borrow lends f a copy of another process's descriptor.
func borrow(pid, theirs int, f func(fd int) error) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	fd, err := unix.PidfdGetfd(process, theirs, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer func() { _ = unix.Close(fd) }()
	return f(fd)
}

// namedPipe begins CRIU's name for one, which unlike its path lasts through a rename or a removal.
const namedPipe = "file["

// nameOf returns CRIU's name for the descriptor that a link under /proc stands for.
func nameOf(link string) (string, error) {
	name, err := os.Readlink(link)
	if err != nil || !strings.HasPrefix(name, "/") {
		return name, err
	}
	var file unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_MNT_ID, &file)
	if err == nil && file.Mode&unix.S_IFMT == unix.S_IFIFO {
		name = fmt.Sprintf("%s%x:%x]", namedPipe, file.Mnt_id, file.Ino)
	}
	return name, os.NewSyscallError("statx", err)
}

// inspect looks at the descriptors of a tree that cannot run, and fails if one holds what CRIU would silently drop.
// input is the name of a pipe that stays behind, or empty.
func inspect(ctx context.Context, root int, input string) (found sockets, err error) {
	found.root = root
	seen := map[string]bool{}
	err = eachProcess(root, func(pid int, s status) error {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, err := os.ReadDir(dir)
		for _, e := range entries {
			name, err := nameOf(dir + e.Name())
			watch := isWatch(name) // all have one name
			if err := cmp.Or(context.Cause(ctx), err); err != nil {
				return err
			} else if seen[name] || !watch && name != input && !strings.HasPrefix(name, "socket:") {
				continue
			}
			seen[name] = !watch
			theirs, err := strconv.Atoi(e.Name())
			if err != nil {
				return err
			}
			if err := borrow(pid, theirs, func(fd int) error {
				if name == input {
					return checkRead(fd)
				} else if watch {
					return checkNoEvents(fd, false)
				}
				return found.add(fd, s.ownID, theirs)
			}); err != nil {
				return fmt.Errorf("descriptor %d of %q: %w", theirs, s.name, err)
			}
		}
		return err
	})
	if err == nil && found.unseen != 0 {
		err = errUnseenMessage
	}
	return found, err
}

// checkRead fails if a pipe holds input or may yet be given more, whose loss the program would take for its end.
func checkRead(pipe int) error {
	events, err := poll(pipe, unix.POLLIN)
	if err == nil && events != unix.POLLHUP {
		return errors.New("its unread input would be left behind; give a program that reads none </dev/null")
	}
	return err
}

// poll returns a descriptor's present events.
func poll(fd int, wanted int16) (int16, error) {
	events := []unix.PollFd{{Fd: int32(fd), Events: wanted}}
	var err error
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(events, 0)
	}
	return events[0].Revents, os.NewSyscallError("poll", err)
}

// add checks one socket, and notes what the restore needs.
func (s *sockets) add(fd, process, theirs int) error {
	kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err != nil {
		return err
	}
	if err := s.addUnix(fd, kind); err != nil {
		return err
	}
	switch kind {
	case unix.SOCK_STREAM:
		if err := checkStream(fd); err != nil {
			return err
		}
		s.Loopback = append(s.Loopback, loopbackPorts(fd)...)
	case unix.SOCK_DGRAM:
		if err := s.addDatagrams(fd, process, theirs); err != nil {
			return err
		}
	}
	return s.addOptions(fd, process, theirs)
}

// checkStream leaves a socket as it was. Reading SO_ERROR would clear it, and polling does not.
func checkStream(fd int) error {
	switch events, err := poll(fd, unix.POLLPRI); {
	case err != nil:
		return err
	case events&unix.POLLERR != 0:
		return errors.New("the program has yet to learn of a connection's failure, which cannot be carried")
	case events&unix.POLLPRI != 0:
		return errors.New("a connection has urgent data that the program has yet to read")
	}
	// An urgent byte that has been read leaves its mark, at which CRIU would stop counting too.
	if _, err := tcprepair.Unread(fd); !errors.Is(err, unix.EINVAL) { // which a listener gives
		return err
	}
	return nil
}

// loopbackPorts returns both of a connection over loopback, and none for any other socket.
func loopbackPorts(fd int) []uint16 {
	own, _ := unix.Getsockname(fd)
	peer, _ := unix.Getpeername(fd) // which fails unless it is connected
	if own, peer := addressOf(own), addressOf(peer); loops(own.Addr(), peer.Addr()) {
		return []uint16{own.Port(), peer.Port()}
	}
	return nil
}

func addressOf(a unix.Sockaddr) netip.AddrPort {
	switch a := a.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr), uint16(a.Port))
	}
	return netip.AddrPort{}
}

func familyOf(a netip.Addr) int {
	if a.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

// sockaddrOf is for a raw socket, which has no port.
func sockaddrOf(a netip.Addr) unix.Sockaddr {
	if a.Is4() {
		return &unix.SockaddrInet4{Addr: a.As4()}
	}
	return &unix.SockaddrInet6{Addr: a.As16()}
}
