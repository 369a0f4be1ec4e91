package faultnet

import (
	"errors"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// maxDelayed bounds the datagrams on their way to one node. Beyond it they are lost, as in a full queue.
const maxDelayed = 1 << 16

// ListenPacket implements transport.Network.
func (n *Network) ListenPacket(at addr.Locator) (transport.PacketConn, error) {
	inner, err := n.inner.ListenPacket(at)
	if err != nil {
		return nil, err
	}
	return n.wrap(inner)
}

// ListenPackets implements transport.Spreader, so that a router uses its cores as it would without faults.
func (n *Network) ListenPackets(at addr.Locator, count int) ([]transport.PacketConn, error) {
	conns, err := n.inner.(transport.Spreader).ListenPackets(at, count)
	if err != nil {
		return nil, err
	}
	for i, inner := range conns {
		if conns[i], err = n.wrap(inner); err != nil {
			for _, conn := range slices.Delete(conns, i, i+1) {
				err = errors.Join(err, conn.Close())
			}
			return nil, err
		}
	}
	return conns, nil
}

// wrap takes over inner, and closes it on failure.
func (n *Network) wrap(inner transport.PacketConn) (transport.PacketConn, error) {
	conn := &packetConn{PacketConn: inner, net: n}
	if !n.conditions.delaysAny() {
		return conn, nil
	}
	alarm, err := loop.NewAlarm()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return &delayedConn{packetConn: conn, delays: &delays{network: n, alarm: alarm}}, nil
}

// packetConn loses and duplicates datagrams as they are sent. On a sound network it costs two loads from
// shared memory for each batch.
type packetConn struct {
	transport.PacketConn
	net *Network
}

func (c *packetConn) Serve(handle func([][]byte)) error {
	return c.PacketConn.Serve(func(batch [][]byte) {
		if !c.net.Dead() {
			handle(batch)
		}
	})
}

// Send does not count what it loses as dropped: no sender learns of a loss on the wire.
func (c *packetConn) Send(batch []transport.Datagram) (dropped int) {
	return c.net.send(c.PacketConn, batch)
}

type sender interface {
	Send([]transport.Datagram) (dropped int)
}

func (n *Network) send(inner sender, batch []transport.Datagram) (dropped int) {
	if n.Dead() {
		return 0
	}
	if n.conditions.Loss == 0 && n.conditions.Duplicate == 0 && !n.board.anyCut() {
		return inner.Send(batch)
	}
	start := 0
	for i, d := range batch {
		to := n.addresses.Node(d.To)
		switch {
		case to == n.self:
		case n.board.has(to) && n.board.lost(n.self, to), n.chance(n.conditions.Loss):
			dropped += inner.Send(batch[start:i])
			start = i + 1
		case n.chance(n.conditions.Duplicate):
			inner.Send(batch[i : i+1])
		}
	}
	return dropped + inner.Send(batch[start:])
}

// delayedConn holds datagrams at the receiver. Held at the sender they would die with it, and a late
// hint from a host that has since been killed is the very case that scenarios are after.
type delayedConn struct {
	*packetConn
	*delays
	handling sync.Mutex // keeps the socket's and the alarm's calls of the handler apart
}

// delays are the datagrams on their way to one socket. The alarm rings when the first is due.
type delays struct {
	network *Network
	alarm   *loop.Alarm

	mu     sync.Mutex // guards the rest
	queue  []delayed  // in order of due time
	closed bool
}

type delayed struct {
	due  time.Time
	data []byte
}

func (c *delayedConn) Serve(handle func([][]byte)) error {
	deliver := func(batch [][]byte) {
		if len(batch) > 0 && !c.net.Dead() {
			c.handling.Lock()
			defer c.handling.Unlock()
			handle(batch)
		}
	}
	rung := make(chan error, 1)
	go func() {
		var due [][]byte
		rung <- c.alarm.Serve(func() {
			due = c.takeDue(due[:0])
			deliver(due)
		})
	}()
	var prompt [][]byte
	err := c.packetConn.Serve(func(batch [][]byte) {
		prompt = c.hold(batch, prompt[:0])
		deliver(prompt)
	})
	return errors.Join(err, c.stopAlarm(), <-rung)
}

// hold queues the datagrams that must wait, and appends the others to prompt.
func (c *delays) hold(batch, prompt [][]byte) [][]byte {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, data := range batch {
		delay := c.network.transit(c.network.addresses.Node(wire.SenderOf(data)))
		if wire.IsHint(data) {
			delay += c.network.between(c.network.conditions.MinHintDelay, c.network.conditions.MaxHintDelay)
		}
		if delay == 0 {
			prompt = append(prompt, data)
		} else if !c.closed && len(c.queue) < maxDelayed {
			c.enqueue(delayed{due: now.Add(delay), data: slices.Clone(data)})
		}
	}
	return prompt
}

func (c *delays) enqueue(d delayed) {
	i := c.firstAfter(d.due)
	c.queue = slices.Insert(c.queue, i, d)
	if i == 0 {
		c.alarm.Set(d.due)
	}
}

func (c *delays) firstAfter(t time.Time) int {
	i, _ := slices.BinarySearchFunc(c.queue, t, func(d delayed, t time.Time) int {
		if d.due.After(t) {
			return 1
		}
		return -1
	})
	return i
}

func (c *delays) takeDue(due [][]byte) [][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.firstAfter(time.Now())
	for _, d := range c.queue[:n] {
		due = append(due, d.data)
	}
	c.queue = slices.Delete(c.queue, 0, n)
	if len(c.queue) > 0 && !c.closed {
		c.alarm.Set(c.queue[0].due)
	} else if n > 0 && !c.closed {
		c.alarm.Set(time.Time{}) // or it would stay readable
	}
	return due
}

func (c *delays) stopAlarm() error {
	c.mu.Lock()
	already := c.closed
	c.closed = true
	c.mu.Unlock()
	if already {
		return nil
	}
	return c.alarm.Close()
}

func (c *delayedConn) Close() error { return errors.Join(c.packetConn.Close(), c.stopAlarm()) }
