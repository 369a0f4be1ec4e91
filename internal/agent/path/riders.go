package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/internal/wire"
)

// Half of what a caller sends is TCP's acknowledgements of replies, and the path's own receipts. Nobody waits for those.
// So on a lane that talks to many peers, such an acknowledgement waits for as long as a receipt does, and both ride with
// the next packet that leaves for their host on its shared channel. See journal/shared-sends.md.

const (
	// A lane has many peers while its packets have changed peer manyChanges times within shareWindow.
	manyChanges = 16
	// A receipt rides with another peer's packet only once its own reply has had replyFirst to come.
	replyFirst = echoDelay / 4
	// mostRiders bounds the search for them, on a lane that is far behind.
	mostRiders = 256
)

// variety measures whether a lane has many peers.
type variety struct {
	last      addr.ID
	changes   int // since counted
	counted   tick
	manyUntil tick
}

func (v *variety) note(to addr.ID, clock tick) {
	if to == v.last {
		return
	}
	if clock >= v.counted+ticks(shareWindow) {
		v.counted, v.changes = clock, 0
	}
	v.last = to
	v.changes++
	if v.changes >= manyChanges {
		v.manyUntil = clock + ticks(4*shareWindow)
	}
}

func (l *Lane) hasManyPeers(now time.Time) bool { return l.path.clock.read(now) < l.variety.manyUntil }

// noteData takes each payload that a task is given. A sender may be waiting for the acknowledgement of a SYN, or of a second segment.
func (p *peer) noteData(payload []byte) {
	if wire.NeedsAck(payload) {
		p.ackIsAwaited = p.hasNewData || wire.IsSYN(payload)
		p.hasNewData = true
	}
}

// holdsAck reports whether a payload is an acknowledgement that can wait for a ride, and if so keeps it.
func (t *slot) holdsAck(now time.Time, to addr.ID, payload []byte) bool {
	l := t.lane
	if t.state != running || !wire.IsPlainAck(payload) || !l.hasManyPeers(now) {
		return false
	}
	p := t.peers.byID.Get(to)
	if p == nil || !p.mayRide() || p.ackIsAwaited || len(p.heldAck) > 0 {
		return false
	}
	l.owe(now, p)
	p.heldAck = append(p.heldAck, payload...)
	return true
}

func (p *peer) mayRide() bool { return p.sharing.via != 0 && p.mode == direct && len(p.unsent) == 0 }

// sendHeldAck sends a peer's held acknowledgement, if it has one. next is the payload that follows, or nil. One with data
// for the same connection makes the acknowledgement needless.
func (l *Lane) sendHeldAck(now time.Time, p *peer, next []byte) {
	ack := p.heldAck
	if len(ack) == 0 {
		return
	}
	p.heldAck = ack[:0]
	held, _ := wire.TCPHeaderOf(ack)
	h, isTCP := wire.TCPHeaderOf(next)
	sameConnection := isTCP && h.From == held.From && h.To == held.To && wire.WayOf(next) == wire.Between
	if !sameConnection || h.End == h.Seq || !h.Has(segment.ACK) || segment.Before(h.Ack, held.Ack) {
		p.slot.sendParked(now, p.id, ack)
	}
}

// flushHeldAcks sends all of a task's, before it is frozen.
func (t *slot) flushHeldAcks(now time.Time) {
	for _, e := range t.lane.owed {
		if e.peer.slot == t {
			t.lane.sendHeldAck(now, e.peer, nil)
		}
	}
}

// sendRiders follows a packet for a peer. It sends what others on the same channel wait to send.
func (l *Lane) sendRiders(now time.Time, with *peer) {
	if with == nil || with.sharing.via == 0 {
		return
	}
	host := with.host
	for _, e := range l.owed[:min(len(l.owed), mostRiders)] {
		if e.host != host || !e.waits() || !e.peer.mayRide() {
			continue
		}
		if len(e.peer.heldAck) > 0 || e.due.Sub(now) <= echoDelay-replyFirst {
			l.sendEcho(now, e.peer)
		}
	}
}
