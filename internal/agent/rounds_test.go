package agent

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// copiers is a runtime whose tasks have sizes, and are copied in rounds until their turns.
type copiers struct {
	*rig
	sizes  map[addr.ID]uint64
	freeze time.Duration
	// converge is how long a task is copied before it is ready to freeze.
	converge func(addr.ID) time.Duration
	copying  map[addr.ID][2]addr.Locator // by source and target
	// stalest is the longest time from a task's last round to its freeze.
	stalest time.Duration
	cores   handoff.Cores
	// writes has the bytes of a task's rounds, if they are unusual.
	writes map[addr.ID]int
	// began and froze have the tasks in order.
	began, froze []addr.ID
	engine       wire.Engine
	prefaces     map[addr.ID]*transfer.Sender
}

type copierHost struct {
	*copiers
	*rigHost
}

type copier struct {
	*rigGuest
	host      copierHost
	lastRound time.Time
}

const gib, roundEvery = 1 << 30, time.Millisecond

func newCopiers(t *testing.T) *copiers {
	c := &copiers{rig: newRig(t), sizes: map[addr.ID]uint64{}, copying: map[addr.ID][2]addr.Locator{}}
	c.prefaces = map[addr.ID]*transfer.Sender{}
	c.cores = handoff.Cores{All: 4, Idle: 4}
	c.converge = func(id addr.ID) time.Duration { return time.Duration(c.sizes[id]/gib) * 100 * time.Millisecond }
	for _, h := range c.hosts {
		cfg := h.config(h.journal)
		cfg.Incarnation, cfg.Replicas, cfg.Runtime = 5, []addr.Locator{store}, copierHost{c, h}
		cfg.Conduits, cfg.Cores = noConduits{}, func(time.Time) handoff.Cores { return c.cores }
		h.Agent, h.orders = New(c.now, cfg), 0
	}
	return c
}

func (c *copiers) move(id addr.ID, size uint64, from, to addr.Locator) {
	m, kind := addr.Mapping{ID: id, Locator: from, Version: addr.Revision(id), Epoch: 1}, []byte("sized")
	c.sizes[id] = size
	c.order(from, wire.Order{Op: wire.OpStart, Task: m, Kind: kind})
	c.order(to, wire.Order{Op: wire.OpMoveIn, Task: m, Move: m.Version + 100, Peer: from, Kind: kind})
	c.order(from, wire.Order{Op: wire.OpMoveOut, Task: m, Move: m.Version + 100, Peer: to})
}

func (copierHost) MeasuredKind() string { return "sized" }

func (h copierHost) Assess(_ context.Context, now time.Time, id addr.ID, _ addr.Locator, done Assessed) {
	done(now, wire.Assessment{Size: wire.Resources{Memory: h.sizes[id]}, Engine: h.engine})
}

func (copierHost) AssessArrival(context.Context, time.Time, addr.ID, addr.Locator, []byte, Assessed) {
}

func (copierHost) Free(now time.Time, done func(time.Time, wire.Resources, error)) {
	done(now, wire.Unlimited, nil)
}

func (h copierHost) Create(_ time.Time, port *Port, _, _ []byte) (Guest, error) {
	h.guests[port.ID()] = &rigGuest{rig: h.rigHost.rig, port: port}
	return &copier{rigGuest: h.guests[port.ID()], host: h}, nil
}

func (h copierHost) Expect(now time.Time, port *Port, _ string) (Guest, error) {
	return h.Create(now, port, nil, nil)
}

func (g *copier) PrepareOut(ctx context.Context, now time.Time, preface StateWriter, done Done) {
	c, id := g.host.copiers, g.port.ID()
	c.copying[id] = [2]addr.Locator{g.host.self, g.port.Peer()}
	c.began, c.prefaces[id] = append(c.began, id), preface.(*transfer.Sender)
	converged, asked, turn := now.Add(c.converge(id)+5*roundEvery), false, false
	var round timer.Timer
	round.Fire = func(now time.Time) {
		if turn || ctx.Err() != nil {
			delete(c.copying, id)
			done(now, ctx.Err())
			return
		}
		g.lastRound = now
		preface.Put(now, make([]byte, cmp.Or(c.writes[id], 2000)))
		if c.timers.Set(&round, now.Add(roundEvery)); !asked && now.After(converged) {
			asked = true
			g.port.Converged(now, func() { turn = true })
		}
	}
	c.timers.Set(&round, now)
}

