package agent

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const mib = 1 << 20

// most runs until some tasks from 100 on are all on hostB, and returns the highest count that it has seen.
func (c *copiers) most(t *testing.T, tasks addr.ID, count func() int) (most int) {
	t.Helper()
	began := c.now
	for id := addr.ID(100); id < 100+tasks; id++ {
		for !c.runsOn(hostB, id) {
			if c.now.Sub(began) > time.Minute {
				t.Fatalf("task %d has not arrived", id)
			}
			c.run(5 * time.Millisecond)
			most = max(most, count())
		}
	}
	return most
}

func (c *copiers) frozen() (count int) {
	for _, id := range c.froze {
		if !c.runsOn(hostB, id) {
			count++
		}
	}
	return count
}

func TestCoresBoundTheFreezesAtASourceAndAtATarget(t *testing.T) {
	for cores, want := range map[int]int{2: 1, 8: 2, 128: 2} {
		for _, sources := range [][]addr.Locator{{hostA}, {hostA, hostC}} {
			c := newCopiers(t)
			c.cores, c.freeze = handoff.Cores{All: cores, Idle: float64(cores)}, 300*time.Millisecond
			for i := range 8 {
				c.move(addr.ID(100+i), mib, sources[i%len(sources)], hostB)
			}
			if got := c.most(t, 8, c.frozen); got != want {
				t.Errorf("with %d cores and %d sources, %d tasks were frozen at once, want %d", cores, len(sources), got, want)
			}
		}
	}
}

func TestAHungFreezeOfASizedTaskLetsAnotherIn(t *testing.T) {
	c := newCopiers(t)
	c.freeze = 20 * time.Second
	c.move(100, mib, hostA, hostB)
	c.move(101, mib, hostA, hostB)
	c.run(5 * time.Second)
	if len(c.froze) != 2 {
		t.Errorf("only %v have frozen", c.froze)
	}
}

func TestPreparationsTakeOnlyTheCoresAndTheLinkThatAreFree(t *testing.T) {
	for _, row := range []struct {
		idle float64
		size uint64
		want int
	}{
		{idle: 0, size: mib, want: 2},
		{idle: 7, size: mib, want: 2},
		{idle: 15, size: mib, want: 4},
		{idle: 20, size: mib, want: 8},
		{idle: 20, size: 200 * mib, want: 3},
	} {
		c := newCopiers(t)
		c.cores = handoff.Cores{All: 32, Idle: row.idle}
		c.converge = func(addr.ID) time.Duration { return time.Second }
		for i := range 10 {
			c.move(addr.ID(100+i), row.size, hostA, hostB)
		}
		c.run(900 * time.Millisecond)
		if len(c.began) != row.want {
			t.Errorf("%+v: %d have begun", row, len(c.began))
		}
	}
}

func TestTheLargestTaskTakesTheNextShareOfTheLink(t *testing.T) {
	c := newCopiers(t)
	for i, size := range []uint64{2 * gib, 3 * gib, gib, 5 * gib, 4 * gib} {
		c.move(addr.ID(100+i), size, hostA, hostB)
		c.run(10 * time.Millisecond)
	}
	c.most(t, 5, c.frozen)
	if want := []addr.ID{100, 101, 103, 104, 102}; !slices.Equal(c.began, want) {
		t.Errorf("they began in the order %v, want %v", c.began, want)
	}
}

func TestAMuchLargerTaskTakesASpareShareOfItsSourcesLink(t *testing.T) {
	c := newCopiers(t)
	c.converge = func(addr.ID) time.Duration { return time.Hour }
	for i, size := range []uint64{gib, gib, 2 * gib, 3 * gib, 30 * gib} {
		c.move(addr.ID(100+i), size, hostA, []addr.Locator{hostB, hostC}[min(i/2, 1)])
		c.run(10 * time.Millisecond)
	}
	if want := []addr.ID{100, 101, 103}; !slices.Equal(c.began, want) {
		t.Errorf("these began: %v, want %v", c.began, want)
	}
}

func TestAHardWriterTakesTheNextTurnToFreeze(t *testing.T) {
	c := newCopiers(t)
	c.cores, c.freeze = handoff.Cores{All: 4}, 100*time.Millisecond
	c.writes = map[addr.ID]int{102: 20_000}
	for i := range 3 {
		c.move(addr.ID(100+i), mib, hostA, hostB)
	}
	c.most(t, 3, c.frozen)
	if want := []addr.ID{100, 102, 101}; !slices.Equal(c.froze, want) {
		t.Errorf("they froze in the order %v, want %v", c.froze, want)
	}
}

func TestCoresBoundTheArrivalsThatATargetPrepares(t *testing.T) {
	for cores, want := range map[int]int{1: 2, 3: 3} {
		c := newCopiers(t)
		c.cores = handoff.Cores{All: cores}
		c.converge = func(addr.ID) time.Duration { return time.Second }
		for i := range 12 {
			c.move(addr.ID(100+i), mib, []addr.Locator{hostA, hostC}[i%2], hostB)
		}
		if got := c.most(t, 12, func() int { return len(c.copying) }); got != want {
			t.Errorf("with %d cores, %d tasks were copied at once, want %d", cores, got, want)
		}
	}
}

func TestArrivalsThatHangLetOthersIn(t *testing.T) {
	c := newCopiers(t)
	c.cores = handoff.Cores{All: 1}
	c.converge = func(id addr.ID) time.Duration { return map[addr.ID]time.Duration{100: time.Hour, 101: time.Hour}[id] }
	c.move(100, mib, hostA, hostB)
	c.move(101, mib, hostA, hostB)
	c.run(time.Second)
	c.move(102, mib, hostC, hostB)
	c.run(11 * time.Second)
	if !c.runsOn(hostB, 102) {
		t.Error("the third task has not arrived")
	}
}

func TestASourceTellsTheLeaderWhichTasksHaveLatelyBeenBusiest(t *testing.T) {
	c := newCopiers(t)
	for id := addr.ID(100); id < 104; id++ {
		c.order(hostA, wire.Order{Op: wire.OpStart, Task: addr.Mapping{ID: id, Locator: hostA, Version: addr.Revision(id), Epoch: 1}, Kind: []byte("sized")})
	}
	busiestAfter := func(packets map[addr.ID]int) (busiest []addr.ID) {
		for id, count := range packets {
			for range count {
				c.hosts[hostA].guests[id].port.Send(c.now, 999, []byte("x"))
			}
		}
		c.run(time.Second)
		c.outside = nil
		c.inject(store, hostA, &wire.Orders{Incarnation: 5, First: c.hosts[hostA].orders + 1, Version: version.Latest})
		c.run(time.Millisecond)
		for _, e := range c.outside {
			if room, is := e.m.(*wire.Room); is {
				busiest = room.Busiest
			}
		}
		return busiest
	}
	busiestAfter(nil)
	if got := busiestAfter(map[addr.ID]int{100: 5, 101: 200, 102: 900}); !slices.Equal(got, []addr.ID{102, 101}) {
		t.Errorf("the busiest are %d", got)
	}
	if got := busiestAfter(map[addr.ID]int{103: 300, 102: 200}); !slices.Equal(got, []addr.ID{103, 102}) {
		t.Errorf("a second later, the busiest are %d", got)
	}
}
