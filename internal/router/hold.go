package router

import (
	"time"

	"perch.example/perch/internal/wire"
)

const (
	// holdFor is a stream's shortest retransmission time. After that a fresh copy is on its way.
	holdFor = 200 * time.Millisecond
	// maxHeld packets take under 6 MiB.
	maxHeld = 4096
	// maxHeldUnissued keeps a task that sends to made-up addresses from crowding out real packets.
	maxHeldUnissued = maxHeld / 4
)

// A packetCopy outlives the socket's buffer.
type packetCopy struct {
	data    wire.Data
	payload [wire.MaxPayload]byte
}

func (p *packetCopy) set(m *wire.Data) {
	p.data = *m
	p.data.Payload = append(p.payload[:0], m.Payload...)
}

type heldPacket struct {
	packetCopy
	until    time.Time
	unissued bool
	next     *heldPacket
}

// A holdQueue keeps packets in order of arrival, and so of expiry. It reuses their memory.
type holdQueue struct {
	head, tail, free *heldPacket
	size, unissued   int
}

func (q *holdQueue) push(m *wire.Data, until time.Time, unissued bool) bool {
	if q.size == maxHeld || unissued && q.unissued == maxHeldUnissued {
		return false
	}
	p := q.free
	if p == nil {
		p = new(heldPacket)
	}
	q.free = p.next
	p.set(m)
	p.until, p.unissued, p.next = until, unissued, nil
	if q.tail == nil {
		q.head = p
	} else {
		q.tail.next = p
	}
	q.tail = p
	q.size++
	if unissued {
		q.unissued++
	}
	return true
}

// remove frees the packet after prev, or the first if prev is nil.
func (q *holdQueue) remove(prev *heldPacket) {
	link := &q.head
	if prev != nil {
		link = &prev.next
	}
	p := *link
	if *link = p.next; p == q.tail {
		q.tail = prev
	}
	p.next, q.free = q.free, p
	q.size--
	if p.unissued {
		q.unissued--
	}
}

func (q *holdQueue) deadline() time.Time {
	if q.head == nil {
		return time.Time{}
	}
	return q.head.until
}

// admit takes a packet that a lane could not finish.
func (c *Core) admit(now time.Time, m *wire.Data) {
	r := c.route(now, m)
	if r.asOf == 0 || c.freshness.stale(r.asOf) {
		c.detour.seek(m)
	}
	if c.place(now, m, &r) {
		return
	}
	if !c.held.push(m, now.Add(holdFor), r.verdict == unissued && r.mode == Serving) {
		c.lane.counters.HoldFull++
		c.lane.finish(now, m, &r)
		return
	}
	c.lane.counters.Held++
	// A missed packet's sender may have an older entry than the packet's stamp. Word that an identifier is
	// unissued waits with the packet, since its creation may be about to arrive.
	if r.verdict == missed && m.Stamp <= r.asOf {
		c.lane.redirect(now, m.Origin, r.dst, &r)
	}
}

// place sends a packet on or drops it, unless it is better off waiting.
func (c *Core) place(now time.Time, m *wire.Data, r *route) bool {
	switch {
	case len(c.relays) > 0 && m.Flags&wire.FlagRouted == 0:
		// The flag allows one such hop, so two routers cannot pass a packet back and forth.
		m.Flags |= wire.FlagRouted
		c.sender.Send(c.relays[uint64(m.Dst)%uint64(len(c.relays))], m)
		c.lane.counters.Relayed++
		// That router may reach no host, and this one's table may be as good. The task is given only one copy.
		if r.mode == Stranded && (r.verdict == deliver || r.verdict == moving || r.verdict == overtaken) {
			c.lane.finish(now, m, r)
		}
	case r.mode == Stranded && r.verdict == overtaken, r.mode != CatchingUp && !r.verdict.waits():
		c.lane.finish(now, m, r)
	default:
		return false
	}
	return true
}

// retry offers every held packet a way out.
func (c *Core) retry(now time.Time) {
	var prev *heldPacket
	for p := c.held.head; p != nil; {
		next := p.next
		if r := c.route(now, &p.data); c.place(now, &p.data, &r) {
			c.held.remove(prev)
		} else {
			prev = p
		}
		p = next
	}
}

// expire does the best it can for the packets whose time is up.
func (c *Core) expire(now time.Time) {
	for p := c.held.head; p != nil && !now.Before(p.until); p = c.held.head {
		r := c.route(now, &p.data)
		c.lane.finish(now, &p.data, &r)
		c.held.remove(nil)
	}
}
