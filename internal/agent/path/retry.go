package path

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/routes"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const (
	// A lane keeps at most maxKept packets, of which one task has half, and one of its peers keptPerPeer.
	maxKept     = 512
	keptPerPeer = 8
	// keptBurst takes its place where a whole burst may have to go again: by another gateway, or as another tenant's.
	keptBurst = maxKept / 4

	// maxFanOut is the most routers that one attempt goes through.
	maxFanOut = 8
	// earlyTries may spend the whole budget. Later ones leave half, so that dead tasks cannot starve live ones.
	earlyTries = 4
)

// A packet is a copy that its origin keeps until it has an echo or a receipt.
type packet struct {
	flags      wire.Flags
	registered bool
	repairs    uint8
	number     tick
	born, sent time.Time // its first sending, and the one that its round trip counts from
	payload    []byte
	connection *connection // nil unless it is a TCP segment that can be acknowledged
	end        uint32      // the acknowledgement that covers it
}

func newPacket(now time.Time, p *peer, m *wire.Data) *packet {
	c := packetPool.Get().(*packet)
	c.flags, c.registered, c.repairs, c.number = m.Flags&wire.FlagProbe, m.Registered, 0, m.Number
	c.born, c.sent, c.payload = now, now, append(c.payload[:0], m.Payload...)
	c.joinConnection(p)
	return c
}

// A flight is the packets to one peer that await an echo. Only the oldest is retried. The rest follow it once
// it has found the way.
type flight struct {
	peer    *peer
	packets []*packet // oldest first; empty if the lane had no room
	first   tick
	since   time.Time // when that packet was sent
	began   time.Time // when its attempts did
	latest  tick      // the packet that began them
	timer   timer.Timer
	// outsider is where its latest packet is going, if the peer is a gateway's task.
	outsider netip.Addr

	last    attempt
	tries   int
	visited int  // routers, in all attempts
	resting bool // a router has answered, and named no other way
}

// answered reports whether a router has had the flight's packet, and said so since some time. A replay has an older number.
func (f *flight) answered(a routes.Answer, since time.Time) bool {
	return a.Number >= f.latest && !a.At.Before(since)
}

// An attempt is one sending of a packet: along a way, and through some routers from a rank on.
type attempt struct {
	at            time.Time
	way           way
	rank, routers int
	routedOnly    bool // the way's host gets no copy, unless no router does
}

// The pools are shared, so that an idle agent keeps nothing.
var (
	packetPool = sync.Pool{New: func() any { return new(packet) }}
	flightPool sync.Pool
)

func newFlight() *flight {
	if f, ok := flightPool.Get().(*flight); ok {
		return f
	}
	f := &flight{packets: make([]*packet, 0, keptPerPeer)}
	f.timer.Fire = func(now time.Time) { f.peer.slot.lane.retry(now, f) }
	return f
}

// keep adds a packet to its peer's flight, which it starts if there is none.
func (l *Lane) keep(now time.Time, p *peer, m *wire.Data, first attempt, answered routes.Answer) {
	if p.unanswered == 0 {
		p.unanswered, p.askedAt = m.Number, first.way.host
	}
	f := p.flight
	if f == nil {
		f = newFlight()
		f.peer, f.first, f.since, p.flight = p, m.Number, now, f
	}
	if f.outsider = (netip.Addr{}); wire.WayOf(m.Payload) == wire.Outward {
		f.outsider = wire.Outsider(m.Payload)
	}
	if now.Sub(f.began) >= maxWait && !l.widening(now, f, answered) { // a later packet deserves attempts of its own
		f.began, f.latest, f.last, f.tries, f.visited = now, m.Number, first, 0, first.routers
		f.resting = p.down && m.Number < answered.Number+ticks(promise)
		l.waits.Advance(&f.timer, now.Add(l.firstWait(now, f))) // or a steady sender would put a long wait off for ever
	}
	most := keptPerPeer
	if mindsRepeats(m.Payload) || p.slot.gateway && p.heard.Host == 0 && !p.down {
		most = keptBurst
	}
	if len(f.packets) == most && now.Sub(f.packets[0].sent) >= maxWait {
		l.discard(f, 1)
	}
	if len(f.packets) < most && l.kept < maxKept && p.slot.kept < maxKept/2 {
		f.packets = append(f.packets, newPacket(now, p, m))
		l.kept++
		p.slot.kept++
	}
}