func (g *copier) PrepareIn(_ context.Context, now time.Time, preface StateReader, done Done) {
	g.port.UsesEngine(g.host.engine)
	preface.Collect(now, func(now time.Time, _ []byte) { done(now, nil) })
}

func (g *copier) Freeze(ctx context.Context, now time.Time, state StateWriter, done Done) {
	c := g.host.copiers
	c.froze = append(c.froze, g.port.ID())
	g.running, c.stalest = false, max(c.stalest, now.Sub(g.lastRound))
	c.timers.Set(&timer.Timer{Fire: func(now time.Time) { g.rigGuest.Freeze(ctx, now, state, done) }}, now.Add(c.freeze))
}

func TestRoundsGoOnWhileATaskWaitsForEitherHostsTurn(t *testing.T) {
	for _, second := range []addr.Locator{hostA, hostC} {
		c := newCopiers(t)
		c.freeze = 200 * time.Millisecond
		c.move(100, gib, hostA, hostB)
		c.move(101, gib, second, hostB)
		c.run(250 * time.Millisecond)
		if c.runsOn(second, 101) == c.runsOn(hostA, 100) {
			t.Fatal("one task does not wait for the other's freeze")
		}
		if c.run(time.Second); !c.runsOn(hostB, 100) || !c.runsOn(hostB, 101) || c.stalest > 3*roundEvery {
			t.Errorf("a task has not arrived, or was frozen %v after its last round", c.stalest)
		}
	}
}

func TestLargeCopiesTakeSharesOfBothLinksAndSmallOnesPass(t *testing.T) {
	c := newCopiers(t)
	targets := map[addr.ID]addr.Locator{}
	for i := range addr.ID(12) {
		way := [][2]addr.Locator{{hostA, hostB}, {hostC, hostB}, {hostA, hostC}}[i%3]
		targets[100+i] = way[1]
		c.move(100+i, (2+uint64(i)%4)*gib, way[0], way[1])
	}
	c.move(120, 64<<20, hostA, hostB)
	if c.run(50 * time.Millisecond); !c.runsOn(hostB, 120) {
		t.Error("the small task waits")
	}
	// One after another, they would take 4.2 s.
	for range 2500 {
		c.run(time.Millisecond)
		var copies [2][store]int
		for _, way := range c.copying {
			for end, host := range way {
				if copies[end][host]++; copies[end][host] > 2 {
					t.Fatalf("these are copied at once: %v", c.copying)
				}
			}
		}
	}
	for id, target := range targets {
		if !c.runsOn(target, id) {
			t.Errorf("task %d has not arrived", id)
		}
	}
}

func TestCopiesEndThroughLossAndCancellations(t *testing.T) {
	for seed := range uint64(30) {
		c, random := newCopiers(t), rand.New(rand.NewPCG(seed, 0))
		c.freeze = time.Duration(random.IntN(30)) * time.Millisecond
		c.converge = func(addr.ID) time.Duration { return time.Duration(random.IntN(20)) * time.Millisecond }
		c.lose = func(_, _ addr.Locator, _ wire.Message) bool { return random.IntN(8) == 0 }
		source := func(id addr.ID) addr.Locator { return []addr.Locator{hostA, hostC}[id%2] }
		open := map[addr.ID]bool{} // whether it was cancelled
		for id := addr.ID(100); id < 110; id++ {
			open[id] = false
			c.move(id, 1+random.Uint64N(2)*gib, source(id), hostB)
		}
		for step := 0; len(open) > 0; step++ {
			if id := addr.ID(100 + random.IntN(100)); id < 110 && !c.runsOn(hostB, id) {
				open[id] = true
				c.order(source(id), wire.Order{Op: wire.OpCancel, Task: addr.Mapping{ID: id}, Move: addr.Revision(id) + 100})
				c.order(hostB, wire.Order{Op: wire.OpCancel, Task: addr.Mapping{ID: id}, Move: addr.Revision(id) + 100})
			}
			c.run(5 * time.Millisecond)
			for id, cancelled := range open {
				if here, there := c.runsOn(source(id), id), c.runsOn(hostB, id); here && there || step == 4000 {
					t.Fatalf("seed %d: task %d runs at its source: %v; at its target: %v", seed, id, here, there)
				} else if there || here && cancelled {
					delete(open, id)
				}
			}
		}
	}
}

