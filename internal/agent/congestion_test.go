package agent

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	crowdHosts, crowdRouters = 400, 16
	// A host's task has the host's number, and routers follow the hosts.
	firstCrowded, firstCrowdRouter = 100, 100 + crowdHosts
)

// A bottleneck describes a crowd's network.
type bottleneck struct {
	streams int           // of each host
	share   float64       // of the hosts, which are behind one link
	load    float64       // the part of that link which their ordinary traffic takes
	queue   time.Duration // the longest, beyond which a link drops
}

// A pipe sends one datagram at a time.
type pipe struct {
	transmit, queue time.Duration
	free            time.Time
}

// cross returns how long a datagram waits, or false if it is dropped.
func (l *pipe) cross(now time.Time) (time.Duration, bool) {
	wait := max(l.free.Sub(now), 0)
	if wait > l.queue {
		return 0, false
	}
	l.free = now.Add(wait + l.transmit)
	return wait, true
}

// A crowd is many quiet hosts, each of which has a budget of its own. Some of them are behind one narrow link, and
// the routers are behind another, which can take half of the fleet's ordinary traffic.
type crowd struct {
	*rig
	rand   *rand.Rand
	wakers map[addr.Locator]*timer.Timer

	behind             addr.Locator // the hosts below this
	toHosts, toRouters pipe

	questions []*conversation // nil once answered
	slowest   time.Duration   // of the waits for an answer
}

func crowded(host addr.Locator) addr.Mapping {
	return addr.Mapping{ID: addr.ID(host), Locator: host, Version: 10, Epoch: 1}
}

func newCrowd(t *testing.T, seed uint64, b bottleneck) *crowd {
	c := &crowd{rig: newRig(t), rand: rand.New(rand.NewPCG(seed, 2)), wakers: map[addr.Locator]*timer.Timer{}}
	c.behind = firstCrowded + addr.Locator(b.share*crowdHosts)
	gap := float64(time.Second) / float64(2*crowdHosts*b.streams) // between the fleet's packets
	c.toHosts = pipe{transmit: time.Duration(gap * b.load / b.share), queue: b.queue}
	c.toRouters = pipe{transmit: time.Duration(2 * gap), queue: b.queue}
	var routers []addr.Locator
	for i := range addr.Locator(crowdRouters) {
		routers = append(routers, firstCrowdRouter+i)
	}
	for self := addr.Locator(firstCrowded); self < firstCrowdRouter; self++ {
		h := &rigHost{rig: c.rig, self: self, guests: map[addr.ID]*rigGuest{}, journal: &rigJournal{floor: 5}}
		h.sender = crowdPort{c, self}
		h.Agent = New(c.now, Config{
			Self: self, Incarnation: 5, Floor: 5, Version: version.Latest, Routers: routers, Replicas: []addr.Locator{store},
			Sender: h, Runtime: h, Journal: h.journal, Marks: &h.journal.marks, Rand: c.rand,
		})
		c.hosts[self], c.wakers[self] = h, &timer.Timer{Fire: func(time.Time) { c.tick(self) }}
		c.order(self, wire.Order{Op: wire.OpStart, Task: crowded(self)})
		for other := addr.Locator(firstCrowded); other < firstCrowdRouter; other++ {
			h.Learn(c.now, crowded(other))
		}
		for range b.streams {
			to := firstCrowded + (self-firstCrowded+1+addr.Locator(c.rand.IntN(crowdHosts-1)))%crowdHosts
			c.after(time.Duration(c.rand.Int64N(int64(time.Second))), func() { c.converse(&conversation{from: self, to: to}) })
		}
	}
	return c
}

func (c *crowd) after(d time.Duration, do func()) {
	c.timers.Set(&timer.Timer{Fire: func(time.Time) { do() }}, c.now.Add(d))
}

func (c *crowd) run(d time.Duration) {
	for end := c.now.Add(d); c.now.Before(end); c.now = c.now.Add(latency) {
		c.timers.Run(c.now)
	}
}

func (c *crowd) tick(self addr.Locator) {
	c.hosts[self].Tick(c.now)
	c.timers.Set(c.wakers[self], c.hosts[self].Path.Deadline())
}

func (c *crowd) say(from, to addr.Locator, payload []byte) {
	c.hosts[from].guests[addr.ID(from)].port.Send(c.now, addr.ID(to), payload)
	c.tick(from)
}

