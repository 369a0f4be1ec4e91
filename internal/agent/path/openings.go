package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A listener that has answered with a SYN cookie has no socket. It takes a connection's first segment for a new connection,
// even if that has closed, and resets the connection if a later segment comes first. So a gateway withholds a first segment
// that another gateway may have carried, and the later ones with it.
//
// Outward, a gateway that stalls finds such segments in its socket. It ignores a first segment that has waited, and gives it no
// receipt. Its origin sends it again if it has not been acknowledged. That copy passes however long it waits, or a gateway with
// a long queue would open no connection. The origin marks first segments, since their SYNs may have taken another gateway (unanswered.go).
//
// Inward, it keeps them through an outage. It cannot know whether the connection has gone another way meanwhile, so it marks
// the late copy of a first segment, and the task's agent decides.

const (
	// divertedAfter is about the least time for which an origin waits before it tries another gateway.
	divertedAfter = 4 * minWait
	// copyWithin is how long later segments are ignored too. If no copy of the first has come by then, it was acknowledged.
	copyWithin = time.Second
	// A gateway's task remembers maxIgnored segments. To forget one costs its origin another copy.
	maxIgnored = 1 << 14
)

// An OpeningWatcher is a gateway's inbox, which knows where connections start.
type OpeningWatcher interface {
	// Opens reports whether a payload from or to a peer is the first segment after its connection's SYN. It runs on the task's lane.
	Opens(peer addr.ID, payload []byte) bool
}

// ignoredOpenings are the first segments that a gateway's task has ignored.
type ignoredOpenings struct {
	byConnection map[connectionKey]opening
	latest       time.Time
}

type opening struct {
	seq     uint32
	ignored time.Time
	passed  bool // a copy has
}

func (p *peer) opens(payload []byte) bool {
	inbox, watches := p.slot.inbox.(OpeningWatcher)
	return wire.IsOpening(payload) || watches && inbox.Opens(p.id, payload)
}

// ignoresOpening reports whether a packet is a first segment to ignore, or would overtake one.
func (p *peer) ignoresOpening(now time.Time, m *wire.Data) bool {
	all, stale := &p.slot.ignored, m.Waited >= divertedAfter
	if !stale && (all.byConnection == nil || now.Sub(all.latest) > copyWithin+divertedAfter) {
		return false
	}
	h, isTCP := wire.TCPHeaderOf(m.Payload)
	if !isTCP || wire.WayOf(m.Payload) != wire.Outward || h.Has(segment.SYN|segment.RST) || p.window.has(m.Number) {
		return false
	}
	key, came := keyOf(p.id, false, m.Payload, h.To, h.From), now.Add(-m.Waited)
	o, known := all.byConnection[key]
	switch {
	case known && !o.passed && segment.Before(o.seq, h.Seq) && came.Sub(o.ignored) < copyWithin:
		return true
	case h.End == h.Seq:
		return false
	case known && h.Seq == o.seq:
		if came.Before(o.ignored) {
			return true
		}
		o.passed = true
		all.byConnection[key] = o
		return false
	case !stale || !p.opens(m.Payload):
		return false
	}
	if all.byConnection == nil || len(all.byConnection) == maxIgnored {
		all.byConnection = map[connectionKey]opening{}
	}
	all.byConnection[key], all.latest = opening{seq: h.Seq, ignored: now}, now
	return true
}

// noteProgress takes each payload that a task sends. The server's answers may pass another of a gateway's tasks, but an outside
// client's acknowledgements of them pass the one that keeps its segments.
func (t *slot) noteProgress(to addr.ID, payload []byte) {
	if t.connections.Len() == 0 || wire.WayOf(payload) != wire.Inward {
		return
	}
	h, isTCP := wire.TCPHeaderOf(payload)
	if !isTCP || !h.Has(segment.ACK) {
		return
	}
	if conn := t.connections.Get(keyOf(to, false, payload, h.From, h.To)); conn != nil {
		conn.heard, conn.hasHeard = h.Ack, true
		// The handshake is over. A late copy of the SYN would make a finished connection look as if it were opening.
		if conn.firstIsSYN && conn.acked == conn.first && !h.Has(segment.SYN) {
			conn.acked++
		}
	}
}

// givesUpOpening comes before an Inward packet goes under a new number. It reports whether the packet is a first segment that
// must not go at all, and marks any other first segment as late. It marks a late handshake too, whose age the new number hides.
func (p *peer) givesUpOpening(now time.Time, c *packet) bool {
	knowsMark := p.slot.lane.path.keeper.Version() >= version.V8 // of the task's agent
	if wire.IsSYN(c.payload) {
		wire.SetLateOpening(c.payload, knowsMark && isLateHandshake(now.Sub(c.born)))
		return false
	}
	if !p.opens(c.payload) {
		return false
	}
	conn := c.connection
	if h, _ := wire.TCPHeaderOf(c.payload); conn.hasHeard && segment.Before(h.Ack, conn.heard) {
		return true // the server has had a socket, so later segments are safe
	}
	if !knowsMark {
		conn.end()
		return true
	}
	wire.SetLateOpening(c.payload, true)
	return false
}

// leader returns the index of a first segment, to or from outside, that the packet at i must not overtake, or else i.
func (r *registry) leader(i int) int {
	c := r.packets[i]
	if c.connection == nil || wire.WayOf(c.payload) == wire.Between {
		return i
	}
	first := i
	for j, other := range r.packets {
		if other.connection == c.connection && segment.Before(other.end, r.packets[first].end) && !other.obsolete() {
			first = j
		}
	}
	if first == i || !r.peer.opens(r.packets[first].payload) {
		return i
	}
	return first
}