// widening reports whether a flight that has backed off is part of the way through routers that do not answer. Its tries
// are maxWait apart, so if later packets began it again, a steady sender would never get past the first few.
func (l *Lane) widening(now time.Time, f *flight, answered routes.Answer) bool {
	partway := f.tries > 0 && f.tries <= earlyTries && f.visited < len(l.path.routes.Routers.All())
	return partway && !f.answered(answered, f.began) && f.peer.delay(l.path.clock.read(now)) > 0
}

func (l *Lane) firstWait(now time.Time, f *flight) time.Duration {
	wait := minWait
	switch {
	case f.resting:
		wait = maxWait
	case f.last.way.host != 0:
		wait *= 2
	}
	return max(wait, l.roundTrip.timeout(now), f.peer.late.timeout(l.path.clock.read(now)))
}

// discard frees a flight's oldest packets.
func (l *Lane) discard(f *flight, n int) { l.discardRange(f, 0, n) }

func (l *Lane) discardRange(f *flight, from, to int) {
	for _, c := range f.packets[from:to] {
		c.free()
	}
	f.packets = slices.Delete(f.packets, from, to)
	l.kept -= to - from
	f.peer.slot.kept -= to - from
}

// discardObsolete frees a flight's segments that are of no more use, and reports whether it had nothing else.
func (l *Lane) discardObsolete(f *flight) (emptied bool) {
	had := len(f.packets)
	for i := had - 1; i >= 0; i-- {
		if f.packets[i].obsolete() {
			l.discardRange(f, i, i+1)
		}
	}
	return had > 0 && len(f.packets) == 0
}

func (l *Lane) endFlight(f *flight) {
	l.discard(f, len(f.packets))
	l.waits.Stop(&f.timer)
	f.peer.flight = nil
	*f = flight{packets: f.packets, timer: f.timer}
	flightPool.Put(f)
}

// retry follows a wait that brought no echo.
func (l *Lane) retry(now time.Time, f *flight) {
	p, clock := f.peer, l.path.clock.read(now)
	if w, _ := l.way(now, p); w == f.last.way && p.slot.present() && !f.outsider.IsValid() && l.lateHost(now, p).holds(f.since) {
		l.waits.Set(&f.timer, now.Add(overdueAfter))
		return
	}
	if l.discardObsolete(f) {
		l.endFlight(f)
		return
	}
	for len(f.packets) > 0 && now.Sub(f.packets[0].sent) >= retryFor {
		l.discard(f, 1)
	}
	if len(f.packets) > 0 && p.slot.expected() { // they came with the task, which has yet to run
		l.waits.Set(&f.timer, now.Add(minWait))
		return
	}
	if p.mode != searching && p.slot.present() {
		l.counters.Silences++
	}
	p.search(f.first)
	overdue := f.tries > 0 || clock >= f.first+ticks(repeatAfter) // a host that withholds its retries must fail over too
	if f.outsider.IsValid() && overdue && l.divert(now, f) {
		return
	}
	w, answered := l.way(now, p)
	// A router has had the packet and knows no better, so the task is probably dead. One more attempt, after a
	// rest, is for a router that lagged, or a host that was restarting. A peer that was down already gets none.
	hopeless := f.last.routers > 0 && f.answered(answered, f.last.at) && w == f.last.way
	if hopeless && !f.outsider.IsValid() && (answered.Lost || answered.Deleted) && l.refuse(now, f, answered.Deleted) {
		return
	}
	// Another gateway may yet take an outward packet, however dead this one is.
	over := len(f.packets) == 0 || !p.slot.present() || hopeless && !f.outsider.IsValid() && (p.down || f.last.at.Sub(f.began) >= maxWait)
	if inbox, wants := p.slot.inbox.(Doubter); wants && (over || clock >= f.first+ticks(retryFor)) {
		inbox.Unanswered(cmp.Or(f.outsider, p.id.Addr()))
	}
	switch {
	case over:
		p.down = p.down || !p.patient(clock) // or it has not been looked for
		l.endFlight(f)
	case hopeless && !f.resting:
		f.resting = true
		l.waits.Set(&f.timer, now.Add(maxWait))
	case p.withheld(clock, 2): // which is no try, and may end at any time
		l.waits.Set(&f.timer, now.Add(min(max(p.delay(clock), lateAfter), retryFor/2)))
	case l.path.routes.Routers.Away(now):
		f.tries++
		l.tryWithoutRouters(now, f, w)
		l.waits.Set(&f.timer, now.Add(maxWait))
	default:
		f.tries++
		wait := max(min(minWait<<min(f.tries, 8), maxWait), l.roundTrip.timeout(now)/2)
		if p.delay(clock) > 0 {
			wait = maxWait
		}
		// A place that has had two copies is dead or behind a queue, which quick tries would only lengthen.
		routedOnly := w == f.last.way && (f.tries > 1 && f.tries <= earlyTries || p.delay(clock) >= lateAfter || !l.silent.mayProbe(now, p))
		l.tryAgain(now, f, attempt{at: now, way: w, routedOnly: routedOnly}, answered)
		l.waits.Set(&f.timer, now.Add(wait))
	}
}

