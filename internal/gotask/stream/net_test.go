package stream

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const ms = time.Millisecond

type fataler interface {
	Helper()
	Fatalf(string, ...any)
}

// network joins endpoints under a simulated clock.
type network struct {
	t       fataler
	elapsed time.Duration
	nodes   []*node // node i has identifier i+1
	flying  []datagram
	log     []datagram // all that was sent; at is when

	// route returns the delay of each copy of a packet. Nil is one copy after 1 ms.
	route func(d datagram) []time.Duration
}

type datagram struct {
	at       time.Duration
	from, to addr.ID
	epoch    uint32
	payload  []byte
	packet   packet
}

// node is a task. It records what it is told, by stream.
type node struct {
	net        *network
	id         addr.ID
	host       *Host
	ep         *Endpoint
	skew       time.Duration // of its host's clock
	held       []datagram
	ends       map[ID]*end
	order      []*end
	segments   map[segmentName]string // what each held when it was first sent
	timer      time.Duration          // when its own timer is due, unless zero
	congestion time.Duration

	onAccept   func(s *Stream)
	onMessage  func(s *Stream, msg []byte)
	onWritable func(s *Stream)
	onPacket   func() // before the flush that follows it, as when a task's timer is due too
}

type segmentName struct {
	key         key
	dialerEpoch uint32 // a restarted one uses its numbers again
	seq         uint64
}

type end struct {
	id        ID
	key       key
	messages  [][]byte
	eof       bool
	delivered bool
	err       error
}

func newNetwork(t fataler, tasks int) *network {
	n := &network{t: t}
	for i := range tasks {
		x := &node{net: n, id: addr.ID(i + 1), host: new(Host)}
		x.restart(1)
		n.nodes = append(n.nodes, x)
	}
	return n
}

func pair(t fataler) (*network, *node, *node) {
	n := newNetwork(t, 2)
	return n, n.nodes[0], n.nodes[1]
}

func (n *network) inject(d datagram, after time.Duration) {
	d.at = n.elapsed + after
	i, _ := slices.BinarySearchFunc(n.flying, d.at+1, func(d datagram, at time.Duration) int { return cmp.Compare(d.at, at) })
	n.flying = slices.Insert(n.flying, i, d)
}

func (n *network) run(d time.Duration) {
	for until := n.elapsed + d; ; {
		next := never
		if len(n.flying) > 0 {
			next = n.flying[0].at
		}
		for _, x := range n.nodes {
			if at := x.ep.Deadline(); !at.IsZero() {
				next = min(next, n.elapsed+at.Sub(x.now()))
			}
		}
		if next > until {
			n.elapsed = until
			return
		}
		n.elapsed = max(n.elapsed, next)
		for len(n.flying) > 0 && n.flying[0].at <= n.elapsed {
			d := n.flying[0]
			n.flying = n.flying[1:]
			if int(d.to) <= len(n.nodes) {
				n.nodes[d.to-1].receive(d)
			}
		}
		for _, x := range n.nodes {
			x.do(x.ep.Tick)
		}
	}
}

// replay sends everything that was ever sent once more.
func (n *network) replay() {
	for _, d := range n.log {
		n.inject(d, ms)
	}
	n.run(time.Second)
}

// sent returns when a node sent the packets that match.
func (n *network) sent(from *node, match func(*packet) bool) (times []time.Duration) {
	for _, d := range n.log {
		if d.from == from.id && match(&d.packet) {
			times = append(times, d.at)
		}
	}
	return times
}

func isData(p *packet) bool  { return p.has(flagData) }
func isAck(p *packet) bool   { return p.kind == kindFlow && !p.has(flagData) }
func isAgain(p *packet) bool { return p.has(flagAgain) }

// dropIf loses the packets that match, and delivers the rest after 1 ms.
func (n *network) dropIf(match func(d datagram) bool) {
	n.route = func(d datagram) []time.Duration {
		if match(d) {
			return nil
		}
		return []time.Duration{ms}
	}
}

func (n *network) cut()  { n.dropIf(func(datagram) bool { return true }) }
func (n *network) heal() { n.route = nil }

func (x *node) now() time.Time { return time.Unix(1e9, 0).Add(x.net.elapsed + x.skew) }

func (x *node) do(f func()) {
	x.ep.Advance(x.now())
	f()
	x.ep.Flush()
}

func (x *node) receive(d datagram) {
	if !x.ep.running {
		x.held = append(x.held, d)
		return
	}
	x.do(func() {
		if x.ep.Receive(d.from, d.epoch, d.payload); x.onPacket != nil {
			x.onPacket()
		}
	})
}

func (x *node) restart(epoch uint32) {
	x.ep, x.ends, x.order = New(x.host, x, epoch), map[ID]*end{}, nil
	x.segments = map[segmentName]string{}
	x.ep.Resume(x.now())
}

func (x *node) freeze() {
	x.do(func() {})
	x.ep.Halt()
}

func (x *node) thaw() {
	x.ep.Resume(x.now())
	x.do(func() {})
	held := x.held
	x.held = nil
	for _, d := range held {
		x.receive(d)
	}
}

// carry takes a frozen node to a host whose clock disagrees.
func (x *node) carry() {
	x.net.t.Helper()
	saved := x.ep.AppendCheckpoint(nil)
	ep, err := Restore(x.host, x, x.ep.epoch, saved)
	if err != nil {
		x.net.t.Fatalf("%v", err)
	}
	if !bytes.Equal(saved, ep.AppendCheckpoint(nil)) || ep.segments != x.ep.segments {
		x.net.t.Fatalf("a restored endpoint differs from the one that was saved")
	}
	x.ep, x.skew = ep, -x.skew-13*time.Hour
}

