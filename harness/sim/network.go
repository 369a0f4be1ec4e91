package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// maxNodes lets one word hold a set of nodes.
	maxNodes = 64
	// lastWords is how many of a dead node's datagrams may haunt the others.
	lastWords = 128
)

// weather is how the network treats every datagram.
type weather struct {
	delay, jitter   time.Duration // one way; jitter reorders
	loss, duplicate float64
	// straggle is the share of datagrams that take up to a second longer.
	straggle float64
	// replay is the share that come again up to three seconds later, perhaps to another life of the node.
	replay float64
	// hintDelay is the most that a hint or bulletin is delayed on top.
	hintDelay time.Duration
	// Every datagram of this type, and every handoff of this step, is lost. That holds an exchange open at
	// one point for long enough that other faults meet it there.
	lostType wire.Type
	lostStep wire.Step
}

// rough reports whether the weather is worse than the promise of 2 s allows for.
func (c weather) rough() bool {
	return c.loss > fairLoss || c.straggle > 0 || c.lostStep != 0 || c.lostType == wire.TypeHints || c.lostType == wire.TypePing
}

func (c *weather) singlesOut(m wire.Message) bool {
	if h, ok := m.(*wire.Handoff); ok && h.Step == c.lostStep {
		return true
	}
	return m != nil && m.Type() == c.lostType
}

func (c weather) String() string {
	return fmt.Sprintf("delay %v+%v, loss %.2g, duplicates %.2g, stragglers %.2g, replays %.2g, hints delayed up to %v, "+
		"all lost of type %d and step %q",
		c.delay, c.jitter, c.loss, c.duplicate, c.straggle, c.replay, c.hintDelay, c.lostType, stepNames[c.lostStep])
}

// A packet is a sealed datagram, or a message of the replicated log.
type packet struct {
	from, to *node
	data     []byte
	log      bool
	trail    *hop   // where a task's packet has been
	text     string // for the trace
}

// A hop is one arrival of a task's packet. Two equal ones are a loop.
type hop struct {
	node  *node
	stamp addr.Revision
	flags wire.Flags
	prev  *hop
}

// A filter sees each datagram that is sent, and reports whether the network takes it from there. It may
// keep the packet to deliver by hand. m is nil for a message of the replicated log.
type filter func(p *packet, m wire.Message) bool

type network struct {
	weather weather
	nodes   []*node
	byPlace map[addr.Locator]*node
	cuts    [maxNodes][maxNodes]uint8 // how many partitions lie between a sender and a receiver
	filters []filter
	haunted bool // dead nodes' last datagrams keep coming

	// The task's packet that a node is handling. Sending that same message on is forwarding it.
	carrying *wire.Data
	arrival  hop

	spare []*packet
}

func (w *world) blocked(from, to *node) bool { return w.cuts[from.index][to.index] > 0 }

func (w *world) linked(a, b *node) bool { return !w.blocked(a, b) && !w.blocked(b, a) }

// cut loses what one group sends to another, until the function that it returns is called.
func (w *world) cut(from, to []*node) (mend func()) {
	change := func(by uint8, word string) {
		w.auditFlows()
		w.note(nil, "%s %v -> %v", word, from, to)
		for _, a := range from {
			for _, b := range to {
				if a != b {
					w.cuts[a.index][b.index] += by
				}
			}
		}
	}
	change(1, "CUT")
	return func() { change(^uint8(0), "MENDED") }
}

// part is cut, both ways.
func (w *world) part(a, b []*node) (mend func()) {
	there, back := w.cut(a, b), w.cut(b, a)
	return func() { there(); back() }
}

func (w *world) setWeather(c weather) {
	w.auditFlows()
	w.note(nil, "WEATHER %v", c)
	w.weather = c
}

// Send implements wire.Sender.
func (n *node) Send(to addr.Locator, m wire.Message) {
	w := n.w
	w.checkSent(n, m)
	if m, ok := m.(*wire.Handoff); ok {
		w.noteHandoff(n, m)
	}
	if m.Type() == wire.TypeData && n.processor != nil {
		n.processor.spend(w.now)
	}
	p := w.newPacket(n, w.byPlace[to])
	if p.data = n.codec.Seal(p.data, to, m); p.to == nil {
		return
	}
	if m, ok := m.(*wire.Data); ok && m == w.carrying {
		p.trail = new(w.arrival)
	}
	p.text = w.trace.describe(m)
	w.transmit(p, m)
}

func (n *node) sendLog(to addr.Locator, message []byte) {
	if p := n.w.newPacket(n, n.w.byPlace[to]); p.to != nil {
		p.data, p.log = append(p.data, message...), true
		n.w.transmit(p, nil)
	}
}

