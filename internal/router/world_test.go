package router

import (
	"math/rand/v2"
	"slices"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/feed/feednet"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// The cast. Anything else is a host.
const (
	s0, s1, s2    addr.Locator = 10, 11, 12
	r0, r1, r2    addr.Locator = 20, 21, 22
	hostA, hostB  addr.Locator = 30, 31
	hostC, origin addr.Locator = 32, 33

	ms = time.Millisecond
)

var (
	replicaNames = []addr.Locator{s0, s1, s2}
	routerNames  = []addr.Locator{r0, r1, r2}
)

// A world runs real cores beside stand-in replicas, a millisecond at a time. Every message takes one
// step, and every failure is silent.
type world struct {
	t       rapid.TB
	now     time.Time
	rand    *rand.Rand
	logSize int
	connect time.Duration // the time from a call to its first answer

	truth    *feed.State
	history  []feed.Change
	leader   addr.Locator // zero without a majority
	replicas map[addr.Locator]*standIn
	routers  map[addr.Locator]*Core
	stopped  map[addr.Locator]bool // dead, or paused

	// Each says whether to lose what goes from one node to another.
	loseDatagram, loseFeed func(from, to addr.Locator) bool

	flying    []sent
	arrived   []sent // in the last step, or lost in it
	streams   []*stream
	hosts     []sent // what has reached hosts
	snapshots map[addr.Locator]int
}

type sent struct {
	from, to addr.Locator
	m        wire.Message
}

type standIn struct {
	*view
	stuck    bool // applies nothing, but carries on talking
	unproven bool
	met      []addr.Locator // routers that it has heard
	echo     map[addr.Locator]wire.Process
}

type stream struct {
	core          *Core
	call          Call
	from, to      addr.Locator
	snapshot      bool
	after         addr.Revision
	opens, beatAt time.Time
	ended         bool
}

func never(_, _ addr.Locator) bool { return false }

// newWorld has tasks 1 to 4 on host A, and the given routers serving.
func newWorld(t rapid.TB, seed uint64, routers ...addr.Locator) *world {
	w := &world{
		t: t, now: time.Unix(1e9, 0), rand: rand.New(rand.NewPCG(seed, 0)), logSize: 32, connect: 4 * ms,
		truth: feed.NewState(), leader: s0, loseDatagram: never, loseFeed: never,
		replicas: make(map[addr.Locator]*standIn), routers: make(map[addr.Locator]*Core),
		stopped: make(map[addr.Locator]bool), snapshots: make(map[addr.Locator]int),
	}
	for _, l := range replicaNames {
		w.replicas[l] = &standIn{view: newView(nil, w.logSize), echo: make(map[addr.Locator]wire.Process)}
	}
	for range 4 {
		w.create(hostA)
	}
	for _, l := range routers {
		w.commit(feed.Change{Kind: feed.RouterAdded, Locator: l})
		w.start(l, nil)
	}
	w.run(300 * ms)
	return w
}

func (w *world) commit(c feed.Change) addr.Revision {
	c.Revision = w.truth.Revision() + 1
	if err := w.truth.Apply(c); err != nil {
		w.t.Fatal(err)
	}
	w.history = append(w.history, c)
	return c.Revision
}

func (w *world) create(on addr.Locator) addr.Revision {
	return w.commit(feed.Change{Kind: feed.TaskCreated, ID: w.truth.Table().Last() + 1, Locator: on, Epoch: 1})
}

func (w *world) move(id addr.ID, to addr.Locator) addr.Revision {
	return w.commit(feed.Change{Kind: feed.TaskMoved, ID: id, Locator: to, Epoch: w.mapping(id).Epoch})
}

func (w *world) mapping(id addr.ID) addr.Mapping {
	m, _ := w.truth.Table().Get(id)
	return m
}

// outrun commits more than any log keeps.
func (w *world) outrun() {
	for range 2 * w.logSize {
		w.move(4, hostC)
		w.run(ms)
	}
}

func (w *world) start(l addr.Locator, disk *feed.State) *Core {
	w.reset(l)
	w.routers[l] = NewCore(w.now, CoreConfig{
		Self: l, Replicas: replicaNames, Sender: port{w, l}, Feed: port{w, l}, State: disk, LogSize: w.logSize, Rand: w.rand,
	})
	w.stopped[l] = false
	return w.routers[l]
}

// reset silently forgets the connections of a node's last life.
func (w *world) reset(l addr.Locator) {
	for _, s := range w.streams {
		s.ended = s.ended || s.from == l || s.to == l
	}
}

func (w *world) stop(nodes ...addr.Locator) {
	for _, l := range nodes {
		w.stopped[l] = true
	}
}

// between matches the traffic between one node and some others, both ways.
func between(l addr.Locator, others ...addr.Locator) func(from, to addr.Locator) bool {
	return func(from, to addr.Locator) bool {
		return from == l && slices.Contains(others, to) || to == l && slices.Contains(others, from)
	}
}

func (w *world) cut(lose func(from, to addr.Locator) bool) { w.loseDatagram, w.loseFeed = lose, lose }

// A port is a router's Sender and Feed.
type port struct {
	w    *world
	self addr.Locator
}

func (p port) Send(to addr.Locator, m wire.Message) {
	switch original := m.(type) {
	case *wire.Data:
		data := *original
		data.Payload = slices.Clone(data.Payload)
		m = &data
	case *wire.Hints:
		m = &wire.Hints{Kind: original.Kind, Hints: slices.Clone(original.Hints)}
		p.w.checkHints(original)
	case *wire.Ping:
		m = new(*original)
	case *wire.RouterStatus:
		m = new(*original)
	}
	p.w.flying = append(p.w.flying, sent{p.self, to, m})
}

// checkHints fails unless each hint was true at its AsOf, which is all that keeps caches from going back.
func (w *world) checkHints(m *wire.Hints) {
	for _, h := range m.Hints {
		want := addr.Mapping{ID: h.ID}
		for _, c := range w.history[:h.AsOf] {
			if m, ok := c.Mapping(); ok && m.ID == h.ID {
				want = m
			}
		}
		if h.Mapping != want {
			w.t.Fatalf("hint %+v, but the mapping was %+v", h, want)
		}
	}
}

func (p port) open(s *stream) {
	s.core, s.to, s.opens = p.w.routers[p.self], p.self, p.w.now.Add(p.w.connect)
	p.w.streams = append(p.w.streams, s)
}

func (p port) Follow(call Call, from addr.Locator, after addr.Revision) {
	p.open(&stream{call: call, from: from, after: after})
}

func (p port) Snapshot(call Call, from addr.Locator) {
	p.open(&stream{call: call, from: from, snapshot: true})
}

func (p port) End(call Call) {
	for _, s := range p.w.streams {
		s.ended = s.ended || s.to == p.self && s.call == call
	}
}

func (w *world) run(d time.Duration) {
	for range d / ms {
		w.now = w.now.Add(ms)
		w.stepReplicas()
		w.stepDatagrams()
		w.streams = slices.DeleteFunc(w.streams, func(s *stream) bool { return s.ended })
		for _, s := range w.streams {
			w.stepStream(s)
		}
		for _, l := range routerNames {
			if c := w.routers[l]; c != nil && !w.stopped[l] {
				if c.Tick(w.now); !c.Deadline().After(w.now) {
					w.t.Fatalf("%d would spin", l)
				}
			}
		}
	}
}

// until runs the world until a condition holds, which it must within the limit.
func (w *world) until(limit time.Duration, what string, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for !done() {
		if w.now.Sub(start) >= limit {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
		w.run(ms)
	}
	return w.now.Sub(start)
}

func (w *world) current(l addr.Locator) func() bool {
	return func() bool { return w.routers[l].Mode() == Serving && w.routers[l].Revision() == w.truth.Revision() }
}

func (w *world) stepReplicas() {
	for _, l := range replicaNames {
		s := w.replicas[l]
		if w.stopped[l] {
			continue
		}
		if !s.stuck && w.leader != 0 {
			for _, c := range w.history[s.state.Revision():] {
				if err := s.advance(c); err != nil {
					w.t.Fatal(err)
				}
			}
		}
		if !s.unproven && w.now.UnixMilli()%25 == 0 {
			for _, to := range s.met {
				w.flying = append(w.flying, sent{l, to, &wire.StoreStatus{Applied: s.state.Revision(), Leader: l == w.leader, Version: version.Latest, Echo: s.echo[to]}})
			}
		}
	}
}

func (w *world) stepDatagrams() {
	flying := w.flying
	w.flying, w.arrived = nil, flying
	for _, d := range flying {
		switch s := w.replicas[d.to]; {
		case w.stopped[d.to] || w.loseDatagram(d.from, d.to):
		case s != nil:
			if m, ok := d.m.(*wire.RouterStatus); ok {
				s.echo[d.from] = m.Process
			}
			if !slices.Contains(s.met, d.from) {
				s.met = append(s.met, d.from)
			}
		case w.routers[d.to] != nil:
			w.routers[d.to].Receive(w.now, d.from, d.m)
		case d.to >= hostA:
			w.hosts = append(w.hosts, d)
		}
	}
}

func (w *world) stepStream(s *stream) {
	if s.ended || w.now.Before(s.opens) || w.stopped[s.from] || w.stopped[s.to] || w.loseFeed(s.from, s.to) || w.loseFeed(s.to, s.from) {
		return
	}
	var source feed.Source
	var catchingUp bool
	if replica := w.replicas[s.from]; replica != nil {
		source, catchingUp = replica, replica.unproven
	} else if router := w.routers[s.from]; router != nil {
		source, catchingUp = router, router.Mode() != Serving
	} else {
		return
	}
	if s.snapshot {
		w.snapshots[s.from]++
		s.core.Restore(w.now, s.call, source.Snapshot())
		return
	}
	changes, head, ok := source.Changes(nil, s.after, 8)
	if !ok {
		s.core.Failed(w.now, s.call, feed.ErrBehind)
	} else if len(changes) > 0 || !w.now.Before(s.beatAt) {
		s.after, s.beatAt = s.after+addr.Revision(len(changes)), w.now.Add(feednet.Heartbeat)
		s.core.Batch(w.now, s.call, feed.Batch{Store: source.StoreID(), Changes: changes, Head: head, CatchingUp: catchingUp})
	}
}

// An outcome is what hosts have been sent.
type outcome struct {
	packets []sent
	hints   []wire.Hint
	guesses []wire.Hint // which a host neither caches nor takes for an answer
	pongs   int
}

func (o outcome) data(i int) *wire.Data { return o.packets[i].m.(*wire.Data) }

// deliveredTo reports whether exactly one packet was sent, and to that host.
func (o outcome) deliveredTo(l addr.Locator) bool { return len(o.packets) == 1 && o.packets[0].to == l }

func (o outcome) silent() bool { return len(o.hints) == 0 && o.pongs == 0 }

// send gives a router messages from the origin, and returns what reaches hosts within d.
func (w *world) send(to addr.Locator, d time.Duration, messages ...wire.Message) (o outcome) {
	for _, m := range messages {
		w.flying = append(w.flying, sent{origin, to, m})
	}
	w.run(d)
	for _, d := range w.hosts {
		switch m := d.m.(type) {
		case *wire.Data:
			o.packets = append(o.packets, d)
		case *wire.Hints:
			if d.to != origin {
				w.t.Fatalf("hints went to %d", d.to)
			}
			if m.Kind == wire.Guess {
				o.guesses = append(o.guesses, m.Hints...)
			} else {
				o.hints = append(o.hints, m.Hints...)
			}
		case *wire.Ping:
			o.pongs++
		}
	}
	w.hosts = nil
	return o
}

// packet is from task 2, after a cache miss.
func (w *world) packet(dst addr.ID) *wire.Data {
	return &wire.Data{Origin: origin, Src: w.mapping(2), Dst: dst, Payload: []byte("hello")}
}

func (w *world) missedPacket(dst addr.ID, stamp addr.Revision) *wire.Data {
	m := w.packet(dst)
	m.Flags, m.Stamp = wire.FlagMissed, stamp
	return m
}

// probe sends one of everything that a host may send.
func (w *world) probe(to addr.Locator, dst addr.ID) outcome {
	return w.send(to, 4*ms, w.packet(dst), &wire.Ping{}, &wire.Lookup{IDs: []addr.ID{dst}})
}
