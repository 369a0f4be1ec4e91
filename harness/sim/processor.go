package sim

import (
	"time"

	"perch.example/perch/internal/wire"
)

// A processor gives a host a limited capacity, so that overload can feed on itself as it does on a real one. Each task's
// packet takes time to read or to send. Meanwhile later ones wait in a socket, which drops what it has no room for.
// Control has a socket of its own and goes first, so it costs nothing here.
type processor struct {
	perPacket time.Duration
	socket    int // datagrams

	unread  []unreadPacket
	freeAt  time.Duration
	reading bool // an event will read the next
	dropped int
}

type unreadPacket struct {
	*packet
	arrived time.Duration
}

// spend takes the time of one packet.
func (c *processor) spend(now time.Duration) { c.freeAt = max(c.freeAt, now) + c.perPacket }

// queues reports whether a datagram is one to wait for the node's processor, and if so has put it in the socket.
func (n *node) queues(p *packet) bool {
	c := n.processor
	if c == nil || p.log || wire.Steer(p.data[wire.SteerAt]).Control() {
		return false
	}
	if len(c.unread) == c.socket {
		c.dropped++
		return true
	}
	c.unread = append(c.unread, unreadPacket{p, n.w.now})
	n.readLater()
	return true
}

func (n *node) readLater() {
	if c := n.processor; c != nil && !c.reading && len(c.unread) > 0 {
		c.reading = true
		n.w.after(max(c.freeAt-n.w.now, 0), n.readNext)
	}
}

func (n *node) readNext() {
	c := n.processor
	c.reading = false
	if n.paused || len(c.unread) == 0 {
		return
	}
	p := c.unread[0]
	c.unread = c.unread[1:]
	c.spend(n.w.now)
	n.lag = n.w.now - p.arrived
	n.w.receive(n.now(), p.packet)
	n.settle()
	if len(c.unread) == 0 {
		n.lag = 0
	}
	n.readLater()
}
