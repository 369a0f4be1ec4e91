package agent

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// The rig's nodes. Only hosts are real: the test plays the store and the routers.
const (
	hostA addr.Locator = iota + 1
	hostB
	hostC
	store
	router1
	router2
)

// The rig starts with the mover on A, and on C a peer that has it cached.
var (
	mover = addr.Mapping{ID: 1, Locator: hostA, Version: 10, Epoch: 1}
	peer  = addr.Mapping{ID: 2, Locator: hostC, Version: 11, Epoch: 1}
)

const moveID, commitVersion addr.Revision = 20, 21

const latency = 100 * time.Microsecond

type rig struct {
	t      testing.TB
	now    time.Time
	timers timer.Heap
	hosts  map[addr.Locator]*rigHost
	// lose picks the datagrams that vanish.
	lose func(from, to addr.Locator, m wire.Message) bool
	// onlyFollowers has no replica vouch that its verdict is current.
	onlyFollowers bool
	// perChunk is how long a chunk of state takes of the one link that they all share, which is busy until linkFree.
	perChunk time.Duration
	linkFree time.Time
	// mtu is that of every host's link.
	mtu int
	// revivable says that frozen copies can be kept as checkpoints.
	revivable bool
	// resume, if set, stands in for each task's Resume.
	resume func(now time.Time, done Done)
	// outside is what was sent to the store and the routers.
	outside []envelope
}

type envelope struct {
	from, to addr.Locator
	m        wire.Message
}

type rigHost struct {
	releasing []bool
	*Agent
	rig     *rig
	self    addr.Locator
	orders  uint64
	sender  wire.Sender // a link, unless a test replaces it
	journal *rigJournal
	guests  map[addr.ID]*rigGuest
	lag     time.Duration // behind its input
	adopted func(*Port)   // if set, is told of each task that a recovered agent adopts
}

// rigGuest's state is everything that it has been sent.
type rigGuest struct {
	rig         *rig
	port        *Port
	state       []byte
	running     bool
	refused     bool // it has been given a packet back
	peerDeleted bool
	stopped     StopReason
	rests       int
	takeOver    func(payload string) bool // nil if it resends nothing
	unreadSince time.Time
	// deliver, if set, takes its packets in the place of state.
	deliver func(from addr.ID, payload []byte)
}

func newRig(t testing.TB) *rig { return newRigAt(t, version.Latest) }

func newRigAt(t testing.TB, cluster version.Number) *rig {
	r := &rig{t: t, now: time.Unix(1e9, 0), hosts: map[addr.Locator]*rigHost{}}
	r.lose = func(_, _ addr.Locator, _ wire.Message) bool { return false }
	for _, self := range []addr.Locator{hostA, hostB, hostC} {
		h := &rigHost{rig: r, self: self, guests: map[addr.ID]*rigGuest{}, journal: &rigJournal{floor: 5}}
		h.sender = link{h}
		h.Agent = New(r.now, Config{
			Self: self, Incarnation: 5, Floor: 5, Version: cluster, Routers: []addr.Locator{router1, router2}, Replicas: []addr.Locator{store},
			Sender: h, Runtime: h, Journal: h.journal, Marks: &h.journal.marks, Rand: rand.New(rand.NewPCG(1, 2)),
			MTUTo:     func(addr.Locator) int { return r.mtu },
			Lag:       func(int, time.Time) time.Duration { return h.lag },
			Releasing: func(begins bool) { h.releasing = append(h.releasing, begins) },
		})
		r.hosts[self] = h
	}
	r.order(hostA, wire.Order{Op: wire.OpStart, Task: mover})
	r.order(hostC, wire.Order{Op: wire.OpStart, Task: peer})
	r.inject(router1, hostC, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: mover, AsOf: 11}}})
	return r
}

// carry copies a message through the real encoding.
func (r *rig) carry(to addr.Locator, m wire.Message) wire.Message {
	codec, err := wire.NewCodec(to, []wire.Key{{ID: 1}}, bytes.NewReader(make([]byte, 12)))
	if err == nil {
		_, m, err = codec.Open(codec.Seal(nil, to, m))
	}
	if err != nil {
		r.t.Fatal(err)
	}
	return m
}

func (h *rigHost) Send(to addr.Locator, m wire.Message) { h.sender.Send(to, m) }

// A link is a host's way into the rig's network.
type link struct{ *rigHost }

func (h link) Send(to addr.Locator, m wire.Message) {
	r := h.rig
	switch m = r.carry(to, m); {
	case m.Type() == wire.TypeHello: // answered at once, and kept out of what tests look at
		question := m.(*wire.Hello)
		listed := &wire.Hello{Incarnation: question.Incarnation, Verdict: wire.Listed, Supports: version.Latest}
		if !r.onlyFollowers {
			listed.Nonce = question.Nonce
		}
		r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(to, h.self, listed) }}, r.now)
	case r.lose(h.self, to, m):
	case to >= store:
		r.outside = append(r.outside, envelope{h.self, to, m})
	default:
		r.now = r.now.Add(time.Nanosecond) // keeps datagrams in order
		sent := r.now
		if isStep(m, wire.StepChunk) {
			sent = sent.Add(max(r.linkFree.Sub(sent), 0) + r.perChunk)
			r.linkFree = sent
		}
		r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(h.self, to, m) }}, sent.Add(latency))
	}
}