// A Refusable inbox is given back its packets for a task that is deleted or lost, and with wire.ToOutside those that no gateway takes.
type Refusable interface {
	// Refused runs on the task's lane, and must not send.
	Refused(now time.Time, peer addr.ID, payload []byte)
}

// A DeletionWatcher is a Refusable that is also told if the refusal is for good. A lost task may be restarted.
type DeletionWatcher interface {
	// PeerDeleted follows Refused, under the same rules.
	PeerDeleted(now time.Time, peer addr.ID)
}

// A Doubter is an inbox that is told when retries do not reach a peer, so that its transport's tries stay frequent.
type Doubter interface {
	// Unanswered runs on the task's lane, and must not send.
	Unanswered(peer netip.Addr)
}

// refuse ends a flight whose peer a router has just said is nowhere, if its sender wants to know.
func (l *Lane) refuse(now time.Time, f *flight, deleted bool) bool {
	t := f.peer.slot
	inbox, wants := t.inbox.(Refusable)
	w := f.last.way // a lead may name a later life than the cache has
	if !wants || t.state != running || w.uncached || w.host != 0 || w.twins != [2]addr.Locator{} {
		return false
	}
	for _, c := range f.packets {
		if c.flags&wire.FlagProbe == 0 {
			inbox.Refused(now, f.peer.id, c.payload)
		}
	}
	if inbox, wants := inbox.(DeletionWatcher); wants && deleted {
		inbox.PeerDeleted(now, f.peer.id)
	}
	l.unregister(now, f.peer, f.peer.sent)
	l.endFlight(f)
	return true
}

// tryAgain sends a flight's oldest packet along a way and through the next routers, if the budget allows.
func (l *Lane) tryAgain(now time.Time, f *flight, next attempt, answered routes.Answer) {
	routers := &l.path.routes.Routers
	all := len(routers.All())
	next.rank, next.routers = f.last.rank+f.last.routers, min(1, all)
	switch {
	case f.visited == 0:
		next.rank = routers.First(now)
	case f.answered(answered, f.last.at):
	case f.visited < all: // routers often die together
		next.routers = min(2*f.last.routers, maxFanOut, all-f.visited)
	case !f.answered(answered, f.began):
		l.path.routes.NoteSilence(now, l)
	}
	if f.spend(now, next) {
		f.last, f.visited = next, f.visited+next.routers
		l.resend(f.peer, f.packets[0], wire.FlagAsk|wire.FlagRetry, next)
	}
}

