package transport

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// socketBuffer absorbs a burst while the process is off the CPU. The kernel caps it at
// net.core.rmem_max and charges only for what is queued.
const socketBuffer = 4 << 20

// udpConn is a socket in Go's poller.
type udpConn struct {
	conn *net.UDPConn
	raw  syscall.RawConn
}

func (osNetwork) ListenPacket(l addr.Locator) (PacketConn, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(l.AddrPort()))
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	var tuned error
	if err == nil {
		err = raw.Control(func(fd uintptr) { tuned = tune(int(fd)) })
	}
	if err = errors.Join(err, tuned); err != nil {
		return nil, errors.Join(fmt.Errorf("set up socket %v: %w", l, err), conn.Close())
	}
	return &udpConn{conn: conn, raw: raw}, nil
}

// tune sets the options that every socket has.
func tune(fd int) error {
	_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, the kernel hands over each datagram alone
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer))
}

func (c *udpConn) Serve(handle func([][]byte)) error {
	var failed error
	// Returning false waits for the socket's next edge. Returning true after a full batch re-enters
	// Read, which notices a Close that a flood would otherwise starve.
	read := func(fd uintptr) (more bool) {
		more, failed = receive(fd, handle)
		return more || failed != nil
	}
	for failed == nil {
		if err := c.raw.Read(read); errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("read %v: %w", c.conn.LocalAddr(), failed)
}

func (c *udpConn) Send(batch []Datagram) int { return send(c.raw, batch) }

func (c *udpConn) Close() error { return c.conn.Close() }
