package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// script is the rule that a test's own expectations break.
const script Rule = "the script's expectation"

var small = shape{replicas: 3, routers: 2, hosts: 4, lanes: 2, diskTime: ms}

// A stage is a world that a test directs. Every rule is still checked at every step.
type stage struct {
	*world
	a, b, c, d *hostNode
}

// direct plays a script on a booted cluster, and then demands that the cluster come to rest.
func direct(t *testing.T, s shape, play func(stage)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(3) {
		directOnce(t, seed, s, play)
	}
}

func directOnce(t *testing.T, seed uint64, s shape, play func(stage)) {
	t.Helper()
	if perform(seed, nil, s, play) == nil {
		return
	}
	var trace bytes.Buffer
	failure := perform(seed, &trace, s, play)
	lines := bytes.SplitAfter(trace.Bytes(), []byte("\n"))
	t.Fatalf("seed %d: %v\nthe trace ends:\n%s", seed, failure, bytes.Join(lines[max(0, len(lines)-150):], nil))
}

func perform(seed uint64, trace io.Writer, s shape, play func(stage)) *Violation {
	w := newWorld(seed, trace)
	w.play(func() {
		w.build(s)
		w.boot()
		play(stage{w, w.hosts[0], w.hosts[1], w.hosts[2], w.hosts[3]})
		w.finish()
	})
	return w.failure
}

func (s stage) expect(ok bool, format string, args ...any) {
	if !ok {
		s.fail(script, format, args...)
		panic(halted{})
	}
}

func (s stage) ends(c *call, want state.Status) *call {
	s.await(c)
	s.expect(c.Status == want, "%v is %s, not %s: %s", c, statusNames[c.Status], statusNames[want], c.Detail)
	return c
}

func (s stage) commits(c *call) *call { return s.ends(c, state.Committed) }

// start creates a task and returns it once it runs.
func (s stage) start(on *hostNode) *life { return s.running(s.commits(s.create(on, forever)).Task.ID) }

func (s stage) running(id addr.ID) *life {
	s.demand(time.Second, "the task to run", func() bool { return s.currentLife(id).host() != nil })
	return s.currentLife(id)
}

// startMany creates n tasks on a host.
func (s stage) startMany(on *hostNode, n int) []*life {
	op := &state.Create{Groups: []state.Group{{Kind: kindName, Count: uint32(n), Host: on.name}}}
	first := s.commits(s.ask(s.scheduler, op, forever)).Task.ID
	lives := make([]*life, n)
	for i := range lives {
		lives[i] = s.running(first + addr.ID(i))
	}
	return lives
}

func (s stage) moves(l *life, to *hostNode) { s.commits(s.move(l.id, to, forever)) }

// say sends one message, if the dialer is running.
func (s stage) say(f *flow) {
	if f.from.host() != nil && !f.broken {
		f.from.owner.call(func(t *task) { t.send(f, false) })
	}
}

// echoes sends one message and waits for all to come back.
func (s stage) echoes(f *flow) {
	s.say(f)
	s.demand(2*resumeWithin, fmt.Sprint("an echo on ", f), func() bool { return f.echoed == len(f.sent) })
}

// connect opens a stream, lets both hosts learn where the other task is, and leaves it idle.
func (s stage) connect(from, to *life) *flow {
	f := s.newFlow(from, to.id)
	s.echoes(f)
	s.run(100 * ms)
	return f
}

// chatter keeps a stream busy until the end.
func (s stage) chatter(f *flow, gap time.Duration) *flow {
	s.every(gap, func() {
		if !s.hushed {
			s.say(f)
		}
	})
	return f
}

// reimage restarts a host, and waits until it has registered.
func (s stage) reimage(h *hostNode) {
	h.restart(0)
	s.demand(time.Second, "the host to register", func() bool { return h.agent != nil })
}

func (s stage) cached(h *hostNode, l *life) addr.Mapping {
	m, _ := h.agent.Lookup(l.id)
	return m
}

// resolve has a host look tasks up.
func (s stage) resolve(h *hostNode, ids ...addr.ID) {
	done := false
	h.do(func(now time.Time) { h.agent.Resolve(now, ids, func() { done = true }) })
	s.demand(10*time.Second, "the routers to answer", func() bool { return done })
}

// A match picks datagrams.
type match func(p *packet, m wire.Message) bool

func to(n machine) match   { return func(p *packet, _ wire.Message) bool { return p.to == n.base() } }
func from(n machine) match { return func(p *packet, _ wire.Message) bool { return p.from == n.base() } }

func is[M wire.Message](_ *packet, m wire.Message) bool {
	_, ok := m.(M)
	return ok
}

// isHint picks whatever exists only to correct caches.
func isHint(p *packet, _ wire.Message) bool { return !p.log && wire.IsHint(p.data) }

func step(step wire.Step) match {
	return func(_ *packet, m wire.Message) bool {
		h, ok := m.(*wire.Handoff)
		return ok && h.Step == step
	}
}

// A tape holds copies of the datagrams that meet all of some matches.
type tape struct {
	w       *world
	packets []*packet
	stopped bool
}

func (s stage) tape(pass bool, matches []match) *tape {
	t := &tape{w: s.world}
	s.filters = append(s.filters, func(p *packet, m wire.Message) bool {
		for _, matches := range matches {
			if t.stopped || !matches(p, m) {
				return true
			}
		}
		t.packets = append(t.packets, p.clone())
		return pass
	})
	return t
}

// record copies datagrams as they pass, and withhold takes them off the network.
func (s stage) record(matches ...match) *tape   { return s.tape(true, matches) }
func (s stage) withhold(matches ...match) *tape { return s.tape(false, matches) }

func (t *tape) stop() { t.stopped = true }

// replay stops the tape and delivers what is on it.
func (t *tape) replay() {
	t.stop()
	for _, p := range t.packets {
		t.w.deliverIn(0, p.clone())
	}
	t.w.run(10 * ms)
}

// untilSent runs to the end of the event in which such a datagram is sent.
func (s stage) untilSent(matches ...match) {
	t := s.record(matches...)
	s.demand(5*time.Second, "a datagram", func() bool { return len(t.packets) > 0 })
	t.stop()
}

// untilCommitted runs to the end of the event that commits such a change.
func (s stage) untilCommitted(kind feed.Kind) {
	before := s.stats.Changes[kind]
	s.demand(5*time.Second, kind.String(), func() bool { return s.stats.Changes[kind] > before })
}

func (s stage) followers() []*storeNode {
	var followers []*storeNode
	for _, r := range s.stores {
		if r != s.leader() {
			followers = append(followers, r)
		}
	}
	return followers
}

// offStore cuts hosts off from every replica, even by way of other nodes.
func (s stage) offStore(hosts ...*hostNode) (mend func()) {
	relayed := s.withhold(func(_ *packet, m wire.Message) bool {
		relay, ok := m.(*wire.Relay)
		return ok && slices.ContainsFunc(hosts, func(h *hostNode) bool { return h.locator == relay.Host })
	})
	join := s.part(nodesOf(hosts...), nodesOf(s.stores...))
	return func() {
		relayed.stop()
		join()
	}
}

// forEachSurvivor plays a script once for each router that it may leave alive.
func forEachSurvivor(t *testing.T, routers int, script func(s stage, alive int)) {
	t.Parallel()
	many := small
	many.routers = routers
	for alive := range routers {
		directOnce(t, 1, many, func(s stage) { script(s, alive) })
	}
}
