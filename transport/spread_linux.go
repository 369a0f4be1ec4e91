package transport

import (
	"errors"
	"fmt"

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
	*Socket
	bell *doorbell
}

func listenBusy(l addr.Locator, shared bool) (*busyConn, error) {
	socket, err := openSocket(l, shared)
	if err != nil {
		return nil, err
	}
	bell, err := newDoorbell(socket.Fd())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("watch socket %v: %w", l, err), socket.Close())
	}
	return &busyConn{socket, bell}, nil
}

func (c *busyConn) Serve(handle func([][]byte)) error {
	return c.bell.serve(func(uintptr) (bool, error) { return c.Receive(handle) })
}

// Close closes the doorbell first, which waits until Serve has stopped using the socket.
func (c *busyConn) Close() error { return errors.Join(c.bell.close(), c.Socket.Close()) }
