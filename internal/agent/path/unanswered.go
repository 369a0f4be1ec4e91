package path

import (
	"bytes"
	"maps"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// An outside server may have only a SYN cookie of a connection that it has yet to answer (see openings.go). No gateway sees all of
// such a connection, since its SYN, its first segment and the later ones may each take another. The task's own host does. So it
// marks the first segment for the gateway, and sends it again ahead of any later segment that takes a different gateway.

const (
	// cookieLife is how long Linux accepts a SYN cookie.
	cookieLife = 2 * time.Minute
	// A task follows at most maxUnanswered connections. For any others, gateways go by the SYNs that they have seen.
	maxUnanswered = 1 << 13
	// It looks for expired ones when their number has doubled, and is at least fewUnanswered.
	fewUnanswered = 16
)

// unansweredConnections are those that one task has opened to the outside, and on which it has got nothing since the handshake.
type unansweredConnections struct {
	byKey   map[connectionKey]*unansweredConnection
	sweepAt int // a size
	swept   time.Time
}

type unansweredConnection struct {
	start   uint32 // the sequence number after the SYN
	began   time.Time
	first   []byte  // the payload that is numbered at start, or nil until the task has sent one
	gateway addr.ID // the gateway's task that got it last
}

func (all *unansweredConnections) add(now time.Time, key connectionKey, start uint32) {
	if known := all.byKey[key]; known != nil && known.start == start {
		known.began = now
		return
	}
	if len(all.byKey) >= all.sweepAt && now.Sub(all.swept) >= time.Second {
		maps.DeleteFunc(all.byKey, func(_ connectionKey, c *unansweredConnection) bool { return now.Sub(c.began) > cookieLife })
		all.sweepAt, all.swept = min(max(2*len(all.byKey), fewUnanswered), maxUnanswered), now
	}
	if all.byKey == nil {
		all.byKey = map[connectionKey]*unansweredConnection{}
	}
	delete(all.byKey, key)
	if len(all.byKey) < maxUnanswered {
		all.byKey[key] = &unansweredConnection{start: start, began: now}
	}
}

// guardOpening comes before an Outward payload goes to a gateway's task under a new number. It may mark the payload.
func (t *slot) guardOpening(now time.Time, to addr.ID, payload []byte) {
	all := &t.unanswered
	h, isTCP := wire.TCPHeaderOf(payload)
	if !isTCP || len(all.byKey) == 0 && !h.Has(segment.SYN) {
		return
	}
	key := keyOf(to, true, payload, h.From, h.To)
	switch c := all.byKey[key]; {
	case h.Has(segment.SYN) && !h.Has(segment.ACK):
		all.add(now, key, h.End)
	case c == nil:
	case h.Has(segment.SYN | segment.RST):
		delete(all.byKey, key)
	case h.Seq == c.start && h.End != h.Seq:
		if t.lane.path.keeper.Version() >= version.V8 { // an older gateway would drop it
			wire.MarkOpening(payload)
		}
		c.first, c.gateway = bytes.Clone(payload), to
	case c.first != nil && c.gateway != to && segment.Before(c.start, h.Seq):
		t.launch(now, to, c.first, false)
	}
}

// noteAnswer takes each payload that the task is given.
func (all *unansweredConnections) noteAnswer(payload []byte) {
	if len(all.byKey) == 0 || wire.WayOf(payload) != wire.Inward {
		return
	}
	h, isTCP := wire.TCPHeaderOf(payload)
	if !isTCP || h.Has(segment.SYN) {
		return
	}
	key := keyOf(0, true, payload, h.To, h.From)
	c := all.byKey[key]
	if c != nil && (h.Has(segment.RST) || h.End != h.Seq || segment.Before(c.start, h.Ack)) {
		delete(all.byKey, key)
	}
}
