package path

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

// A transport that has nothing more to send takes 200 ms to notice a loss, and after an outage TCP takes as long as
// that lasted. So the origin keeps such packets until it has their receipts, and finds losses as RACK-TLP does
// (RFC 8985): a packet is lost once a later one has a receipt, and silence draws one probe, the latest packet.

const (
	// A lane keeps maxAwaitedBytes for receipts, of which one task has half. That is a few seconds of a busy lane's small
	// packets. A task that has its half may still await fewAwaited from each peer, so that dead ones do not starve the rest.
	maxAwaitedBytes, fewAwaited = 16 << 20, 4
	// One peer has at most maxAwaited packets. A gateway's task stands for many senders, which have no agent to resend for them.
	maxAwaited, maxAwaitedAtGateway = 512, 4096

	// quickProbes follow each other at the wait for a receipt. Later ones, for TCP alone, are streamBackoff apart.
	quickProbes = 2
	// maxRepairs is how often a packet is sent again for having been overtaken.
	maxRepairs = 3
	// repairBatch packets are sent again at a time, since it may be only their receipt that was lost. After an outage
	// the batch grows with the receipts, as in slow start, up to mostBatch.
	repairBatch, mostBatch = 8, 256
)

// A registry is the packets to one peer that await receipts.
type registry struct {
	peer       *peer
	packets    []*packet // in the order of their latest sending; never empty
	overtaken  int       // so many of the first were sent before one that has arrived
	probes     int       // since the last receipt
	probed     time.Time
	reached    time.Time // the latest first sending of a packet that has a receipt
	handedBack bool      // the last probe was left to a Resender
	earned     int       // packets that receipts have paid for since the last repairs
	timer      timer.Timer
}

var registryPool sync.Pool

// registers reports whether a new packet should await a receipt.
func (l *Lane) registers(p *peer, payload []byte) bool {
	if !wire.NeedsAck(payload) {
		return false
	}
	// A stream's reply need not, since the peer asks again for the receipt that it carries. TCP's is kept through outages too.
	return wire.IsIP(payload) || !p.hasReceiptFor(payload)
}

// register keeps a new packet, and reports whether there was room. The peer's oldest makes way.
func (l *Lane) register(now time.Time, p *peer, m *wire.Data) bool {
	r := p.registry
	switch {
	case r == nil && l.awaited.bytes >= maxAwaitedBytes:
		return false
	case r == nil:
		r = newRegistry(p)
		l.waits.Set(&r.timer, now.Add(l.receiptWait(now, p)))
	}
	c := newPacket(now, p, m)
	r.makeRoom(c)
	// Linux would drop this copy for its old clock, once the sender has repeated an earlier segment. No agent resends for an outsider.
	if wire.WayOf(c.payload) == wire.Inward {
		segment.HideTimestampsOf(c.payload[wire.OutsideHeader:])
	}
	r.add(c)
	return true
}

func newRegistry(p *peer) *registry {
	r, ok := registryPool.Get().(*registry)
	if !ok {
		r = new(registry)
		r.timer.Fire = func(now time.Time) { r.peer.slot.lane.repair(now, r) }
	}
	r.peer, p.registry = p, r
	return r
}

func (t *slot) mostAwaited() int {
	if t.gateway {
		return maxAwaitedAtGateway
	}
	return maxAwaited
}

func (r *registry) full() bool {
	t, n := r.peer.slot, len(r.packets)
	if t.awaited.bytes >= maxAwaitedBytes/2 && n >= fewAwaited {
		return true
	}
	return t.lane.awaited.bytes >= maxAwaitedBytes || n >= t.mostAwaited()
}

// makeRoom frees the oldest packets of a full registry, until they have paid for a new one. The registry may have none:
// other peers can fill its lane, and a packet that is sent again under a new number has been taken out.
func (r *registry) makeRoom(c *packet) {
	for freed := 0; freed < c.cost() && len(r.packets) > 0 && r.full(); {
		oldest := r.remove(0)
		freed += oldest.cost()
		oldest.free()
	}
}

func (r *registry) add(c *packet) {
	c.registered = true
	r.packets = append(r.packets, c)
	r.count(c, 1)
}

func (r *registry) remove(i int) *packet {
	c := r.packets[i]
	r.packets = slices.Delete(r.packets, i, i+1)
	if i < r.overtaken {
		r.overtaken--
	}
	r.count(c, -1)
	return c
}

// A tally is some packets, and the memory that they take.
type tally struct{ packets, bytes int }

func (t *tally) add(c *packet, n int) {
	t.packets += n
	t.bytes += n * c.cost()
}

// cost returns the memory that a kept packet takes.
func (c *packet) cost() int {
	const overhead = 128
	return len(c.payload) + overhead
}

func (r *registry) count(c *packet, n int) {
	r.peer.slot.awaited.add(c, n)
	r.peer.slot.lane.awaited.add(c, n)
}

func (r *registry) discard(unwanted func(*packet) bool) {
	for i := len(r.packets) - 1; i >= 0; i-- {
		if unwanted(r.packets[i]) {
			r.remove(i).free()
		}
	}
}