// tryWithoutRouters is tryAgain while they are all away. One flight at a time looks for them, on behalf of the host.
func (l *Lane) tryWithoutRouters(now time.Time, f *flight, w way) {
	routers, next := &l.path.routes.Routers, attempt{at: now, way: w}
	l.path.routes.NoteSilence(now, l)
	next.routedOnly = w == f.last.way && f.peer.delay(l.path.clock.read(now)) >= lateAfter
	sweeps := routers.SweepDue(now)
	switch {
	case sweeps:
		next.routers = len(routers.All())
	case f.tries == 1 && f.visited == 0: // each tries one router, in case only other packets go unanswered
		next.rank, next.routers = routers.First(now), min(1, len(routers.All()))
	}
	f.visited = 0 // so it goes on from the first that is back
	straight := w.host != 0 && !next.routedOnly || w.twins != [2]addr.Locator{}
	if next.routers == 0 && !straight || !f.spend(now, next) {
		return
	}
	if sweeps {
		routers.NoteSweep(now)
	}
	f.last = next
	l.resend(f.peer, f.packets[0], wire.FlagAsk|wire.FlagRetry, next)
}

// spend reports whether the budget allows an attempt.
func (f *flight) spend(now time.Time, a attempt) bool {
	reserve := 0
	if f.tries > earlyTries {
		reserve = budgetBurst / 2
	}
	return f.peer.spend(now, a.routers+1, reserve)
}

func (l *Lane) resend(p *peer, c *packet, flags wire.Flags, a attempt) {
	l.counters.Retries++
	l.sendCopy(p, c, flags, a)
}

func (l *Lane) sendCopy(p *peer, c *packet, flags wire.Flags, a attempt) {
	l.data = wire.Data{Flags: c.flags | flags, Registered: c.registered, Dst: p.id, Number: c.number, Payload: c.payload}
	l.transmit(p, &l.data, a)
}

// takeEcho takes a peer's word on the highest number that it has had.
func (l *Lane) takeEcho(now time.Time, p *peer, m *wire.Data) {
	if m.Echo == 0 || m.Echo > p.sent { // or it is of a packet that an earlier host or process sent
		return
	}
	searched, f := p.mode == searching, p.flight
	if searched {
		l.path.routes.Gateways.Echoed(p.id)
	}
	if len(p.slot.contests) > 0 {
		l.settleContests(now, p, m.Echo)
	}
	p.judgeEcho(now, m)
	p.confirm(m)
	switch {
	case f != nil && m.Echo >= f.first:
		l.land(now, f, m, searched)
	case searched && m.Echo == p.since && !m.EchoOfRetry: // it took longer than its flight lasted
		l.measure(now, p, m.Echo, maxFirstWait)
	}
}

// measure takes the round trip of a packet whose first sending got there.
func (l *Lane) measure(now time.Time, p *peer, number tick, took time.Duration) {
	l.roundTrip.add(now, took)
	p.late = lateness{took, number}
}

// land ends a flight that has been echoed.
func (l *Lane) land(now time.Time, f *flight, m *wire.Data, searched bool) {
	p, routers := f.peer, &l.path.routes.Routers
	w, answered := l.way(now, p)
	found := attempt{at: now, way: w}
	if p.mode == relayed && f.last.routers > 0 {
		router := routers.At(f.last.rank)
		if answered.Number >= f.first { // the echo may be of any attempt, and the last may have gone to a dead router
			router = answered.Router
		}
		routers.Prefer(now, router)
		found.rank, found.routers = routers.First(now), 1
	}
	// Unless the first way was only slow, the packets that were not echoed may have gone wrong.
	astray := p.slot.present() && (searched || found.way.host != f.last.way.host)
	spend := p.spend
	if m.Origin != p.askedAt { // they went to the wrong place, so no queue has them
		spend = p.slot.spend
	}
	for _, c := range f.packets {
		switch {
		case c.number == m.Echo && !m.EchoOfRetry:
			l.measure(now, p, m.Echo, max(now.Sub(c.sent)-m.Waited, 0))
			astray = astray && found.way.host != f.last.way.host
		case c.number != m.Echo && astray && !c.obsolete() && spend(now, found.routers+1, 0):
			l.resend(p, c, 0, found)
		}
	}
	l.endFlight(f)
}
