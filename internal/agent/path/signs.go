package path

import (
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Overload shows as something that works, but late: the lane, a packet or an echo.

// judgeBacklog looks for a lasting queue in the host itself.
func (l *Lane) judgeBacklog(now time.Time) {
	clock, backlog := l.path.clock.read(now), l.backlog(now)
	l.starved = backlog > starvedAbove
	if backlog > jamDelay {
		l.queue.extend(clock, &l.gauge, backlog, 0)
	} else {
		l.queue.end(clock, &l.gauge)
	}
}

// A queue is a run of late packets with no prompt one between. It counts once it has lasted for jamAfter, so neither
// a straggler nor the end of a pause makes one. Its methods may run in parallel, and seldom write.
type queue struct {
	since   atomic.Uint64 // when the first came, or zero
	witness atomic.Uint64 // its origin
}

func (q *queue) end(clock tick, g *gauge) {
	if q.since.Load() != 0 {
		q.since.Store(0)
		g.disprove(clock, jamDelay)
	}
}

// extend takes a late packet. Unless its origin is zero, it takes two of those to blame the queue on this end.
func (q *queue) extend(clock tick, g *gauge, took time.Duration, origin addr.Locator) {
	since := q.since.Load()
	witnessed := origin == 0 || q.witness.Load() != uint64(origin)
	switch {
	case g.read(clock) >= jamDelay:
	case clock >= since+ticks(jamLasts):
		q.since.Store(clock)
		q.witness.Store(uint64(origin))
		return
	case clock < since+ticks(jamAfter) || !witnessed:
		return
	}
	g.hold(clock, took, clock+ticks(jamLasts))
}

// judgePacket looks for a queue on the way here, before the peer hears a packet. Its number is a reading of the fleet's
// clock. One from a stranger, or older than any link's queue, may be a replay or from a clock that is behind. Copies count
// too, since little else crosses a full link.
func (p *peer) judgePacket(clock tick, m *wire.Data) {
	if p.latest == 0 || m.Number <= p.latest || m.Flags&wire.FlagMissed != 0 {
		return
	}
	host, arrival := p.slot.lane.path, p.arrivalOf(m)
	took := time.Duration(arrival - min(m.Number, arrival))
	straight := m.Flags&(wire.FlagRetry|wire.FlagRouted) == 0
	if took <= lateAfter {
		host.queue.end(clock, &host.gauge)
		return
	}
	if straight && took < recovery {
		p.suspect(clock)
	}
	late := jamDelay
	if m.Flags&wire.FlagRetry != 0 { // it may have waited at its origin
		late = retryFor + lateAfter
	}
	if took > late && took < promise {
		host.queue.extend(clock, &host.gauge, took-late+jamDelay, m.Origin)
	}
}

// hearJam takes a new packet's word on the way to its sender. A link with a long queue drops most packets once it is
// full, so those who send into it see too little to tell that from a fault.
func (p *peer) hearJam(m *wire.Data) {
	if m.Jammed {
		p.gauge.hold(p.active, jamDelay, m.Number+ticks(jamLasts))
	} else {
		p.gauge.disprove(p.active, jamDelay)
	}
}

func (p *peer) suspect(clock tick) {
	p.gauge.suspect(clock)
	p.slot.lane.path.gauge.suspect(clock)
}

// judgeEcho looks for a queue on the way there and back, before an echo ends the peer's flight. It takes less to keep a
// suspicion than to raise one.
func (p *peer) judgeEcho(now time.Time, m *wire.Data) {
	l, clock, slow := p.slot.lane, p.arrivalOf(m), maxWait
	if p.gauge.read(clock) > 0 {
		slow = lateAfter
	}
	answers := p.unanswered != 0 && m.Echo >= p.unanswered && clock < m.Echo+ticks(maxBackoff)
	sign := m.EchoOfRetry || clock > p.unanswered+ticks(slow)
	// If the packet or its echo needed a router, the silence may have been a cut or a dead router. Only a late
	// first sending then shows a queue.
	if m.Flags&(wire.FlagRelayed|wire.FlagRouted) != 0 {
		sign = !m.EchoOfRetry && clock > m.Echo+ticks(slow)
	}
	switch {
	case answers && m.Origin == p.askedAt && sign:
		p.suspect(p.active) // the first way was right after all
	case m.EchoOfRetry || m.Jammed:
	case clock < m.Echo+ticks(lateAfter) && p.delay(clock) > 0 && !l.repairs.spent(now): // a full link that drops is prompt too
		p.gauge.disprove(clock, lateAfter)
		l.path.gauge.disprove(clock, lateAfter)
	}
}
