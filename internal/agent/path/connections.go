package path

import (
	"hash/maphash"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

// A kept TCP segment can outlive its use, since another copy may have been acknowledged, and its connection may have
// closed. It must not go again then: a listener that uses SYN cookies takes a connection's first segment for a new
// connection, and its server reads the request twice. So the path notes the acknowledgements and resets that its tasks
// are given. It cannot see a socket time out, nor cut a segment, so it hands a segment that is old or too long to a Resender.

// A connection is what the path knows of a TCP connection, for as long as it keeps any of its segments.
type connection struct {
	slot    *slot
	key     connectionKey
	packets int    // in registries and flights
	acked   uint32 // the far end has all before this
	first   uint32 // the sequence number of the first segment that was kept
	ended   bool   // it is no longer in slot.connections

	firstIsSYN bool   // and without ACK, so it is a client's
	isOpen     bool   // a segment other than a SYN has been kept, so the socket has finished its handshake
	heard      uint32 // an outside client's latest acknowledgement
	hasHeard   bool
}

var connectionPool = sync.Pool{New: func() any { return new(connection) }}

// A connectionKey is a hash. If two collide, segments are at worst left to TCP's own timers.
type connectionKey uint64

var connectionSeed = maphash.MakeSeed()

// keyOf names a connection of a task. Any gateway may carry one that leads outside, so a gateway's task is no part of the name.
func keyOf(peer addr.ID, peerIsGateway bool, payload []byte, local, remote uint16) connectionKey {
	name := struct {
		outsider [16]byte
		task     addr.ID
		ports    uint64
	}{ports: uint64(local)<<16 | uint64(remote)}
	if !peerIsGateway {
		name.task = peer
	}
	if wire.WayOf(payload) != wire.Between {
		name.outsider = wire.Outsider(payload).As16()
	}
	return connectionKey(maphash.Comparable(connectionSeed, name))
}

// joinConnection ties a packet that is being kept to its connection, if it is a segment that can be acknowledged.
func (c *packet) joinConnection(p *peer) {
	h, isTCP := wire.TCPHeaderOf(c.payload)
	if !isTCP {
		return
	}
	t := p.slot
	key := keyOf(p.id, wire.WayOf(c.payload) == wire.Outward, c.payload, h.From, h.To)
	conn := t.connections.Get(key)
	if conn != nil && (h.Has(segment.RST) || h.Has(segment.SYN) && h.Seq != conn.first) {
		conn.end()
		conn = nil
	}
	if h.Has(segment.RST) || h.End == h.Seq {
		return
	}
	if conn == nil {
		conn = connectionPool.Get().(*connection)
		*conn = connection{slot: t, key: key, acked: h.Seq, first: h.Seq, firstIsSYN: h.Has(segment.SYN) && !h.Has(segment.ACK)}
		*t.connections.Add(key) = conn
	}
	if segment.Before(h.Seq, conn.acked) { // the socket repeats itself, and knows best what it lacks an answer for
		conn.acked = h.Seq
	}
	conn.packets++
	conn.isOpen = conn.isOpen || !h.Has(segment.SYN)
	c.connection, c.end = conn, h.End
}

func (conn *connection) end() {
	if !conn.ended {
		conn.ended = true
		conn.slot.connections.Delete(conn.key)
	}
}

// free ends the keeping of a packet.
func (c *packet) free() {
	if conn := c.connection; conn != nil {
		conn.packets--
		if conn.packets == 0 {
			conn.end()
			conn.slot = nil
			connectionPool.Put(conn)
		}
	}
	c.connection = nil
	packetPool.Put(c)
}

// noteAnswer takes each payload that comes for a task, and reports whether the task may be given it.
func (t *slot) noteAnswer(from addr.ID, payload []byte) (deliver bool) {
	if t.connections.Len() == 0 {
		return true
	}
	h, isTCP := wire.TCPHeaderOf(payload)
	if !isTCP {
		return true
	}
	switch conn := t.connections.Get(keyOf(from, wire.WayOf(payload) == wire.Inward, payload, h.To, h.From)); {
	case conn == nil:
	case h.Has(segment.RST):
		conn.end()
	case h.Has(segment.SYN) && h.Has(segment.ACK) && conn.isPastHandshake(h.Ack):
		// The socket would number its answer after its data, and a listener that has only a cookie would reset it. The data that
		// is kept here ends the handshake too.
		return false
	case h.Has(segment.ACK) && segment.Before(conn.acked, h.Ack):
		conn.acked = h.Ack
	}
	return true
}

// isPastHandshake reports whether the socket has sent data that starts at the number which a SYN-ACK acknowledges.
func (conn *connection) isPastHandshake(ack uint32) bool {
	start := conn.first
	if conn.firstIsSYN {
		start++
	}
	return conn.isOpen && ack == start && !segment.Before(start, conn.acked)
}

// obsolete reports whether the packet is a segment that has been acknowledged, or whose connection has been reset or replaced.
func (c *packet) obsolete() bool {
	conn := c.connection
	return conn != nil && (conn.ended || !segment.Before(conn.acked, c.end))
}

// A Resender is an inbox that knows more of its task's TCP connections than the path does.
type Resender interface {
	// TakeOver is offered a segment that was first sent at born, and that the path would otherwise send under a new number,
	// or drop as too long. If it reports true, the path forgets the segment. It runs on the task's lane, and must not send.
	TakeOver(now time.Time, peer addr.ID, payload []byte, born time.Time) bool
}

// handBack reports whether the task's Resender has taken a packet over, or it is left to an outside client.
func (p *peer) handBack(now time.Time, c *packet) bool {
	if wire.WayOf(c.payload) == wire.Inward {
		return c.connection != nil && p.givesUpOpening(now, c)
	}
	inbox, can := p.slot.inbox.(Resender)
	return can && c.connection != nil && p.slot.state == running && inbox.TakeOver(now, p.id, c.payload, c.born)
}
