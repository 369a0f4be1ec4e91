package faultnet

import (
	"errors"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/transport"
)

func (c Conditions) delaysAny() bool { return c.delaysAll() || c.MaxHintDelay > 0 }

// ListenLanes implements transport.Steerer, so that a host uses its cores as it would without faults.
func (n *Network) ListenLanes(at addr.Locator, lanes int) ([]transport.PolledConn, error) {
	steerer, ok := n.inner.(transport.Steerer)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	conns, err := steerer.ListenLanes(at, lanes)
	for i := 0; i < len(conns) && err == nil; i++ {
		conn := &polledConn{PolledConn: conns[i], net: n}
		conns[i] = conn
		if n.conditions.delaysAny() {
			err = conn.addDelays()
		}
	}
	if err != nil {
		for _, conn := range conns {
			err = errors.Join(err, conn.Close())
		}
		return nil, err
	}
	return conns, nil
}

// polledConn is packetConn and delayedConn, for a socket that its user polls.
type polledConn struct {
	transport.PolledConn
	net    *Network
	handle func([][]byte, bool) // the present Receive's
	take   func([][]byte, bool) // bound once, so that receiving does not allocate

	delays *delays // nil if there are none
	both   int     // an epoll of the socket and their alarm
	batch  [][]byte
}

func (c *polledConn) addDelays() error {
	alarm, err := loop.NewAlarm()
	if err != nil {
		return err
	}
	if c.both, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return errors.Join(err, alarm.Close())
	}
	c.delays = &delays{network: c.net, alarm: alarm}
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	return errors.Join(unix.EpollCtl(c.both, unix.EPOLL_CTL_ADD, c.PolledConn.Fd(), &event), unix.EpollCtl(c.both, unix.EPOLL_CTL_ADD, alarm.Fd(), &event))
}

func (c *polledConn) Fd() int {
	if c.delays != nil {
		return c.both
	}
	return c.PolledConn.Fd()
}

func (c *polledConn) Receive(handle func([][]byte, bool)) (more bool, err error) {
	if c.take == nil {
		c.take = c.arrive
	}
	c.handle = handle
	if c.delays != nil {
		c.batch = c.delays.takeDue(c.batch[:0])
		c.deliver(c.batch, false)
	}
	return c.PolledConn.Receive(c.take)
}

func (c *polledConn) arrive(batch [][]byte, congested bool) {
	if c.delays != nil {
		c.batch = c.delays.hold(batch, c.batch[:0])
		batch = c.batch
	}
	c.deliver(batch, congested)
}

func (c *polledConn) deliver(batch [][]byte, congested bool) {
	if len(batch) > 0 && !c.net.Dead() {
		c.handle(batch, congested)
	}
}

func (c *polledConn) Send(batch []transport.Datagram) (dropped int) {
	return c.net.send(c.PolledConn, batch)
}

func (c *polledConn) Close() error {
	if c.delays == nil {
		return c.PolledConn.Close()
	}
	return errors.Join(c.PolledConn.Close(), c.delays.stopAlarm(), unix.Close(c.both))
}