// unregister is for the packets up to a number, whose task has been told that they will not arrive.
func (l *Lane) unregister(now time.Time, p *peer, upTo tick) {
	if r := p.registry; r != nil {
		r.discard(func(c *packet) bool { return c.number <= upTo })
		l.review(now, r)
	}
}

func (l *Lane) closeRegistry(r *registry) {
	r.discard(func(*packet) bool { return true })
	l.waits.Stop(&r.timer)
	r.peer.registry = nil
	*r = registry{packets: r.packets, timer: r.timer}
	registryPool.Put(r)
}

// takeReceipt frees the packets that a peer has had.
func (l *Lane) takeReceipt(now time.Time, p *peer, m *wire.Data) {
	r, receipt := p.registry, m.Receipt
	if receipt.Bits != 0 && m.Number == p.latest && p.sent != 0 {
		l.late.note(now, p, m)
		l.silent.answered(m.Origin)
	}
	if r == nil || receipt.Bits == 0 {
		return
	}
	var first time.Time
	left, read, unmatched := 0, 0, bits.OnesCount64(receipt.Bits)
	for ; read < len(r.packets) && unmatched > 0; read++ {
		c := r.packets[read]
		if !receipt.Has(c.number) {
			r.packets[left] = c
			left++
			continue
		}
		if first.IsZero() {
			first = c.sent
		}
		r.reached = latest(r.reached, c.born)
		if c.sent.Sub(c.born) >= renumberAfter {
			r.earned = min(r.earned+2, mostBatch)
		}
		if left < r.overtaken {
			r.overtaken--
		} else {
			r.overtaken = left
		}
		unmatched--
		r.count(c, -1)
		c.free()
	}
	if left == read {
		return
	}
	r.packets, r.probes = slices.Delete(r.packets, left, read), 0
	// Counted from the latest sending, a round trip can only be too short. So a wait that is too short grows.
	if took := max(now.Sub(first)-m.Waited, 0); p.mode != searching && p.flight == nil && took < maxFirstWait {
		l.roundTrip.add(now, took)
	}
	l.review(now, r)
}

// receiptWait returns a time that few receipts take.
func (l *Lane) receiptWait(now time.Time, p *peer) time.Duration {
	return max(minWait, l.roundTrip.timeout(now)+echoDelay, p.late.timeout(p.active), p.delay(p.active))
}

// probeDue returns when silence calls for the next probe.
func (r *registry) probeDue(wait time.Duration) time.Time {
	last := r.packets[len(r.packets)-1].sent
	if r.probed.After(last) {
		last = r.probed
	}
	switch {
	case r.awaitsResender():
		wait += maxWait
	case r.probes >= quickProbes:
		wait = streamBackoff
	}
	return last.Add(wait)
}

// review closes a registry that is empty, and otherwise sets its timer.
func (l *Lane) review(now time.Time, r *registry) {
	switch {
	case len(r.packets) == 0:
		l.closeRegistry(r)
	case r.overtaken > 0:
		l.waits.Set(&r.timer, latest(now, r.packets[0].sent.Add(l.receiptWait(now, r.peer))))
	default:
		l.waits.Set(&r.timer, latest(now, r.probeDue(l.receiptWait(now, r.peer))))
	}
}

// latest returns the later of two times. With the present as one, it keeps a timer from being set in the past.
func latest(a, b time.Time) time.Time {
	if b.Before(a) {
		return a
	}
	return b
}

// repair follows a wait that has left packets without receipts.
func (l *Lane) repair(now time.Time, r *registry) {
	p := r.peer
	host := l.lateHost(now, p)
	r.discard(func(c *packet) bool { return c.obsolete() || c.expired(now, host) })
	if host.delay > 0 {
		r.markPassed(host)
	}
	switch {
	case len(r.packets) == 0 || !p.slot.present():
		l.closeRegistry(r)
		return
	case host.delay > 0 && r.overtaken == 0:
		l.waits.Set(&r.timer, now.Add(overdueAfter))
		return
	}
	wait := l.receiptWait(now, p)
	if r.overtaken == 0 && !now.Before(r.probeDue(wait)) {
		l.probe(now, r)
	}
	batch := max(repairBatch, r.earned)
	r.earned = 0
	for r.overtaken > 0 && now.Sub(r.packets[0].sent) >= wait {
		if batch == 0 {
			l.waits.Set(&r.timer, now.Add(wait))
			return
		}
		next := r.leader(0)
		if now.Sub(r.packets[next].sent) < wait { // it has just gone ahead
			next = 0
		}
		c := r.remove(next)
		afresh := l.outdated(now, p, c) || c.repairs > 0 && wire.WayOf(c.payload) == wire.Inward // see replace
		if c.obsolete() || afresh && p.handBack(now, c) {                                        // its Resender has a pace of its own
			c.free()
			continue
		}
		l.replace(now, r, c)
		batch--
	}
	l.review(now, r)
}