func TestASourceTellsTheLeaderWhatItHasCopied(t *testing.T) {
	c := newCopiers(t)
	c.move(100, 25*gib, hostA, hostB)
	c.run(4 * time.Second)
	var told []wire.Copy
	for _, e := range sentOutside[*wire.Room](c.rig) {
		if m := e.m.(*wire.Room); e.from == hostA && m.Sent > 0 {
			if told = append(told, m.Copies...); m.Sent != m.Copies[0].Sent {
				t.Errorf("it says %+v", m)
			}
		}
	}
	if len(told) != 3 || told[1].Sent <= told[0].Sent || told[1].Sent+told[1].Left != 25*gib || told[2].Left != 0 {
		t.Errorf("in 2.5 s of copying and after, it says %+v", told)
	}
}

func TestACapSpacesFreezesUntilItIsLifted(t *testing.T) {
	r := newRig(t)
	ids := drainA(r, 20, largeState)
	r.inject(store, hostA, &wire.Orders{Incarnation: 5, Bandwidth: 10 * largeState})
	longest := longestFreeze(r, ids, 950*time.Millisecond)
	if _, arrived := countTasks(r, ids); arrived < 9 || arrived > 13 || longest > 5*time.Millisecond {
		t.Errorf("%d tasks arrived in the time for 10, after freezes of up to %v", arrived, longest)
	}
	r.inject(store, hostA, &wire.Orders{Incarnation: 5})
	r.run(50 * time.Millisecond)
	if _, arrived := countTasks(r, ids); arrived != len(ids) {
		t.Errorf("%d tasks have arrived without the cap", arrived)
	}
}

// noConduits offers none, as behind a firewall.
type noConduits struct{ transfer.Conduits }

func (noConduits) Worth() uint64 { return 0 }
func (noConduits) Expect(context.Context, *transfer.Inlet) ([]byte, *transfer.Bypass) {
	return nil, nil
}

func TestATargetPausesPrefacesWhileAStateWaitsForItsLink(t *testing.T) {
	c := newCopiers(t)
	c.perChunk = 100 * time.Microsecond
	var paused []bool
	c.lose = func(_, to addr.Locator, m wire.Message) bool {
		if to == hostC && isStep(m, wire.StepPreparing) {
			paused = append(paused, m.(*wire.Handoff).Busy)
		}
		return false
	}
	c.move(100, 5*gib, hostC, hostB)
	c.move(101, 1, hostA, hostB)
	c.hosts[hostA].guests[101].state = make([]byte, 1<<20)
	if c.run(time.Second); !slices.Equal(slices.Compact(paused), []bool{false, true, false}) || !c.runsOn(hostB, 100) {
		t.Error("the preface was not paused once, and let go on")
	}
}

func TestSmallCopiesPauseBrieflyForAStandbysFreeze(t *testing.T) {
	const frozen, small, large = 100, 101, 102
	const brief, longest = 20 * time.Millisecond, 100 * time.Millisecond
	for _, row := range []struct {
		from, to      addr.Locator // of the other copies
		freeze, pause time.Duration
	}{
		{hostA, hostC, brief, brief},
		{hostA, hostC, time.Second, longest},
		{hostC, hostB, brief, brief},
		{hostC, hostB, time.Second, longest},
	} {
		c := newCopiers(t)
		c.engine.Name, c.freeze = wire.Standby, row.freeze
		c.converge = func(id addr.ID) time.Duration {
			if id == frozen {
				return 200 * time.Millisecond
			}
			return time.Hour
		}
		c.move(frozen, 1<<20, hostA, hostB)
		c.move(small, 1<<20, row.from, row.to)
		c.move(large, gib, row.from, row.to)
		paused := map[addr.ID]time.Duration{}
		for range 500 {
			c.run(time.Millisecond)
			for id, preface := range c.prefaces {
				if preface.Paced() {
					paused[id] += time.Millisecond
				}
			}
		}
		if len(c.prefaces) != 3 || len(paused) != 1 || (paused[small]-row.pause).Abs() > 5*time.Millisecond {
			t.Errorf("%+v: %d copies paused so: %v", row, len(c.prefaces), paused)
		}
	}
}

func TestUnevenPreparationsOfSmallTasksOverlap(t *testing.T) {
	c := newCopiers(t)
	c.converge = func(id addr.ID) time.Duration { return time.Duration(1+id%4) * 100 * time.Millisecond }
	var ids []addr.ID
	for i := range addr.ID(20) {
		ids = append(ids, 100+i)
		c.move(100+i, 64<<20, hostA, hostB)
	}
	c.run(1700 * time.Millisecond)
	if _, arrived := countTasks(c.rig, ids); arrived != len(ids) {
		t.Errorf("%d tasks have arrived in a third of the time that all take one by one", arrived)
	}
}
