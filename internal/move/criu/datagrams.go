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
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/net/ipv4"
)

// CRIU's images have no UDP socket's queue. The source copies each without taking it, since the move may abort, and the
// target sends it again over loopback, before the agent delivers anything newer.

const (
	udpHeader, udpChecksumAt = 8, 6
	maxDatagram, maxControl  = 1 << 17, 16 << 10
	// A task with more datagrams than these must read some before it moves. The kernel walks a queue from its head for
	// each one that is copied, so the freeze grows with the square of their number.
	mostDatagrams, mostDatagramBytes = 8192, 8 << 20
	// hidesEmpty marks a socket, as its SO_PEEK_OFF, that had an empty datagram at an earlier move. The kernel shows one
	// to only one walk of the queue. Like the usual -1, it means that peeks have no offset.
	hidesEmpty = -1 << 31
	// deliveryPatience is for a kernel that leaves loopback's work to another thread.
	deliveryPatience = 2 * time.Second
)

func unreadDatagram(why string) error {
	return fmt.Errorf("a UDP socket has unread datagrams %s, which cannot be carried", why)
}

// A queue is what waits unread at one descriptor of the process that has an id in its own PID namespace.
type queue struct {
	Process, FD int
	Datagrams   []datagram
}

type datagram struct {
	From, To netip.AddrPort
	Data     []byte
}

// travels reports whether a datagram came by an interface that the target has too.
func (d datagram) travels() bool {
	from, to := d.From.Addr(), d.To.Addr()
	if to.IsLoopback() {
		return from.IsLoopback() || addr.Prefix().Contains(from)
	} else if ipv4.Range.Contains(to) && to.IsGlobalUnicast() {
		return from.IsGlobalUnicast()
	}
	return (from.IsLoopback() || from.Is6() && from.IsGlobalUnicast()) && addr.Prefix().Contains(to)
}

// withOption runs f while a socket has another value for an option.
func withOption(fd, level, name, value int, f func() error) error {
	old, err := unix.GetsockoptInt(fd, level, name)
	if err == nil {
		err = unix.SetsockoptInt(fd, level, name, value)
	}
	if err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	return errors.Join(f(), os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, level, name, old)))
}

// untranslated runs f while a socket shows its true peers. Under Kubernetes, one with a mark shows their Services instead.
func untranslated(fd int, f func() error) error {
	if mark, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK); mark == 0 {
		return f()
	}
	return withOption(fd, unix.SOL_SOCKET, unix.SO_MARK, 0, f)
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
		return untranslated(fd, func() error {
			return peek(fd, maxControl, func(data, control []byte, from unix.Sockaddr) error { return s.copyTo(&q, data, control, from) })
		})
	}
	err = withOption(fd, unix.IPPROTO_IP, unix.IP_RECVORIGDSTADDR, 1, func() error {
		if family == unix.AF_INET {
			return copyAll()
		}
		return withOption(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVORIGDSTADDR, 1, copyAll)
	})
	if len(q.Datagrams) > 0 {
		s.Queues = append(s.Queues, q)
	}
	if offset < 0 && slices.ContainsFunc(q.Datagrams, func(d datagram) bool { return len(d.Data) == 0 }) {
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
	return withOption(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0, func() error {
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
	d := datagram{From: unmapped(addressOf(from)), To: to}
	if err != nil {
		return err
	} else if !d.travels() {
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
			to = addressOf(at)
		}
	}
	if err == nil && !to.IsValid() {
		err = errors.New("an unread datagram has no destination")
	}
	return to, size, err
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// refill runs in the restored socket's namespace. The socket has more room meanwhile, since the kernel may now charge
// more for the same datagrams.
func (q queue) refill(fd int) error {
	room, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if err != nil {
		return os.NewSyscallError("getsockopt", err)
	}
	const plenty = 1 << 30
	if err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, plenty); err == nil {
		err = untranslated(fd, func() error { return spare.Thread(func() error { return q.deliver(fd) }) })
	}
	return errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, room/2)) // which the kernel doubles
}

// deliver sends the datagrams to that socket and no other. Among those that share its port, the kernel prefers the one
// that has asked for the sender's processor. It ties the calling thread to one.
func (q queue) deliver(fd int) error {
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	processor := 0
	for !allowed.IsSet(processor) {
		processor++
	}
	one.Set(processor)
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		return os.NewSyscallError("sched_setaffinity", err)
	}
	return withOption(fd, unix.SOL_SOCKET, unix.SO_INCOMING_CPU, processor, func() error {
		for _, d := range q.Datagrams {
			if err := d.deliver(fd); err != nil {
				return err
			}
		}
		return nil
	})
}

// deliver sends a datagram, and fails unless the socket gets it.
func (d datagram) deliver(fd int) (err error) {
	if peer, unconnected := unix.Getpeername(fd); unconnected == nil && unmapped(addressOf(peer)) != d.From {
		var sender unix.Sockaddr = &unix.SockaddrInet6{Addr: d.From.Addr().As16(), Port: int(d.From.Port())}
		if addressOf(peer).Addr().Is4() {
			sender = &unix.SockaddrInet4{Addr: d.From.Addr().As4(), Port: int(d.From.Port())}
		}
		if err := unix.Connect(fd, sender); err != nil {
			return os.NewSyscallError("connect", err)
		}
		defer func() { err = errors.Join(err, os.NewSyscallError("connect", unix.Connect(fd, peer))) }()
	}
	before, err := socketMemory(fd, unix.SK_MEMINFO_RMEM_ALLOC)
	if err != nil {
		return err
	}
	if err := d.send(); err != nil {
		return err
	}
	return awaitDelivery(d.From, func() (bool, error) {
		held, err := socketMemory(fd, unix.SK_MEMINFO_RMEM_ALLOC)
		return held != before, err
	})
}

func awaitDelivery(from netip.AddrPort, arrived func() (bool, error)) error {
	for waited := time.Duration(0); waited < deliveryPatience; waited += time.Millisecond {
		if has, err := arrived(); err != nil || has {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return fmt.Errorf("one from %v no longer reaches the socket", from)
}

func (d datagram) send() error {
	fd, err := unix.Socket(familyOf(d.To.Addr()), unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_UDP)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	options := []option{{Level: unix.SOL_SOCKET, Name: unix.SO_BROADCAST, Value: 1}}
	if d.To.Addr().Is6() {
		options = append(options, option{Level: unix.IPPROTO_IPV6, Name: unix.IPV6_FREEBIND, Value: 1})
		options = append(options, option{Level: unix.IPPROTO_IPV6, Name: unix.IPV6_CHECKSUM, Value: udpChecksumAt})
	} else { // IPv4 needs no checksum.
		options = append(options, option{Level: unix.IPPROTO_IP, Name: unix.IP_TRANSPARENT, Value: 1})
	}
	for _, o := range options {
		if err := o.set(fd); err != nil {
			return err
		}
	}
	if err := unix.Bind(fd, sockaddrOf(d.From.Addr())); err != nil {
		return err
	}
	var packet []byte
	for _, field := range []uint16{d.From.Port(), d.To.Port(), uint16(udpHeader + len(d.Data)), 0} {
		packet = binary.BigEndian.AppendUint16(packet, field)
	}
	return os.NewSyscallError("sendto", unix.Sendto(fd, append(packet, d.Data...), 0, sockaddrOf(d.To.Addr())))
}
