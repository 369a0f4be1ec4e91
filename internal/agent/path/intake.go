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
// data gets its receipt only when it is delivered, so its origin goes on owning it.

const (
	// maxIntake bounds the bytes of that queue. When it is full, the rest waits in the sockets.
	maxIntake = 16 << 20
	// While the sockets are behind, reading goes first for this part of each cycle. The rest keeps a flood from stopping all work.
	intakeCycle, readingFirst = 4 * minWait, 3 * minWait
)

// An intake is the packets that a lane has admitted and has yet to deliver, oldest first.
type intake struct {
	packets []intakePacket
	bytes   int
	due     time.Time // the next turn
}

type intakePacket struct {
	peer             *peer
	epoch            uint32
	asks, registered bool
	number           tick
	arrived          time.Time
	payload          []byte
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
	if len(q.packets) == 0 && m.Waited < overdueAfter {
		return false
	}
	isData := m.Flags&(wire.FlagBare|wire.FlagProbe) == 0 && wire.IsIP(m.Payload) && wire.NeedsAck(m.Payload)
	if !isData || t.state != running || t.gateway || p.window.has(m.Number) || m.Number <= p.window.floor {
		return false
	}
	l.deliverHeldFrom(now, t, p.id)
	if !t.admit(p, m.Src.Epoch, m.Number) {
		return false
	}
	c := intakePacket{p, m.Src.Epoch, m.Flags&wire.FlagAsk != 0, m.Registered, m.Number, now.Add(-m.Waited), bytes.Clone(m.Payload)}
	q.packets, q.bytes = append(q.packets, c), q.bytes+c.cost()
	p.enqueued++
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
	phase := time.Duration(l.path.clock.read(now) % ticks(intakeCycle))
	if lag > starvedAbove && phase < readingFirst {
		q.due = now.Add(lookAgainAfter)
		return
	}
	q.due = now
	for n := 0; n < HeldPerTick && len(q.packets) > 0; n++ {
		l.serveFirst(now)
	}
	if len(q.packets) == 0 {
		q.packets = nil
	}
}

func (l *Lane) serveFirst(now time.Time) {
	q := &l.intake
	c := q.packets[0]
	q.packets[0], q.packets = intakePacket{}, q.packets[1:]
	l.serve(now, &c)
}

// serveTask delivers all of a task's packets, before it is frozen.
func (l *Lane) serveTask(now time.Time, t *slot) {
	l.intake.packets = slices.DeleteFunc(l.intake.packets, func(c intakePacket) bool {
		if c.peer.slot == t {
			l.serve(now, &c)
		}
		return c.peer.slot == t
	})
}

func (l *Lane) serve(now time.Time, c *intakePacket) {
	p := c.peer
	l.intake.bytes -= c.cost()
	p.enqueued--
	if p.slot.state != running || c.epoch != p.epoch { // the task has ended, or has since heard from the sender's successor
		return
	}
	p.active = l.path.clock.read(now)
	if c.asks {
		l.owe(now, p)
		p.asked, p.unechoed = true, true
	}
	if c.registered {
		l.addToReceipt(now, p, c.number)
	}
	l.handOver(now, p, c.epoch, c.number, c.payload)
}
