package path

import (
	"bytes"
	"slices"
	"time"

	"perch.example/perch/internal/wire"
)

// A lane that falls behind finishes old work before it begins new. If acknowledgements waited behind requests, its tasks'
// kernels would time out on every reply, and each request would cost twice as much when the lane can least afford it.
// So the lane reads on, gives tasks their acknowledgements at once, and puts TCP's data in a queue of its own. That
// data gets its receipt only when it is delivered, so its origin goes on owning it. Peers take turns, as in the outlet:
// the oldest packet brings the rest of its peer's along, so each request costs less the longer the queue is.

const (
	// maxIntake bounds the bytes of that queue. When it is full, the rest waits in the sockets.
	maxIntake = 16 << 20
	// While the sockets are behind, reading goes first for this part of each cycle. The rest keeps a flood from stopping all work.
	intakeCycle, readingFirst = 4 * minWait, 3 * minWait
)

// An intake is the packets that a lane has admitted and has yet to deliver, oldest first.
type intake struct {
	packets []*intakePacket // with some that have been served in their peer's turn, but never first
	bytes   int
	due     time.Time // the next turn
}

type intakePacket struct {
	peer             *peer
	epoch            uint32
	asks, registered bool
	number           tick
	arrived          time.Time
	payload          []byte // nil once it has been served
}

func (c *intakePacket) cost() int { return len(c.payload) + heldOverhead }

// wait returns how long the oldest packet has been at this host.
func (q *intake) wait(now time.Time) time.Duration {
	if len(q.packets) == 0 {
		return 0
	}
	return now.Sub(q.packets[0].arrived)
}

// enqueues reports whether a packet is one to wait in the intake, and if so has put it there.
func (l *Lane) enqueues(now time.Time, p *peer, m *wire.Data) bool {
	t, q := p.slot, &l.intake
	if len(q.packets) == 0 && m.Waited < QueueAfter {
		return false
	}
	isData := m.Flags&(wire.FlagBare|wire.FlagProbe) == 0 && wire.IsIP(m.Payload) && wire.NeedsAck(m.Payload)
	if !isData || t.state != running || p.window.has(m.Number) || m.Number <= p.window.floor {
		return false
	}
	l.deliverHeldFrom(now, t, p.id)
	if !t.admit(p, m.Src.Epoch, m.Number) {
		return false
	}
	c := &intakePacket{p, m.Src.Epoch, m.Flags&wire.FlagAsk != 0, m.Registered, m.Number, now.Add(-m.Waited), bytes.Clone(m.Payload)}
	if len(q.packets) == 0 {
		q.due = now // no Tick of the lane's follows a packet that control has handled
	}
	q.packets, q.bytes = append(q.packets, c), q.bytes+c.cost()
	p.undelivered = append(p.undelivered, c)
	for q.bytes > maxIntake {
		l.serveFirst(now)
	}
	return true
}

// serveIntake takes one turn, unless reading goes first.
func (l *Lane) serveIntake(now time.Time, lag time.Duration) {
	q := &l.intake
	if len(q.packets) == 0 {
		return
	}
	if lag > starvedAbove && l.readsFirst(now) {
		q.due = now.Add(lookAgainAfter)
		return
	}
	q.due = now
	for n := 0; n < HeldPerTick && len(q.packets) > 0; {
		n += l.serveFirst(now)
	}
	if len(q.packets) == 0 {
		q.packets = nil
	}
}

// readsFirst reports whether this is the part of a cycle in which input goes before the intake and the outlets.
func (l *Lane) readsFirst(now time.Time) bool {
	return l.path.clock.read(now)%ticks(intakeCycle) < ticks(readingFirst)
}

// serveFirst gives a turn to the peer whose packet has waited longest, and returns how many packets that took.
func (l *Lane) serveFirst(now time.Time) int { return l.servePeer(now, l.intake.packets[0].peer) }

// serveTask delivers all of a task's packets, before it is frozen.
func (l *Lane) serveTask(now time.Time, t *slot) {
	for _, c := range slices.Clone(l.intake.packets) {
		if c.payload != nil && c.peer.slot == t {
			l.servePeer(now, c.peer)
		}
	}
}

// servePeer delivers a peer's packets together, up to turnPackets, so that their replies and receipts share one send.
func (l *Lane) servePeer(now time.Time, p *peer) int {
	q, turn := &l.intake, p.undelivered[:min(len(p.undelivered), turnPackets)]
	if p.undelivered = p.undelivered[len(turn):]; len(p.undelivered) == 0 {
		p.undelivered = nil
	}
	p.active = l.path.clock.read(now)
	p.repliesUntil = p.active + ticks(replyWithin)
	for i, c := range turn {
		payload := c.payload
		c.payload = nil
		q.bytes -= len(payload)
		if p.slot.state != running || c.epoch != p.epoch { // the task has ended, or has since heard from the sender's successor
			continue
		}
		l.acknowledge(now, c)
		if i+1 == len(turn) || !q.prepend(payload, c.epoch, turn[i+1]) {
			l.handOver(now, p, c.epoch, c.number, payload)
		}
	}
	for len(q.packets) > 0 && q.packets[0].payload == nil {
		q.packets[0], q.packets = nil, q.packets[1:]
		q.bytes -= heldOverhead
	}
	return len(turn)
}

// acknowledge owes a packet's sender the echo and the receipt that have waited for its delivery.
func (l *Lane) acknowledge(now time.Time, c *intakePacket) {
	p := c.peer
	if c.asks {
		l.owe(now, p)
		p.asked, p.unechoed = true, true
	}
	if c.registered {
		l.addToReceipt(now, p, c.number)
	}
}

// prepend reports whether a payload has become part of the next packet from its sender, which saves a write to the device.
func (q *intake) prepend(payload []byte, epoch uint32, next *intakePacket) bool {
	if next.epoch != epoch {
		return false
	}
	joined, ok := wire.JoinTCP(payload, next.payload, wire.MaxPayload)
	if ok {
		q.bytes += len(joined) - len(next.payload)
		next.payload = joined
	}
	return ok
}