// A conversation is a stream that asks a question each second, if the last has been answered. It times out as TCP does.
type conversation struct {
	from, to        addr.Locator
	mean, deviation time.Duration
	began           time.Time // the latest question
}

func (c *crowd) converse(s *conversation) {
	n := uint32(len(c.questions))
	c.questions = append(c.questions, s)
	s.began = c.now
	var ask func(try byte)
	ask = func(try byte) {
		if c.questions[n] != nil {
			c.slowest = max(c.slowest, c.now.Sub(s.began))
			c.say(s.from, s.to, binary.BigEndian.AppendUint32([]byte{'?', try}, n))
			c.after(min((s.mean+max(4*s.deviation, 200*time.Millisecond))<<min(try, 3), time.Second), func() { ask(try + 1) })
		}
	}
	ask(0)
}

func (c *crowd) takeAnswer(try byte, n uint32) {
	s := c.questions[n]
	if s == nil {
		return
	}
	c.questions[n] = nil
	took := c.now.Sub(s.began)
	c.slowest = max(c.slowest, took)
	if gap := min(took, time.Second) - s.mean; try == 0 {
		s.mean, s.deviation = s.mean+gap/8, s.deviation+(gap.Abs()-s.deviation)/4
	}
	c.after(time.Second-took%time.Second, func() { c.converse(s) })
}

type crowdPort struct {
	*crowd
	self addr.Locator
}

func (c crowdPort) Send(to addr.Locator, m wire.Message) {
	if to < firstCrowded || m.Type() != wire.TypeData && m.Type() != wire.TypeHints {
		return
	}
	wait, crossed := time.Duration(0), true
	switch {
	case to < c.behind:
		wait, crossed = c.toHosts.cross(c.now)
	case to >= firstCrowdRouter:
		wait, crossed = c.toRouters.cross(c.now)
	}
	if !crossed {
		return
	}
	if original, ok := m.(*wire.Data); ok {
		data := *original
		data.Payload, m = slices.Clone(data.Payload), &data
	}
	c.after(latency+wait, func() { c.deliver(c.self, to, m) })
}

func (c *crowd) deliver(from, to addr.Locator, m wire.Message) {
	if to >= firstCrowdRouter {
		data, router := m.(*wire.Data), crowdPort{c, to}
		data.Flags |= wire.FlagRouted
		router.Send(addr.Locator(data.Dst), data)
		router.Send(data.Origin, &wire.Hints{
			Kind: wire.Redirect, Number: data.Number, Hints: []wire.Hint{{Mapping: crowded(addr.Locator(data.Dst)), AsOf: 11}},
		})
		return
	}
	c.hosts[to].Receive(c.now, from, m)
	g := c.hosts[to].guests[addr.ID(to)]
	heard := g.state
	g.state = nil
	switch {
	case len(heard) == 0:
	case heard[0] == '?':
		c.say(to, m.(*wire.Data).Origin, append([]byte{'!'}, heard[1:]...))
	default:
		c.takeAnswer(heard[1], binary.BigEndian.Uint32(heard[2:]))
	}
	c.tick(to)
}

func (c *crowd) retries() (n uint64) {
	for _, h := range c.hosts {
		n += h.Stats().Retries
	}
	return n
}

// flood sends other traffic to the hosts, at twice the rate of their link.
func (c *crowd) flood(d time.Duration) {
	for at := time.Duration(0); at < d; at += c.toHosts.transmit / 2 {
		c.after(at, func() { c.toHosts.cross(c.now) })
	}
}

// Ordinary traffic leaves at least half of the link free, so only the hosts' own copies can keep it full after a burst.
func TestRetriesDoNotKeepALinkFull(t *testing.T) {
	const ms = time.Millisecond
	for name, b := range map[string]bottleneck{
		"everyone's, which drops":  {streams: 2, share: 1, load: 0.5, queue: 10 * ms},
		"everyone's, which queues": {streams: 2, share: 1, load: 0.5, queue: 200 * ms},
		"that of very quiet hosts": {streams: 1, share: 1, load: 0.5, queue: 200 * ms},
		"everyone's, and bloated":  {streams: 2, share: 1, load: 0.3, queue: 1000 * ms},
		"one rack's":               {streams: 2, share: 0.125, load: 0.5, queue: 200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 1, b)
			c.run(2 * time.Second)
			if n := c.retries(); n > 0 {
				t.Fatalf("%d retries before the burst", n)
			}
			c.flood(300 * ms)
			c.run(10 * time.Second)
			before := c.retries()
			if before == 0 {
				t.Fatal("the burst drew no retry")
			}
			c.slowest = 0
			c.run(2 * time.Second)
			if n := c.retries() - before; n > 0 || c.slowest > 100*ms {
				t.Errorf("10 s after the burst, 2 s had %d retries, and a question waited for %v", n, c.slowest)
			}
		})
	}
}

