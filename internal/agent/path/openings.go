package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A gateway that stalls finds segments in its socket that their origin has since sent by another gateway, on connections
// that may have closed. A listener that uses SYN cookies would take a connection's first segment for a new connection. So
// the gateway ignores a first segment that has waited, and gives it no receipt. Its origin sends it again if it has not
// been acknowledged. That copy passes however long it waits, or a gateway with a long queue would open no connection.

const (
	// divertedAfter is about the least time for which an origin waits before it tries another gateway.
	divertedAfter = 4 * minWait
	// A gateway's task remembers maxIgnored segments. To forget one costs its origin another copy.
	maxIgnored = 1 << 14
)

// An OpeningWatcher is a gateway's inbox, which knows where connections start.
type OpeningWatcher interface {
	// Opens reports whether an Outward payload is the first segment after its connection's SYN. It runs on the task's lane.
	Opens(from addr.ID, payload []byte) bool
}

// ignoredOpenings has the time at which each such segment was first ignored.
type ignoredOpenings map[opening]time.Time

type opening struct {
	connection connectionKey
	seq        uint32
}

// ignoresOpening reports whether a packet is a first segment to ignore.
func (p *peer) ignoresOpening(now time.Time, m *wire.Data) bool {
	if m.Waited < divertedAfter || wire.WayOf(m.Payload) != wire.Outward || p.window.has(m.Number) {
		return false
	}
	t := p.slot
	inbox, watches := t.inbox.(OpeningWatcher)
	h, isTCP := wire.TCPHeaderOf(m.Payload)
	if !watches || !isTCP || h.End == h.Seq || !inbox.Opens(p.id, m.Payload) {
		return false
	}
	key := opening{keyOf(p.id, false, m.Payload, h.To, h.From), h.Seq}
	if at, ignored := t.ignored[key]; ignored {
		return now.Add(-m.Waited).Before(at)
	}
	if t.ignored == nil || len(t.ignored) == maxIgnored {
		t.ignored = ignoredOpenings{}
	}
	t.ignored[key] = now
	return true
}
