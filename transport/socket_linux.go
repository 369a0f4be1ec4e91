package transport

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// socketBuffer absorbs a burst while the process is off the CPU. The kernel charges only for what is queued.
const socketBuffer = 4 << 20

// setBuffers asks for a size both ways.
func setBuffers(fd, size int) error {
	return errors.Join(setBuffer(fd, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, size), setBuffer(fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, size))
}

// setBuffer asks for a size by one of two options. The kernel caps it in silence, unless the process may force it.
func setBuffer(fd, forced, capped, size int) error {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, forced, size) == nil {
		return nil
	}
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, capped, size)
}

// CheckBuffers returns an error if this process's sockets get smaller buffers than they ask for. They still work, but lose bursts.
func CheckBuffers() error { return checkBuffers(socketBuffer) }

func checkBuffers(size int) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	err = setBuffers(fd, size)
	in, inErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	out, outErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	if err := errors.Join(err, inErr, outErr); err != nil {
		return err
	}
	if got := min(in, out) / 2; got < size { // the kernel doubles it, for its own bookkeeping
		return fmt.Errorf("sockets get buffers of only %d bytes, so bursts are lost; raise net.core.rmem_max and net.core.wmem_max to %d", got, size)
	}
	return nil
}

// A Socket is a UDP socket that nothing watches. It is for building a PacketConn on another poller than Go's.
type Socket struct {
	at   addr.Locator
	fd   int
	file *os.File // in blocking mode, which keeps it out of Go's poller
	raw  syscall.RawConn

	arrived time.Time // the latest datagram that was read, if the socket stamps them; belongs to its reader

	counting  sync.Mutex
	overflows uint64
}

// OpenSocket binds a Socket.
func OpenSocket(l addr.Locator) (*Socket, error) { return openSocket(l) }

// openSender binds any free port of a locator's address. Nothing reads it, so it takes in as little as it may.
//
// Only with IP_RECVERR does a send fail when the link's queue refuses it. A socket that is read cannot have that: ICMP errors
// would take the room of datagrams and fail its poller. Here they fill only the least buffer.
func openSender(l addr.Locator) (*Socket, error) {
	const portBits = 1<<16 - 1
	return openSocket(l&^portBits, option{unix.SOL_SOCKET, unix.SO_RCVBUF, 0}, option{unix.SOL_IP, unix.IP_RECVERR, 1})
}

type option struct{ level, name, value int }

func openSocket(l addr.Locator, more ...option) (_ *Socket, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("listen udp %v: %w", l, err)
		}
	}()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	s := &Socket{at: l, fd: fd, file: os.NewFile(uintptr(fd), "udp")}
	_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, the kernel hands over each datagram alone
	err = setBuffers(fd, socketBuffer)
	for _, o := range append([]option{{unix.SOL_IP, unix.IP_RECVTOS, 1}}, more...) {
		err = errors.Join(err, unix.SetsockoptInt(fd, o.level, o.name, o.value))
	}
	err = errors.Join(err, unix.Bind(fd, &unix.SockaddrInet4{Addr: l.AddrPort().Addr().As4(), Port: int(l.AddrPort().Port())}))
	if err == nil {
		s.raw, err = s.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Fd returns the descriptor to poll.
func (s *Socket) Fd() int { return s.fd }

// Receive calls handle with one batch, if anything has arrived, and reports whether the socket may hold
// more. It never blocks, and must not overlap or follow Close.
func (s *Socket) Receive(handle func(batch [][]byte)) (more bool, err error) {
	return s.receive(func(batch [][]byte, _ bool) { handle(batch) })
}

func (s *Socket) receive(handle func([][]byte, bool)) (more bool, err error) {
	if more, err = receive(uintptr(s.fd), &s.arrived, handle); err != nil {
		err = fmt.Errorf("read %v: %w", s.at, err)
	}
	return more, err
}

// Send is PacketConn's.
func (s *Socket) Send(batch []Datagram) (dropped int) { return send(s.raw, batch) }

// Overflows returns how many datagrams have found the socket full. It keeps its last value after Close.
func (s *Socket) Overflows() uint64 {
	s.counting.Lock()
	defer s.counting.Unlock()
	if drops := s.memory().drops; drops != 0 {
		s.overflows += uint64(drops - uint32(s.overflows)) // the kernel's count wraps
	}
	return s.overflows
}

// memoryInfo is what SO_MEMINFO returns.
type memoryInfo struct {
	_      [unix.SK_MEMINFO_WMEM_ALLOC]uint32
	unsent uint32
	_      [unix.SK_MEMINFO_DROPS - unix.SK_MEMINFO_WMEM_ALLOC - 1]uint32
	drops  uint32
}

// memory returns zeros once the socket is closed.
func (s *Socket) memory() memoryInfo {
	q := memoryQueries.get()
	defer memoryQueries.put(q)
	q.info = memoryInfo{}
	_ = s.raw.Control(q.ask)
	return q.info
}

type memoryQuery struct {
	info memoryInfo
	ask  func(fd uintptr) // bound once, so that asking does not allocate
}

var memoryQueries = freeList[memoryQuery]{init: func(q *memoryQuery) {
	q.ask = func(fd uintptr) {
		size := uint32(unsafe.Sizeof(q.info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&q.info)), uintptr(unsafe.Pointer(&size)), 0)
	}
}}

// Close frees the address.
func (s *Socket) Close() error { return s.file.Close() }
