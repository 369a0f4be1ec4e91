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

// absorbs reports whether a payload repeats a TCP segment that the path still owns.
func (t *slot) absorbs(now time.Time, to addr.ID, payload []byte) bool {
	p := t.peers.byID.Get(to)
	if p == nil || !p.registry.overdue(now) {
		return false
	}
	r := p.registry
	if !slices.ContainsFunc(r.packets[r.overtaken:], func(c *packet) bool { return wire.RepeatsTCP(payload, c.payload) }) {
		return false
	}
	t.lane.counters.Absorbed++
	t.lane.probeForTransport(now, r)
	return true
}

// probeForTransport takes the place of a repeat that was absorbed, since a link that drops may have left the path
// no budget. The probe keeps its number, so a host that is only slow discards it unread.
func (l *Lane) probeForTransport(now time.Time, r *registry) {
	p, last := r.peer, len(r.packets)-1
	c := r.packets[last]
	silence := now.Sub(c.sent) - l.lag(now)
	if silence < overdueAfter || now.Sub(c.born) >= retryFor || l.queued(now, p, c.number) {
		return
	}
	if p.flight == nil {
		l.doubtWay(now, p, c)
	}
	l.repeat(now, r, r.remove(last), wire.FlagAsk)
	l.review(now, r)
}

func (t *slot) Waiting(now time.Time, to addr.ID) bool {
	if t.lane.backlog(now) >= overdueAfter {
		return true
	}
	p := t.peers.byID.Get(to)
	return p != nil && p.registry.overdue(now)
}
