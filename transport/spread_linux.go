package transport

import (
	"context"
	"errors"
	"net"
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
func (n osNetwork) ListenPackets(l addr.Locator, sockets int) ([]PacketConn, error) {
	// Sharing would let a second process of the same user take part of the traffic with no error, so
	// first bind without it.
	alone, err := n.ListenPacket(l)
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
		conn, err := listenShared(l)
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

func listenShared(l addr.Locator) (PacketConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		var failed error
		err := raw.Control(func(fd uintptr) { failed = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return errors.Join(err, failed)
	}}
	conn, err := config.ListenPacket(context.Background(), "udp4", l.String())
	if err != nil {
		return nil, err
	}
	return newUDPConn(conn.(*net.UDPConn))
}