// expired reports whether the packet is left to its transport again. The path owns for long only those whose repeats it
// can tell, or both would send them.
func (c *packet) expired(now time.Time, host lateHost) bool {
	age := now.Sub(c.born)
	switch {
	case wire.IsIP(c.payload):
		return age > tcpBackoff
	case wire.IsStreamSegment(c.payload):
		return age > retryFor && host.delay == 0
	default:
		return age > maxWait
	}
}

// outdated reports whether a packet is a TCP segment that a plain copy would not do for.
func (l *Lane) outdated(now time.Time, p *peer, c *packet) bool {
	return wire.IsIP(c.payload) && now.Sub(c.sent) >= renumberAfter || !l.fits(now, p, c)
}

// replace deals with a packet that was lost.
func (l *Lane) replace(now time.Time, r *registry, c *packet) {
	c.repairs++
	switch {
	case c.repairs > maxRepairs, !l.fits(now, r.peer, c):
		c.free()
	case now.Sub(c.sent) >= renumberAfter && !wire.IsIP(c.payload): // a long queue has dropped it, and a stream gets no packet twice
		l.repeat(now, r, c, 0)
	case now.Sub(c.sent) >= renumberAfter: // that, or an outage has ended
		l.renumber(now, r.peer, c)
	case !l.repairs.spend(now):
		c.free()
	case c.repairs > 1 && wire.WayOf(c.payload) == wire.Inward: // a gateway's many senders soon move a window past a number
		l.renumber(now, r.peer, c)
	default:
		l.repeat(now, r, c, 0)
	}
}

// probe sends the latest packet again, or its leader. Its receipt will show which others were lost.
func (l *Lane) probe(now time.Time, r *registry) {
	p, last := r.peer, r.leader(len(r.packets)-1)
	clock, c, unsent := l.path.clock.read(now), r.packets[last], r.awaitsResender()
	r.probes, r.probed, r.handedBack = r.probes+1, now, false
	switch {
	case l.outdated(now, p, c):
		if p.slot.state == running {
			l.probeAfresh(now, r, r.remove(last), unsent)
		}
	case now.Sub(c.sent) >= renumberAfter: // a stream sends its own
	case p.mode == searching, r.probes > 1 && p.flight != nil: // which has tries of its own
	default:
		if r.probes > 1 { // the way was trusted, and is no longer
			_, answered := l.way(now, p)
			l.keep(now, p, c.asData(), l.usualAttempt(now, p), answered)
		}
		if p.delay(clock) < jamDelay && l.silent.mayProbe(now, p) && l.repairs.spend(now) {
			l.repeat(now, r, r.remove(last), wire.FlagAsk)
		}
	}
}

// probeAfresh is probe for an outdated segment. It hands back that segment's connection, or all connections, and what
// the Resender then sends is the probe.
func (l *Lane) probeAfresh(now time.Time, r *registry, c *packet, all bool) {
	p := r.peer
	r.handedBack = p.handBack(now, c)
	switch {
	case r.handedBack:
		// The connection's other segments must go too, or they would absorb what the Resender sends.
		r.discard(func(other *packet) bool { return (all || other.connection == c.connection) && p.handBack(now, other) })
		c.free()
	case l.fits(now, p, c):
		l.renumber(now, p, c)
	default:
		c.free()
	}
}

// awaitsResender reports whether the last probe was left to a Resender, which has sent nothing since. If that lasts,
// the connection had ended.
func (r *registry) awaitsResender() bool {
	return r.handedBack && r.packets[len(r.packets)-1].sent.Before(r.probed)
}

// asData returns what a flight needs of a registered packet.
func (c *packet) asData() *wire.Data {
	return &wire.Data{Registered: true, Number: c.number, Payload: c.payload}
}

// repeat sends a copy the usual way. It is no search, and changes no mode.
func (l *Lane) repeat(now time.Time, r *registry, c *packet, flags wire.Flags) {
	p := r.peer
	c.sent = now
	r.add(c)
	l.counters.Repairs++
	l.sendCopy(p, c, flags, l.usualAttempt(now, p))
}

func (l *Lane) usualAttempt(now time.Time, p *peer) attempt {
	w, _ := l.way(now, p)
	a := attempt{at: now, way: w}
	if routers := &l.path.routes.Routers; p.mode == relayed && len(routers.All()) > 0 {
		a.rank, a.routers, a.routedOnly = routers.First(now), 1, true
	}
	return a
}

// renumber sends a TCP segment that no Resender takes, as if its task had done so again. Its peer's window may have passed
// its number, or another gateway may take it now.
func (l *Lane) renumber(now time.Time, p *peer, c *packet) {
	defer c.free()
	t, to := p.slot, p.id
	if t.state != running {
		return
	}
	l.counters.Repairs++
	if wire.WayOf(c.payload) == wire.Outward {
		to = t.sendOutside(now, c.payload)
	} else {
		t.launch(now, to, c.payload, false)
	}
	if p = t.peers.byID.Get(to); p == nil || p.registry == nil || len(p.registry.packets) == 0 {
		return
	}
	if heir := p.registry.packets[len(p.registry.packets)-1]; heir.number == p.sent {
		heir.born, heir.repairs = c.born, c.repairs
	}
}
