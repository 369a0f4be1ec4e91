package path

import (
	"bytes"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// A send costs several times as much as a read of a device, and each request that is sent draws more work. A lane that
// sent packets as it read them would spend scarce CPU on new requests, while the replies to old ones waited and timed out.
//
// So a lane that falls behind reads its devices dry, keeps each task's small TCP segments in an outlet, and serves that
// once its input is done. A peer's turn takes all that waits for it in one send: its segments, joined by connection, and
// the receipts that it is owed. The longer the queue, the less each request costs. See journal/outlet.md.

const (
	// maxOutlet bounds the bytes in all of a lane's outlets. Beyond it, a task's new packet pushes its oldest out.
	maxOutlet = 16 << 20
	// With fewer segments than this in a lane's outlets, a longer wait would save too little to be worth the delay.
	fewWaiting = 8
	// A turn takes at most turnPackets of one peer's, and as many receipts. A Tick gives turnsPerTick, and then looks at the input.
	turnPackets, turnsPerTick = 64, 8
	// A peer's request that has waited in the intake has had its turn, so its reply need not wait too, if it comes within replyWithin.
	replyWithin = intakeCycle
)

// A Backlogged inbox knows whether its task sends packets faster than its lane reads them. Only such a task has an outlet.
type Backlogged interface {
	// UnreadSince returns when the task's packets were last all read, or the zero time if none is left now. It runs on the task's lane.
	UnreadSince() time.Time
}

// outlets are those of one lane that are not empty. They take turns, so a quiet task never waits behind a busy one's backlog.
type outlets struct {
	tasks          []*slot
	packets, bytes int
	due            time.Time // the next turn
	// oldest is when the segment that had waited longest at lookedAt began to.
	oldest, lookedAt time.Time
}

// An outlet is the segments that one task has sent and that have yet to leave.
type outlet struct {
	// line has them oldest first. It also has some that have left in their peer's turn, but never first.
	line []*outletPacket
	// latest has each connection's last, which the next may join.
	latest map[outletKey]*outletPacket
}

type outletKey struct {
	peer       *peer
	connection wire.Connection
}

type outletPacket struct {
	outletKey
	since   time.Time
	payload []byte // nil once it has left
}

// outletOverhead is charged for each packet in a line.
const outletOverhead = 192

// wait returns about how long the oldest segment has waited. Each packet asks, and a lane may have thousands of tasks,
// so it looks at them only once in minWait.
func (q *outlets) wait(now time.Time) time.Duration {
	if len(q.tasks) == 0 {
		return 0
	}
	if now.Sub(q.lookedAt) >= minWait {
		q.oldest, q.lookedAt = now, now
		for _, t := range q.tasks {
			q.oldest = timer.Earliest(q.oldest, t.outlet.line[0].since)
		}
	}
	return now.Sub(q.oldest)
}

// unreadFor returns how long the task's packets have come faster than they were read, and whether it can tell.
func (t *slot) unreadFor(now time.Time) (lasted time.Duration, known bool) {
	inbox, known := t.inbox.(Backlogged)
	if !known {
		return 0, false
	}
	if since := inbox.UnreadSince(); !since.IsZero() {
		return max(now.Sub(since), 1), true
	}
	return 0, true
}

// pressed reports whether the task's segments should wait.
func (t *slot) pressed(now time.Time) bool {
	if t.outlet != nil {
		return true
	}
	lasted, known := t.unreadFor(now)
	return known && t.state == running && (lasted >= QueueAfter || t.lane.lag(now) >= QueueAfter)
}

// queuesInOutlet reports whether a payload is one to wait in the outlet, and if so has put it there. If not, it has made
// sure that nothing earlier of the same connection waits. more is as in slot.send.
func (t *slot) queuesInOutlet(now time.Time, to addr.ID, payload []byte, more bool) bool {
	if !t.pressed(now) {
		return false
	}
	connection, isTCP := wire.ConnectionOf(payload)
	if !isTCP {
		return false
	}
	l := t.lane
	p := t.find(to, l.path.clock.read(now))
	key := outletKey{p, connection}
	var last *outletPacket
	if t.outlet != nil {
		last = t.outlet.latest[key]
	}
	// Bulk shares its sends already, and its window slows it. A SYN must meet the limit on floods as it is read.
	bulk := more || l.departure.peer == p || len(payload) > wire.MaxReceiptPayload
	if bulk || wire.IsSYN(payload) || p.active < p.repliesUntil {
		for last != nil && last.payload != nil {
			l.giveTurn(now, p)
		}
		return false
	}
	if last != nil {
		if joined, ok := wire.JoinTCP(last.payload, payload, min(t.PayloadRoom(), wire.MaxReceiptPayload)); ok {
			l.outlets.bytes += len(joined) - len(last.payload)
			last.payload = joined
			return true
		}
	}
	t.addToOutlet(&outletPacket{key, now, bytes.Clone(payload)})
	for l.outlets.bytes > maxOutlet && t.outlet != nil {
		l.giveTurn(now, t.outlet.line[0].peer)
	}
	return true
}

func (t *slot) addToOutlet(c *outletPacket) {
	q := &t.lane.outlets
	if len(q.tasks) == 0 {
		q.due = c.since // no Tick need follow a send
	}
	if t.outlet == nil {
		t.outlet = &outlet{latest: map[outletKey]*outletPacket{}}
		q.tasks = append(q.tasks, t)
	}
	t.outlet.line = append(t.outlet.line, c)
	t.outlet.latest[c.outletKey] = c
	c.peer.unsent = append(c.peer.unsent, c)
	q.packets++
	q.bytes += len(c.payload) + outletOverhead
}

// takeFromOutlet removes the oldest segment that waits for a peer, and returns it.
func (t *slot) takeFromOutlet(p *peer) (payload []byte) {
	q, o, c := &t.lane.outlets, t.outlet, p.unsent[0]
	if len(p.unsent) == 1 {
		p.unsent = nil
	} else {
		p.unsent = p.unsent[1:]
	}
	if o.latest[c.outletKey] == c {
		delete(o.latest, c.outletKey)
	}
	payload, c.payload = c.payload, nil
	q.packets--
	q.bytes -= len(payload)
	for len(o.line) > 0 && o.line[0].payload == nil {
		o.line[0], o.line = nil, o.line[1:]
		q.bytes -= outletOverhead
	}
	if len(o.line) == 0 {
		t.outlet = nil
		q.tasks = slices.DeleteFunc(q.tasks, func(other *slot) bool { return other == t })
	}
	return payload
}

// serveOutlets gives some turns, unless input goes first.
func (l *Lane) serveOutlets(now time.Time, lag time.Duration) {
	q := &l.outlets
	if len(q.tasks) == 0 {
		return
	}
	unread, _ := q.tasks[0].unreadFor(now)
	if (lag > 0 || unread > 0) && q.packets >= fewWaiting && l.readsFirst(now) {
		q.due = now.Add(lookAgainAfter)
		return
	}
	q.due = now
	for n := 0; n < turnsPerTick && len(q.tasks) > 0; n++ {
		t := q.tasks[0]
		if len(q.tasks) > 1 {
			q.tasks = append(q.tasks[1:], t)
		}
		l.giveTurn(now, t.outlet.line[0].peer)
	}
}

// giveTurn sends what waits for a peer, up to turnPackets.
func (l *Lane) giveTurn(now time.Time, p *peer) {
	t := p.slot
	for n := 0; n < turnPackets && len(p.unsent) > 0; n++ {
		t.sendParked(now, p.id, t.takeFromOutlet(p)) // the last words of a task that has ended leave too
	}
	if p.isOwed() { // its wait may have ended, and it shares this send
		l.sendEcho(now, p)
	}
}

// flushOutlet sends all of a task's segments, before it is frozen. Its kernel counts them as sent.
func (t *slot) flushOutlet(now time.Time) {
	for t.outlet != nil {
		t.lane.giveTurn(now, t.outlet.line[0].peer)
	}
}
