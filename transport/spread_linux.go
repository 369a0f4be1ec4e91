package transport

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// Spreader is a Network that can spread one address's datagrams over several sockets, so that several
// cores can serve it. Datagrams from one sender all arrive on the same socket.
type Spreader interface {
	ListenPackets(l addr.Locator, sockets int) ([]PacketConn, error)
}

// ListenPackets implements Spreader with SO_REUSEPORT.
func (osNetwork) ListenPackets(l addr.Locator, sockets int) ([]PacketConn, error) {
	// Sharing would let a second process of the same user take part of the traffic with no error, so
	// first bind without it.
	alone, err := listenBusy(l, false)
	if err != nil {
		return nil, err
	}
	if sockets <= 1 {
		return []PacketConn{alone}, nil
	}
	if err := alone.Close(); err != nil {
		return nil, err
	}
	var conns []PacketConn
	for range sockets {
		conn, err := listenBusy(l, true)
		if err != nil {
			for _, conn := range conns {
				err = errors.Join(err, conn.Close())
			}
			return nil, err
		}
		conns = append(conns, conn)
	}
	return conns, nil
}

// A busyConn is a socket that expects to keep a core busy, and so waits on a doorbell. For one that is
// mostly idle, that costs a descriptor and gains nothing.
type busyConn struct {
	at     addr.Locator
	socket *os.File // in blocking mode, which keeps it out of Go's poller
	raw    syscall.RawConn
	bell   *doorbell
}

func listenBusy(l addr.Locator, shared bool) (_ *busyConn, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("listen udp %v: %w", l, err)
		}
	}()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	c := &busyConn{at: l, socket: os.NewFile(uintptr(fd), "udp")}
	if shared {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	err = errors.Join(err,
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: l.AddrPort().Addr().As4(), Port: int(l.AddrPort().Port())}))
	if err == nil {
		c.raw, err = c.socket.SyscallConn()
	}
	if err == nil {
		c.bell, err = newDoorbell(fd)
	}
	if err != nil {
		return nil, errors.Join(err, c.socket.Close())
	}
	return c, nil
}

func (c *busyConn) Serve(handle func([][]byte)) error {
	if err := c.bell.serve(func(fd uintptr) (bool, error) { return receive(fd, handle) }); err != nil {
		return fmt.Errorf("read %v: %w", c.at, err)
	}
	return nil
}

func (c *busyConn) Send(batch []Datagram) int { return send(c.raw, batch) }

// Close closes the doorbell first, which waits until Serve has stopped using the socket.
func (c *busyConn) Close() error { return errors.Join(c.bell.close(), c.socket.Close()) }
