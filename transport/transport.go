// Package transport is the only way that Perch reaches the network, so that an embedder or a test can
// stand between a node and its sockets.
package transport

import (
	"context"
	"net"

	"perch.example/perch/addr"
)

// Network opens sockets.
type Network interface {
	ListenPacket(addr.Locator) (PacketConn, error)
	Listen(addr.Locator) (net.Listener, error)
	Dial(context.Context, addr.Locator) (net.Conn, error)
}

// Datagram is one UDP payload on its way out.
type Datagram struct {
	To   addr.Locator
	Data []byte
	// Class is the DSCP and ECN of its IP header.
	Class uint8
	// Port, from 1 to Ports, asks for one of the other source ports. A socket that has none ignores it.
	Port uint8
}

// PacketConn is a UDP socket that works in batches.
type PacketConn interface {
	// Serve calls handle with each batch of datagrams that arrives, and returns nil once the socket is
	// closed. The handler may change the bytes, which are reused after it returns. A datagram over
	// MaxRead bytes is cut short.
	Serve(handle func(batch [][]byte)) error
	// Send never blocks and keeps no reference to batch. It returns how many datagrams the system would
	// not take. Calls may overlap.
	Send(batch []Datagram) (dropped int)
	Close() error
}

// MaxRead is the longest datagram that a PacketConn delivers whole.
const MaxRead = 9000

// OS is the machine's own network.
var OS Network = osNetwork{}

// Or returns n, or OS if n is nil.
func Or(n Network) Network {
	if n == nil {
		return OS
	}
	return n
}

type osNetwork struct{}

func (osNetwork) Listen(l addr.Locator) (net.Listener, error) {
	return net.Listen("tcp4", l.String())
}

func (osNetwork) Dial(ctx context.Context, l addr.Locator) (net.Conn, error) {
	var d net.Dialer
	if from, ok := ctx.Value(sourceKey{}).(addr.Locator); ok {
		d.LocalAddr = &net.TCPAddr{IP: from.AddrPort().Addr().AsSlice()}
	}
	return d.DialContext(ctx, "tcp4", l.String())
}

type sourceKey struct{}

// WithSource returns a context under which OS dials from the IP address of a locator. Zero leaves the choice
// to the machine's routes.
func WithSource(ctx context.Context, from addr.Locator) context.Context {
	if from == 0 {
		return ctx
	}
	return context.WithValue(ctx, sourceKey{}, from)
}
