package transport

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

const (
	maxRun      = 1<<16 - 1 - 28 // an IPv4 packet, less its header and UDP's
	maxSegments = 64             // the least that any kernel allows
)

// sendsRuns is false on a kernel before 4.18, which would send a run as one long datagram.
var sendsRuns = sync.OnceValue(func() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(fd) }()
	_, err = unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
})

type writeBatch struct {
	left    []Datagram
	apart   int // so many of those go one by one
	dropped int
	flush   func(fd uintptr) // write, bound once so that sending does not allocate

	headers  [batchSize]mmsghdr
	messages [batchSize]message
}

// A message is what one header points to.
type message struct {
	name      unix.RawSockaddrInet4
	vector    unix.Iovec
	controls  [2]control
	datagrams int
}

var writeBatches = freeList[writeBatch]{init: func(b *writeBatch) {
	b.flush = b.write
	for i := range b.headers {
		h, m := &b.headers[i].hdr, &b.messages[i]
		h.Name, h.Namelen = (*byte)(unsafe.Pointer(&m.name)), unix.SizeofSockaddrInet4
		h.Iov, h.Control = &m.vector, (*byte)(unsafe.Pointer(&m.controls))
		h.SetIovlen(1)
	}
}}

func send(raw syscall.RawConn, batch []Datagram) (dropped int) {
	b := writeBatches.get()
	defer writeBatches.put(b)
	b.left, b.apart, b.dropped = batch, 0, 0
	err := raw.Control(b.flush)
	if b.left = nil; err != nil {
		return len(batch)
	}
	return b.dropped
}

func (b *writeBatch) write(fd uintptr) {
	for len(b.left) > 0 {
		headers := b.fill()
		sent, errno := sendPastOldErrors(fd, headers)
		if errno == unix.EAGAIN {
			sent, errno = sendAside(fd, headers)
		}
		// An error belongs to the first message alone.
		switch first := b.messages[0].datagrams; {
		case errno == 0:
		case errno == unix.ENOBUFS: // the link's queue is full
			b.dropped, sent = b.dropped+first, 1
		case first > 1: // a route may refuse a run and take its parts: if its device has no checksum offload, for one
			b.apart, sent = first, 0
		default: // its address may be unreachable
			b.dropped, sent = b.dropped+1, 1
		}
		for i := range sent {
			n := b.messages[i].datagrams
			b.left, b.apart = b.left[n:], max(b.apart-n, 0)
		}
	}
}

// sendPastOldErrors tries again after an error that may be ICMP's word on an earlier datagram, to whatever address. With
// IP_RECVERR that fails the next send, and is then forgotten. An error that is the message's own comes each time.
func sendPastOldErrors(fd uintptr, headers []mmsghdr) (sent int, errno unix.Errno) {
	const tries = 16 // a dead neighbour's errors come in a burst
	for range tries {
		switch sent, errno = mmsg(unix.SYS_SENDMMSG, fd, headers); errno {
		case unix.ECONNREFUSED, unix.EHOSTUNREACH, unix.ENETUNREACH, unix.EMSGSIZE,
			unix.EHOSTDOWN, unix.ENONET, unix.ENOPROTOOPT, unix.EOPNOTSUPP, unix.EPROTO:
		default:
			return sent, errno
		}
	}
	return sent, errno
}

// fill returns the headers for as many of the datagrams that are left as one call takes.
func (b *writeBatch) fill() []mmsghdr {
	i := 0
	for next := 0; next < len(b.left) && i < batchSize; i++ {
		h, m, d := &b.headers[i].hdr, &b.messages[i], b.left[next]
		n, length := run(b.left[next:])
		controls := 0
		if n > 1 && next >= b.apart && sendsRuns() {
			binary.NativeEndian.PutUint16(m.controls[controls].set(unix.SOL_UDP, unix.UDP_SEGMENT, 2), uint16(len(d.Data)))
			controls++
		} else {
			n, length = 1, len(d.Data)
		}
		if d.Class != 0 {
			binary.NativeEndian.PutUint32(m.controls[controls].set(unix.SOL_IP, unix.IP_TOS, 4), uint32(d.Class))
			controls++
		}
		h.SetControllen(controls * controlSize)
		to := d.To.AddrPort()
		m.name = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: networkOrder(to.Port()), Addr: to.Addr().As4()}
		m.vector.Base, m.datagrams = unsafe.SliceData(d.Data), n
		m.vector.SetLen(length)
		next += n
	}
	return b.headers[:i]
}

// set returns the place for the control's value.
func (c *control) set(level, name int32, size int) []byte {
	c.hdr.Level, c.hdr.Type = level, name
	c.hdr.SetLen(unix.CmsgLen(size))
	return c.data[:size]
}

// run returns how many datagrams can go as one, and their length. The last may be shorter than the rest.
func run(batch []Datagram) (n, length int) {
	first := batch[0]
	size := len(first.Data)
	for n, length = 1, size; n < min(len(batch), maxSegments) && length == n*size; n++ {
		next := batch[n]
		end := length + len(next.Data)
		if next.To != first.To || next.Class != first.Class || len(next.Data) == 0 || len(next.Data) > size || end > min(maxRun, cap(first.Data)) ||
			&first.Data[:end][length] != &next.Data[0] {
			break
		}
		length = end
	}
	return n, length
}

// sendAside sends from a throwaway socket on the address of a full one. Datagrams that wait for a dead
// neighbour's ARP reply count against their socket for seconds, so a dead rack would otherwise silence a
// node. The kernel bounds what waits for each neighbour, and no receiver looks at the source port.
func sendAside(full uintptr, headers []mmsghdr) (int, unix.Errno) {
	name, _ := unix.Getsockname(int(full))
	local, ok := name.(*unix.SockaddrInet4)
	if !ok {
		return 0, unix.EAGAIN
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, unix.EAGAIN
	}
	defer func() { _ = unix.Close(fd) }()
	if unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_RECVERR, 1) != nil || unix.Bind(fd, &unix.SockaddrInet4{Addr: local.Addr}) != nil {
		return 0, unix.EAGAIN
	}
	return mmsg(unix.SYS_SENDMMSG, uintptr(fd), headers)
}

func networkOrder(port uint16) uint16 {
	if cpu.IsBigEndian {
		return port
	}
	return bits.ReverseBytes16(port)
}