func (x *node) move() {
	x.net.t.Helper()
	x.freeze()
	x.carry()
	x.thaw()
}

func (x *node) dial(to addr.ID, messages ...string) (e *end) {
	x.net.t.Helper()
	x.do(func() {
		s, err := x.ep.Dial(to)
		if err != nil {
			x.net.t.Fatalf("dial: %v", err)
		}
		e = x.track(s)
		x.queue(s, messages)
	})
	return e
}

func (x *node) send(e *end, messages ...string) {
	x.net.t.Helper()
	x.with(e, func(s *Stream) { x.queue(s, messages) })
}

func (x *node) queue(s *Stream, messages []string) {
	for _, m := range messages {
		if err := s.Send([]byte(m)); err != nil {
			x.net.t.Fatalf("send: %v", err)
		}
	}
}

func (x *node) with(e *end, f func(s *Stream)) { x.do(func() { f(x.ep.Stream(e.id)) }) }

func (x *node) echo() {
	x.onMessage = func(s *Stream, msg []byte) {
		if !s.Dialed() {
			x.queue(s, []string{string(msg)})
		}
	}
}

func (x *node) track(s *Stream) *end {
	if x.ends[s.id] != nil {
		x.net.t.Fatalf("stream id %d was used twice", s.id)
	}
	e := &end{id: s.id, key: s.key}
	x.ends[s.id], x.order = e, append(x.order, e)
	return e
}

func (x *node) Congestion(addr.ID) time.Duration { return x.congestion }

func (x *node) NextTimer() time.Time {
	if x.timer == 0 {
		return time.Time{}
	}
	return x.now().Add(x.timer - x.net.elapsed)
}

func (x *node) Transmit(to addr.ID, payload []byte) {
	n := x.net
	d := datagram{at: n.elapsed, from: x.id, to: to, epoch: x.ep.epoch, payload: bytes.Clone(payload)}
	if !d.packet.parse(d.payload) || len(payload) > wire.PortablePayload {
		n.t.Fatalf("sent a bad packet of %d bytes: %x", len(payload), payload)
	}
	if p := &d.packet; isData(p) {
		name := segmentName{makeKey(to, p.number, p.has(flagDialer)), p.epoch, p.seq}
		if p.has(flagDialer) {
			name.dialerEpoch = x.ep.epoch
		}
		x.wantUnchanged(name, string(append([]byte{p.flags & flagFinal}, p.data...)))
	}
	n.log = append(n.log, d)
	delays := []time.Duration{ms}
	if n.route != nil {
		delays = n.route(d)
	}
	for _, delay := range delays {
		n.inject(d, delay)
	}
}

// wantUnchanged checks that every copy of a segment is the same, since the peer may take any of them.
func (x *node) wantUnchanged(name segmentName, content string) {
	if first, again := x.segments[name]; again && first != content {
		x.net.t.Fatalf("segment %v has changed since it was first sent", name)
	}
	x.segments[name] = content
}

func (x *node) Accept(s *Stream) {
	if x.track(s); x.onAccept != nil {
		x.onAccept(s)
	}
}

func (x *node) Message(s *Stream, msg []byte) {
	e := x.ends[s.id]
	if e.eof || e.err != nil {
		x.net.t.Fatalf("a message came after the end of stream %d", s.id)
	}
	if e.messages = append(e.messages, bytes.Clone(msg)); x.onMessage != nil {
		x.onMessage(s, msg)
	}
}

func (x *node) Writable(s *Stream) {
	if x.onWritable != nil {
		x.onWritable(s)
	}
}

func (x *node) Closed(s *Stream, err error) {
	e := x.ends[s.id]
	if e.err != nil || e.eof && err == nil {
		x.net.t.Fatalf("stream %d was closed twice", s.id)
	}
	e.eof, e.err = e.eof || err == nil, err
}

func (*node) Established(*Stream)   {}
func (x *node) Delivered(s *Stream) { x.ends[s.id].delivered = true }
func (*node) Retransmitted(*Stream) {}

func (x *node) want(e *end, messages ...string) {
	x.net.t.Helper()
	if !slices.EqualFunc(e.messages, messages, func(got []byte, want string) bool { return string(got) == want }) {
		x.net.t.Fatalf("task %d received %.40q, want %.40q", x.id, e.messages, messages)
	}
}

// wantIdle checks that the node holds no timer and no buffer.
func (x *node) wantIdle() {
	x.net.t.Helper()
	if !x.ep.Deadline().IsZero() || x.ep.segments != 0 {
		x.net.t.Fatalf("task %d has %d segments and a deadline of %v", x.id, x.ep.segments, x.ep.Deadline())
	}
	for s := range x.ep.Streams() {
		if s.flight != nil {
			x.net.t.Fatalf("stream %d of task %d is not idle", s.id, x.id)
		}
	}
}

// opened returns a pair with one idle stream, an empty log and the clock at 10 s.
func opened(t fataler) (n *network, a, b *node, ea, eb *end) {
	n, a, b = pair(t)
	ea = a.dial(b.id)
	n.run(10 * time.Second)
	n.log = nil
	return n, a, b, ea, b.order[0]
}