func (r *rig) inject(from, to addr.Locator, m wire.Message) {
	if orders, ok := m.(*wire.Orders); ok { // by default, the rig's store is the present one, and raises no version
		orders.Token, orders.Version = cmp.Or(orders.Token, 1<<60), cmp.Or(orders.Version, version.Oldest)
	}
	if h := r.hosts[to]; h != nil {
		h.Receive(r.now, from, m)
		h.Tick(r.now)
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(latency) {
		r.timers.Run(r.now)
		for _, self := range []addr.Locator{hostA, hostB, hostC} {
			if h := r.hosts[self]; h != nil {
				h.Tick(r.now)
			}
		}
	}
}

func (r *rig) order(to addr.Locator, o wire.Order) {
	if h := r.hosts[to]; h != nil {
		h.orders++
		r.inject(store, to, &wire.Orders{Incarnation: 5, First: h.orders, Orders: []wire.Order{o}})
	}
}

// begin opens the mover's move from A to B.
func (r *rig) begin() {
	r.order(hostA, wire.Order{Op: wire.OpMoveOut, Task: mover, Move: moveID, Peer: hostB})
	r.order(hostB, wire.Order{Op: wire.OpMoveIn, Task: mover, Move: moveID, Peer: hostA})
}

func moved() addr.Mapping {
	return addr.Mapping{ID: mover.ID, Locator: hostB, Version: commitVersion, Epoch: 1}
}

func (r *rig) commit() {
	for _, h := range []addr.Locator{hostA, hostB} {
		r.order(h, wire.Order{Op: wire.OpCommit, Task: moved(), Move: moveID})
	}
}

// say sends a packet from the peer to the mover.
func (r *rig) say(text string) {
	r.hosts[hostC].guests[peer.ID].port.Send(r.now, mover.ID, []byte(text))
}

// word returns what a host tells the store of the move.
func (r *rig) word(host addr.Locator) wire.MoveState {
	r.inject(store, host, &wire.Orders{Incarnation: 5})
	if moves := r.outside[len(r.outside)-1].m.(*wire.Report).Moves; len(moves) > 0 {
		return moves[0].State
	}
	return 0
}

// failed returns the tasks that a host tells the store have failed.
func (r *rig) failed(host addr.Locator) []addr.Mapping {
	r.inject(store, host, &wire.Orders{Incarnation: 5})
	return r.outside[len(r.outside)-1].m.(*wire.Report).Failed
}

// applied returns the number of the last order that a host has obeyed.
func (r *rig) applied(host addr.Locator) uint64 {
	r.inject(store, host, &wire.Orders{Incarnation: 5})
	return r.outside[len(r.outside)-1].m.(*wire.Report).Applied
}

// sentOutside returns the messages of one type that went to the store or a router.
func sentOutside[M wire.Message](r *rig) []envelope {
	return slices.DeleteFunc(slices.Clone(r.outside), func(e envelope) bool {
		_, ok := e.m.(M)
		return !ok
	})
}

// expectMover checks that only the given host runs the mover, and what it has heard.
func (r *rig) expectMover(at addr.Locator, state string) {
	r.t.Helper()
	for self, h := range r.hosts {
		g := h.guests[mover.ID]
		if running := g != nil && g.running; running != (self == at) {
			r.t.Fatalf("the task runs on host %d: %v", self, running)
		} else if running && string(g.state) != state {
			r.t.Fatalf("the task has heard %.40q, want %.40q", g.state, state)
		}
	}
}

func isStep(m wire.Message, step wire.Step) bool {
	h, ok := m.(*wire.Handoff)
	return ok && h.Step == step
}

func (h *rigHost) Create(_ time.Time, port *Port, _, _ []byte) (Guest, error) {
	h.guests[port.ID()] = &rigGuest{rig: h.rig, port: port}
	return h.guests[port.ID()], nil
}

func (h *rigHost) Expect(now time.Time, port *Port, _ string) (Guest, error) {
	return h.Create(now, port, nil, nil)
}

func (*rigGuest) PrepareOut(_ context.Context, now time.Time, _ StateWriter, done Done) {
	done(now, nil)
}
func (*rigGuest) PrepareIn(_ context.Context, now time.Time, _ StateReader, done Done) {
	done(now, nil)
}
func (*rigGuest) Stay(time.Time) {}

func (g *rigGuest) Restore(_ context.Context, now time.Time, state StateReader, done Done) {
	state.Collect(now, func(now time.Time, state []byte) {
		g.state = state
		done(now, nil)
	})
}

func (g *rigGuest) Resume(now time.Time, done Done) {
	if g.rig.resume != nil {
		g.rig.resume(now, done)
		return
	}
	g.running = true
	done(now, nil)
}

func (g *rigGuest) Stop(_ time.Time, why StopReason) { g.running, g.stopped = false, why }

func (g *rigGuest) Deliver(_ time.Time, from addr.ID, _ uint32, payload []byte) {
	if !g.running {
		panic("a packet was delivered to a task that is not running")
	}
	if g.deliver != nil {
		g.deliver(from, payload)
		return
	}
	g.state = append(g.state, payload...)
}

func (g *rigGuest) UnreadSince() time.Time { return g.unreadSince }

func (g *rigGuest) Freeze(_ context.Context, now time.Time, state StateWriter, done Done) {
	g.running = false
	state.Put(now, g.state)
	done(now, nil)
}
