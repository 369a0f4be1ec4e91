package path

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A packet has one owner from its first sending until its receipt: the path at its origin. A transport that times out
// meanwhile knows no more than the path, and its repeat would cost a slow host as much as a new request. So the repeat ends here.

// overdue reports whether the oldest packet that nothing has overtaken has waited so long that transports time out.
func (r *registry) overdue(now time.Time) bool {
	return r != nil && r.overtaken < len(r.packets) && now.Sub(r.packets[r.overtaken].born) >= overdueAfter
}

// absorbs reports whether a payload repeats a packet that the path still owns.
func (t *slot) absorbs(now time.Time, to addr.ID, payload []byte) bool {
	l, p := t.lane, t.peers.byID.Get(to)
	if p == nil || !p.registry.overdue(now) {
		return false
	}
	r, host := p.registry, l.lateHost(now, p)
	i := slices.IndexFunc(r.packets[r.overtaken:], func(c *packet) bool { return wire.Repeats(payload, c.payload) && !c.obsolete() })
	if i < 0 {
		return false
	}
	c := r.packets[r.overtaken+i]
	if c.expired(now, host) || !l.fits(now, p, c) {
		return false
	}
	l.counters.Absorbed++
	if !host.holds(c.sent) && now.Sub(c.sent)-l.lag(now) >= overdueAfter && now.Sub(c.born) < retryFor {
		l.probeForTransport(now, p, r.packets[r.leader(r.overtaken+i)])
	}
	return true
}

// probeForTransport takes the place of a repeat that was absorbed, since a link that drops may have left the path
// no budget. The copy keeps its number, so a host that is only slow discards it unread.
func (l *Lane) probeForTransport(now time.Time, p *peer, c *packet) {
	p.active = l.path.clock.read(now)
	w, answered := l.way(now, p)
	a := attempt{at: now, way: w}
	if l.silent.mayProbe(now, p) {
		a = l.firstAttempt(now, p, w, true)
		l.counters.Repairs++
		l.sendCopy(p, c, wire.FlagAsk, a)
	}
	l.keep(now, p, c.asData(), a, answered) // the repeat would have begun a search
}

func (t *slot) Settled(now time.Time, to addr.ID) time.Time {
	if t.lane.backlog(now) >= overdueAfter {
		return time.Time{}
	}
	p := t.peers.byID.Get(to)
	if p == nil || !p.registry.overdue(now) {
		return now
	}
	return p.registry.reached.Add(-overdueAfter) // an acknowledgement may come later than its receipt
}
