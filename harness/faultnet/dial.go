package faultnet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"perch.example/perch/addr"
)

// These follow Linux.
const (
	synInterval = time.Second
	synTimeout  = 127 * time.Second
)

// A dialer opens with its node and its life, 8 bytes each, so that the listener can tell who is calling.
const greetingSize = 16

// Dial implements transport.Network. A node that is dead or cut off neither accepts nor refuses.
func (n *Network) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	peer := n.addresses.Node(to)
	if !n.board.has(peer) {
		return nil, fmt.Errorf("dial %v: not a node of this run", to)
	}
	for range synTimeout / synInterval {
		life := n.board.life(peer)
		if up(life) && !n.Dead() && !n.board.lost(n.self, peer) && !n.board.lost(peer, n.self) {
			conn, err := n.connect(ctx, to, peer, life)
			if err == nil || n.board.life(peer) == life {
				return conn, err
			}
		}
		select {
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to.AddrPort()), Err: ctx.Err()}
		case <-time.After(synInterval):
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to.AddrPort()), Err: syscall.ETIMEDOUT}
}

func (n *Network) connect(ctx context.Context, to addr.Locator, peer Node, life uint64) (net.Conn, error) {
	if n.delays(peer) {
		sleepUntil(time.Now().Add(n.transit(peer) + n.transit(peer)))
	}
	inner, err := n.inner.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	greeting := binary.BigEndian.AppendUint64(nil, uint64(n.self))
	if _, err := inner.Write(binary.BigEndian.AppendUint64(greeting, n.life)); err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	c := newConn(n, inner)
	c.meet(peer, life)
	c.greet = func() error { return nil }
	return c, nil
}

func (n *Network) delays(peer Node) bool {
	return n.conditions.delaysAll() && n.self != Scheduler && peer != Scheduler && peer != n.self
}

// Listen implements transport.Network. Only a Network of the same run can talk to the listener.
func (n *Network) Listen(at addr.Locator) (net.Listener, error) {
	inner, err := n.inner.Listen(at)
	if err != nil {
		return nil, err
	}
	return listener{Listener: inner, net: n}, nil
}

type listener struct {
	net.Listener
	net *Network
}

func (l listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(l.net, inner), nil
}

func (c *conn) readGreeting() error {
	var greeting [greetingSize]byte
	if _, err := io.ReadFull(c.Conn, greeting[:]); err != nil {
		return err
	}
	peer := Node(binary.BigEndian.Uint64(greeting[:]))
	if !c.net.board.has(peer) {
		return errors.New("the caller is not a node of this run")
	}
	c.meet(peer, binary.BigEndian.Uint64(greeting[8:]))
	return nil
}
