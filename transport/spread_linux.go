package transport

import (
	"errors"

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
	alone, err := listenUDP(l, false)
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
		conn, err := listenUDP(l, true)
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
