package criu

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/move/part/datagrams"
)

// CRIU's images have no UDP socket's queue. The source copies each without taking it, since the move may abort, and the
// target sends it again over loopback, before the agent delivers anything newer.

const (
	maxDatagram, maxControl = 1 << 17, 16 << 10
	// A task with more datagrams than these must read some before it moves. The kernel walks a queue from its head for
	// each one that is copied, so the freeze grows with the square of their number.
	mostDatagrams, mostDatagramBytes = 8192, 8 << 20
	// hidesEmpty marks a socket, as its SO_PEEK_OFF, that had an empty datagram at an earlier move. The kernel shows one
	// to only one walk of the queue. Like the usual -1, it means that peeks have no offset.
	hidesEmpty = -1 << 31
)

func unreadDatagram(why string) error {
	return fmt.Errorf("a UDP socket has unread datagrams %s, which cannot be carried", why)
}

// A queue is what waits unread at one descriptor of the process that has an id in its own PID namespace.
type queue struct {
	Process, FD int
	Datagrams   []datagrams.Datagram
}

// addDatagrams checks a datagram socket, and notes its queue.
func (s *descriptors) addDatagrams(fd, process, theirs int) error {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	protocol, protocolErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	events, pollErr := poll(fd, unix.POLLIN)
	unread := events&unix.POLLIN != 0
	switch err = cmp.Or(err, protocolErr, pollErr); {
	case err == nil && family == unix.AF_UNIX && unread:
		return checkNoSenders(fd)
	case err != nil || protocol != unix.IPPROTO_UDP || family != unix.AF_INET && family != unix.AF_INET6:
		return err
	}
	if begun, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err != nil {
		return os.NewSyscallError("ioctl", err)
	} else if begun > 0 {
		return errors.New("a UDP socket has yet to send a datagram that it has begun")
	}
	offset, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF)
	switch {
	case !unread && offset == hidesEmpty:
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, -1)
	case !unread || err != nil:
		return err
	case offset == hidesEmpty:
		return unreadDatagram("of which an aborted move has hidden an empty one")
	case events&unix.POLLERR != 0: // a peek would take the error from a program that may yet stay
		return unreadDatagram("behind an error")
	}
	q := queue{Process: process, FD: theirs}
	copyAll := func() error {
		return sockets.Untranslated(fd, func() error {
			return peek(fd, maxControl, func(data, control []byte, from unix.Sockaddr) error { return s.copyTo(&q, data, control, from) })
		})
	}
	err = sockets.WithOption(fd, unix.IPPROTO_IP, unix.IP_RECVORIGDSTADDR, 1, func() error {
		if family == unix.AF_INET {
			return copyAll()
		}
		return sockets.WithOption(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVORIGDSTADDR, 1, copyAll)
	})
	if len(q.Datagrams) > 0 {
		s.Queues = append(s.Queues, q)
	}
	if offset < 0 && slices.ContainsFunc(q.Datagrams, func(d datagrams.Datagram) bool { return len(d.Data) == 0 }) {
		err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, hidesEmpty))
	}
	return err
}

// checkNoSenders fails if a Unix socket would need its unread datagrams' senders to answer them. CRIU restores them as nobody's.
func checkNoSenders(fd int) error {
	if _, err := unix.Getpeername(fd); err == nil {
		return nil
	}
	return peek(fd, 0, func(_, _ []byte, from unix.Sockaddr) error {
		if from != nil {
			return errors.New("a Unix socket has an unread datagram, whose sender's name cannot be carried")
		}
		return nil
	})
}

// peek visits a socket's unread datagrams, with so much room for what comes with each.
func peek(fd, controlSize int, visit func(data, control []byte, from unix.Sockaddr) error) error {
	data, control := make([]byte, maxDatagram), make([]byte, controlSize)
	events, err := poll(fd, 0)
	if err != nil {
		return err
	}
	return sockets.WithOption(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0, func() error {
		for refused := events&unix.POLLERR != 0; ; refused = false {
			n, controlLen, _, from, err := unix.Recvmsg(fd, data, control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
			switch {
			case errors.Is(err, unix.EAGAIN):
				return nil
			case err == nil:
				if err := visit(data[:n], control[:controlLen], from); err != nil {
					return err
				}
			case !refused: // the error that an earlier send drew comes first, and once
				return os.NewSyscallError("recvmsg", err)
			}
		}
	})
}

// copyTo adds a datagram to a queue, if the task's queues have room.
func (s *descriptors) copyTo(q *queue, data, control []byte, from unix.Sockaddr) error {
	s.datagrams, s.datagramBytes = s.datagrams+1, s.datagramBytes+len(data)
	if s.datagrams > mostDatagrams || s.datagramBytes > mostDatagramBytes {
		return unreadDatagram(fmt.Sprintf("beyond %d or %d MiB", mostDatagrams, mostDatagramBytes>>20))
	}
	to, size, err := parseControl(control)
	d := datagrams.Datagram{From: sockets.Unmapped(sockets.AddressOf(from)), To: to}
	if err != nil {
		return err
	} else if !d.Travels() {
		return unreadDatagram("from another interface")
	}
	parts := [][]byte{bytes.Clone(data)}
	if size > 0 {
		parts = slices.Collect(slices.Chunk(parts[0], size))
		s.datagrams += len(parts) - 1
	}
	for _, d.Data = range parts {
		q.Datagrams = append(q.Datagrams, d)
	}
	return nil
}

// parseControl returns a datagram's destination and, if the kernel has joined several, the size of each.
func parseControl(control []byte) (to netip.AddrPort, size int, err error) {
	messages, err := unix.ParseSocketControlMessage(control)
	for _, m := range messages {
		if m.Header.Level == unix.IPPROTO_UDP && m.Header.Type == unix.UDP_GRO {
			size = int(binary.NativeEndian.Uint32(m.Data))
		} else if at, other := unix.ParseOrigDstAddr(&m); other == nil {
			to = sockets.AddressOf(at)
		}
	}
	if err == nil && !to.IsValid() {
		err = errors.New("an unread datagram has no destination")
	}
	return to, size, err
}
