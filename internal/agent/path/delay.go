package path

import (
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
)

// Silence may mean a fault, which copies get round, or an overload, which they keep going. One number tells them
// apart: the delay that overload is known to add on the way to a peer and back. A dead host or router adds none.
// Everything that sends a copy goes by that number, and signs.go is all that sets it.

// A gauge holds a delay until that lapses or is disproved. As in Karn's algorithm, it outlasts the packet that met the
// overload. A host has one for its link, a lane for its thread, and a peer for the far end. Its methods may run in
// parallel, and seldom write, or lanes would pass the host's cache line around.
type gauge struct {
	delay        atomic.Int64
	since, until atomic.Uint64
}

func (g *gauge) read(clock tick) time.Duration {
	if clock >= g.until.Load() {
		return 0
	}
	return time.Duration(g.delay.Load())
}

// hold takes a sign of a delay. One that is no jam does not prolong a jam.
func (g *gauge) hold(clock tick, delay time.Duration, until tick) {
	old := g.read(clock)
	if old == 0 {
		g.since.Store(clock)
	}
	if delay < min(old, jamDelay) {
		return
	}
	if delay >= old+clockSlack || until > g.until.Load()+ticks(clockSlack) {
		g.delay.Store(int64(delay))
		g.until.Store(until)
	}
}

// suspect takes a sign that a fault could have given too, so it holds no more than keeps the promise. It holds for
// longer the longer that signs have kept coming.
func (g *gauge) suspect(clock tick) {
	lasts := ticks(minBackoff)
	if g.read(clock) > 0 {
		lasts += clock - min(g.since.Load(), clock)
	}
	g.hold(clock, lateAfter, clock+min(lasts, ticks(maxBackoff)))
}

// disprove ends a delay, if it is that long or longer.
func (g *gauge) disprove(clock tick, delay time.Duration) {
	if g.read(clock) >= delay {
		g.until.Store(0)
	}
}

// delay returns what overload adds at this end.
func (l *Lane) delay(clock tick) time.Duration {
	delay := max(l.gauge.read(clock), l.path.gauge.read(clock))
	if l.starved {
		return max(delay, starvedAbove)
	}
	return delay
}

// delay returns what overload adds at either end.
func (p *peer) delay(clock tick) time.Duration {
	return max(p.gauge.read(clock), p.slot.lane.delay(clock))
}

// patient reports whether the peer's silence is still left to its transport. Short of a jam, that ends in time to keep the promise.
func (p *peer) patient(clock tick) bool {
	delay := p.delay(clock)
	return delay > 0 && (p.unanswered == 0 || clock < p.unanswered+ticks(patienceFor*delay))
}

// Overrun implements handoff.Path.
func (p *Path) Overrun(now time.Time) bool {
	clock := p.clock.read(now)
	return slices.ContainsFunc(p.lanes, func(l *Lane) bool { return l.gauge.read(clock) >= jamDelay })
}

func (t *slot) Congestion(now time.Time, to addr.ID) time.Duration {
	l := t.lane
	clock := l.path.clock.read(now)
	delay := l.delay(clock)
	if backlog := l.backlog(now); backlog > starvedAbove {
		delay = max(delay, backlog)
	}
	if p := t.peers.byID.Get(to); p != nil {
		return max(delay, p.gauge.read(clock), l.lateHost(now, p).delay)
	}
	return delay
}