// The peer's host dies just after it has given a sign of congestion, and the stream sends only once a second.
func TestAHostThatHasBackedOffStillFindsADeadPeerInTime(t *testing.T) {
	r := newRig(t)
	r.say("a")
	r.run(time.Second)
	var late *wire.Data
	r.watch(func(from, _ addr.Locator, m *wire.Data) bool {
		if from == hostA && late == nil {
			late = m
		}
		return from == hostA
	})
	r.reply("b")
	r.run(300 * time.Millisecond)
	r.inject(hostA, hostC, late)
	delete(r.hosts, hostA)
	r.outside = nil
	r.run(200 * time.Millisecond)
	for _, retried := range []bool{false, true} {
		r.say("c")
		r.run(900 * time.Millisecond)
		if sent := sentOutside[*wire.Data](r); len(sent) > 0 != retried {
			t.Fatalf("the routers were sent %+v", sent)
		}
		r.run(100 * time.Millisecond)
	}
}

// One peer stays slow, so the host stays backed off. Another's host is dead, and so is every router but the last.
func TestAHostThatHasBackedOffReachesEveryRouter(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, gap := range []time.Duration{step, 5 * step, 20 * step, 30 * step, 50 * step, time.Second} {
		r := newRig(t)
		c := r.hosts[hostC]
		var routers []addr.Locator
		for i := range addr.Locator(crowdRouters) {
			routers = append(routers, router1+i)
		}
		c.Agent = New(r.now, Config{
			Self: hostC, Incarnation: 5, Floor: 5, Routers: routers, Replicas: []addr.Locator{store},
			Sender: c, Runtime: c, Journal: c.journal, Marks: &c.journal.marks, Rand: rand.New(rand.NewPCG(1, 2)),
		})
		c.orders = 0
		r.order(hostC, wire.Order{Op: wire.OpStart, Task: peer})
		c.Learn(r.now, mover)
		delete(r.hosts, hostA)
		for at := -10 * step; at < 2*time.Second; at += step {
			late := uint64(r.now.Add(-100 * time.Millisecond).UnixNano())
			r.inject(hostB, hostC, &wire.Data{Dst: peer.ID, Src: third, Origin: hostB, Number: late})
			if at >= 0 && at%gap == 0 {
				r.say("x")
			}
			if r.run(step); at < 20*step && len(sentOutside[*wire.Data](r)) > 0 {
				t.Fatal("the host has not backed off, so the test shows nothing")
			}
		}
		tried := map[addr.Locator]bool{}
		for _, e := range sentOutside[*wire.Data](r) {
			tried[e.to] = true
		}
		if len(tried) < len(routers) {
			t.Errorf("with a packet every %v, %d of %d routers were tried in 2 s", gap, len(tried), len(routers))
		}
	}
}

// Flights are pooled, and the last may have ended halfway through its search.
func TestAFlightInheritsNothingFromTheLast(t *testing.T) {
	for range 20 {
		r := newRig(t)
		c := r.hosts[hostC]
		r.say("a")
		r.run(time.Second)
		r.watch(func(_, to addr.Locator, m *wire.Data) bool { return to == hostA && m.Flags&wire.FlagRetry == 0 })
		r.say("b")
		r.run(30 * time.Millisecond) // the echo of a retry, from the first place tried, backs the host off
		r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == hostA })
		if kept := c.Stats().Kept; kept != 0 {
			t.Fatalf("%d packets have not been echoed", kept)
		}
		r.run(300 * time.Millisecond)
		r.say("c")
		if r.run(2 * time.Second); c.Stats().Kept != 0 {
			t.Fatal("the flight has no timer")
		}
	}
}