func (w *world) newPacket(from, to *node) *packet {
	if len(w.spare) == 0 {
		return &packet{from: from, to: to}
	}
	p := w.spare[len(w.spare)-1]
	w.spare = w.spare[:len(w.spare)-1]
	*p = packet{from: from, to: to, data: p.data[:0]}
	return p
}

func (p *packet) clone() *packet {
	twin := *p
	twin.data = bytes.Clone(p.data)
	return &twin
}

func (w *world) transmit(p *packet, m wire.Message) {
	for _, pass := range w.filters {
		if !pass(p, m) {
			w.trace.packet(p, "withheld")
			return
		}
	}
	c := &w.weather
	if p.from == p.to {
		w.deliverIn(10*time.Microsecond, p)
		return
	}
	if w.chance(c.replay) {
		w.deliverIn(w.spread(ms, 3*time.Second), p.clone())
	}
	if w.haunted && !p.log {
		p.from.lastWords = append(p.from.lastWords[max(0, len(p.from.lastWords)-lastWords):], p.clone())
	}
	if cut := w.blocked(p.from, p.to); cut || w.chance(c.loss) || c.singlesOut(m) {
		if m, ok := m.(*wire.Data); ok && !cut && m.Flags&wire.FlagBare == 0 {
			w.lose(m)
		}
		w.trace.packet(p, "lost")
		w.spare = append(w.spare, p)
		return
	}
	if w.chance(c.duplicate) {
		w.deliverIn(w.latency(), p.clone())
	}
	delay := w.latency()
	if w.chance(c.straggle) {
		delay += w.spread(ms, time.Second)
	}
	if !p.log && wire.IsHint(p.data) {
		delay += w.upTo(c.hintDelay)
	}
	w.deliverIn(delay, p)
}

// haunt replays a node's last datagrams for a few seconds, the lost ones too, so that its death does not show.
func (w *world) haunt(words []*packet, left int) {
	if len(words) > 0 && left > 0 {
		w.deliverIn(0, pick(w, words...).clone())
		w.after(w.upTo(10*ms), func() { w.haunt(words, left-1) })
	}
}

func (w *world) latency() time.Duration { return w.weather.delay + w.upTo(w.weather.jitter) }

func (w *world) deliverIn(d time.Duration, p *packet) { w.queue.push(event{at: w.now + d, packet: p}) }

func (w *world) deliver(p *packet) {
	switch n := p.to; {
	case n.logic == nil || w.blocked(p.from, n):
		w.trace.packet(p, "unheard")
	case n.queues(p):
		return
	case n.paused:
		if arrived := w.now; len(n.backlog) < maxBacklog {
			n.backlog = append(n.backlog, func(now time.Time) {
				n.lag = w.now - arrived
				w.receive(now, p)
			})
		}
		return
	default:
		w.receive(n.now(), p)
		// A real loop often reads several datagrams before it flushes.
		switch {
		case w.batchFor > 0:
			n.wake(time.Microsecond + w.upTo(w.batchFor))
		case w.chance(0.1):
			n.wake(50 * time.Microsecond)
		default:
			n.settle()
		}
	}
	w.spare = append(w.spare, p)
}

func (w *world) receive(now time.Time, p *packet) {
	n := p.to
	w.trace.packet(p, "")
	// A datagram ends in its authentication tag, which is a hash of all of it.
	var tail [8]byte
	copy(tail[:], p.data[max(0, len(p.data)-8):])
	w.fingerprint = addr.Mix(w.fingerprint+uint64(w.now), binary.LittleEndian.Uint64(tail[:]))
	if p.log {
		n.receiveLog(now, p.from.locator, bytes.Clone(p.data))
		return
	}
	from, m, err := n.codec.Open(p.data)
	if err != nil {
		w.stats.Rejected++
		return
	}
	if m, ok := m.(*wire.Data); ok {
		m.Waited = n.lag
		w.carrying, w.arrival = m, hop{node: n, stamp: m.Stamp, flags: m.Flags, prev: p.trail}
		w.checkTrail(m, &w.arrival)
	}
	if r, ok := m.(*wire.Report); ok {
		w.noteReport(n, from, r)
	}
	n.logic.Receive(now, from, m)
	w.carrying = nil
	clear(p.data) // whatever kept a reference to it will now show
}

func (w *world) checkTrail(m *wire.Data, last *hop) {
	for h := last.prev; h != nil; h = h.prev {
		if h.node == last.node && h.stamp == last.stamp && h.flags == last.flags {
			w.fail(NoLoops, "a packet for task %d came to %v twice with stamp %d", uint64(m.Dst), h.node, h.stamp)
		}
	}
}
