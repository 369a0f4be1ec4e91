package transport

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// socketBuffer absorbs a burst while the process is off the CPU. The kernel caps it at
// net.core.rmem_max and charges only for what is queued.
const socketBuffer = 4 << 20

// A Socket is a UDP socket that nothing watches. It is for building a PacketConn on another poller than Go's.
type Socket struct {
	at   addr.Locator
	fd   int
	file *os.File // in blocking mode, which keeps it out of Go's poller
	raw  syscall.RawConn
}

// OpenSocket binds a Socket.
func OpenSocket(l addr.Locator) (*Socket, error) { return openSocket(l, false) }

func openSocket(l addr.Locator, shared bool) (_ *Socket, err error) {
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
	if shared {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, the kernel hands over each datagram alone
	err = errors.Join(err,
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: l.AddrPort().Addr().As4(), Port: int(l.AddrPort().Port())}))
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
	if more, err = receive(uintptr(s.fd), handle); err != nil {
		err = fmt.Errorf("read %v: %w", s.at, err)
	}
	return more, err
}

// Send is PacketConn's.
func (s *Socket) Send(batch []Datagram) (dropped int) { return send(s.raw, batch) }

// Close frees the address.
func (s *Socket) Close() error { return s.file.Close() }
