package replica

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the simulation's first seed")
	seeds     = flag.Uint64("seeds", 44, "how many seeds the simulation runs")
	verbose   = flag.Bool("log", false, "print the simulated replicas' logs")
)

// chaos strikes a world at random, but never spoils more disks than a store can bear.
type chaos struct {
	*world
	members bool // change the membership too
	budget  int
	bad     map[*node]bool // has not caught up since its disk was spoiled
	copies  map[*node][]*vfs.Mem
	rivals  map[*node]*vfs.Mem // disks from before the store grew, or was restored
	blocked map[[2]*node]bool
	healed  bool
	// unwitnessed: routers remember no revision, which would hide a replica's mistake.
	unwitnessed bool
}

func TestSimulation(t *testing.T) {
	t.Parallel()
	const lanes = 16
	for lane := range uint64(lanes) {
		t.Run(fmt.Sprint("lane", lane), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + lane; seed < *firstSeed+*seeds && !t.Failed(); seed += lanes {
				simulate(t, seed)
			}
		})
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if a, b := simulate(t, seed), simulate(t, seed); a != b {
			t.Errorf("seed %d gave traces %x and %x", seed, a, b)
		}
	}
}

// Each store has a past that has left a rival disk behind, which may turn up at any time.
func TestSimulationWithRivalDisks(t *testing.T) {
	t.Parallel()
	for i, past := range []func(*testing.T, uint64) *chaos{grownChaos, restoredChaos, strayRestoreChaos, twinChaos} {
		for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
			t.Run(fmt.Sprint(i, "/", seed), func(t *testing.T) {
				t.Parallel()
				past(t, seed).storm()
			})
		}
	}
}

func newChaos(w *world) *chaos {
	return &chaos{world: w, budget: (len(w.nodes) - 1) / 2, bad: map[*node]bool{}, copies: map[*node][]*vfs.Mem{},
		rivals: map[*node]*vfs.Mem{}, blocked: map[[2]*node]bool{}}
}

func grownChaos(t *testing.T, seed uint64) *chaos {
	w, a, b, c, oldDisk := grownFromOne(t, seed)
	if seed%2 == 0 {
		w.peers = []addr.Locator{a.address, b.address, c.address}
	}
	w.aloneIsExcused = len(w.peers) == 1
	crash(w.nodes...)
	w.setClock(w.upTo(96*time.Hour) - 48*time.Hour)
	storm := newChaos(w)
	storm.rivals[a] = oldDisk
	return storm
}

func restoredChaos(t *testing.T, seed uint64) *chaos {
	w := newWorld(t, seed, 3+2*int(seed%2))
	start(w.nodes...)
	w.commit()
	backup, kept := w.leader().machine.Snapshot(), len(w.history)
	w.commit()
	w.settle()
	powerOff(w.nodes...)
	w.setClock(w.upTo(96*time.Hour) - 72*time.Hour)
	w.history, w.acked = w.history[:kept], kept
	storm := newChaos(w)
	for _, n := range w.nodes {
		storm.rivals[n], n.data = n.data, &vfs.Mem{}
		must(t, Init(InitConfig{Members: w.peers, Data: n.data, Snapshot: backup, Restored: w.now}))
	}
	return storm
}

// Any one replica may be given a backup in place of its disk.
func strayRestoreChaos(t *testing.T, seed uint64) *chaos {
	w := newWorld(t, seed, 3+2*int(seed%2))
	start(w.nodes...)
	w.commit()
	backup := w.leader().machine.Snapshot()
	w.commit()
	w.settle()
	crash(w.nodes...)
	storm := newChaos(w)
	for _, n := range w.nodes {
		storm.rivals[n] = &vfs.Mem{}
		must(t, Init(InitConfig{Members: w.peers, Data: storm.rivals[n], Snapshot: backup, Restored: w.now.Add(w.upTo(96*time.Hour) - 48*time.Hour)}))
	}
	return storm
}

// Another store had the same addresses, and its disks do not name it.
func twinChaos(t *testing.T, seed uint64) *chaos {
	w := newWorld(t, seed, 3+2*int(seed%2))
	start(w.nodes...)
	w.commit()
	w.settle()
	crash(w.nodes...)
	storm := newChaos(w)
	for i, disk := range twinDisks(t, seed, len(w.nodes), "", w.upTo(96*time.Hour)-48*time.Hour) {
		storm.rivals[w.nodes[i]] = disk
	}
	return storm
}

func simulate(t *testing.T, seed uint64) (trace uint64) {
	passed := false
	defer func() {
		if !passed {
			fmt.Printf("replay: go test ./internal/store/replica -run 'TestSimulation$' -seed %d -seeds 1 -log\n", seed)
		}
	}()
	replicas := []int{3, 5, 3, 5, 4, 3, 5, 1, 2, 5, 3}[seed%11]
	c := newChaos(newWorld(t, seed, replicas))
	if c.members = replicas >= 3 && seed%4 == 0; c.members {
		c.budget = 1
		c.addNode()
		c.addNode()
	}
	c.storm()
	passed = true
	return c.trace
}

func (c *chaos) storm() {
	c.snapshotBytes = []int64{500, 5000, 0}[c.rng.IntN(3)]
	c.weight = []uint64{0, revisionsPerTick / 2}[c.rng.IntN(2)]
	c.batch = c.millis(0, 2, 20)
	c.delay = c.millis(1, 5, 40)
	c.diskTime = c.millis(1, 5, 50)
	c.loss = []float64{0, 0.01, 0.1}[c.rng.IntN(3)]
	c.drop = func(from, to *node, _ message) bool { return c.blocked[[2]*node{from, to}] }
	start(c.nodes...)
	c.load()
	gap := c.millis(200, 700, 2000)
	for range 25 {
		c.run(c.upTo(gap))
		c.strike()
	}
	c.heal()
}

// heal ends every fault, and waits for the store to be whole.
func (c *chaos) heal() {
	c.healed, c.loss, c.drop = true, 0, nil
	for _, n := range c.nodes {
		n.data.Fail(0, nil)
		c.revive(n)
	}
	c.run(4 * time.Second) // until the last pause, hung disk and late message are over
	for _, n := range c.nodes {
		c.revive(n) // it may have learned of a failed write only now
	}
	if !c.tryCommit(stuckAfter + 3*time.Second) {
		c.fatalf("nothing commits after the heal")
	}
	c.settle()
	c.await("every call to end", func() bool { return c.open == 0 })
}

func (c *chaos) millis(choices ...int) time.Duration {
	return time.Duration(choices[c.rng.IntN(len(choices))]) * time.Millisecond
}

func (c *chaos) pick() *node {
	if leader := c.leader(); leader != nil && c.rng.IntN(3) == 0 {
		return leader
	}
	return c.nodes[c.rng.IntN(len(c.nodes))]
}

func (c *chaos) load() {
	for _, n := range c.nodes {
		if n.process == nil || n.excused() {
			continue
		}
		if n.State().Serving && !n.disk.busy && !n.disk.dirty {
			delete(c.bad, n)
		}
		if n.State().Leading || c.rng.IntN(20) == 0 {
			for range c.rng.IntN(3) {
				n.propose()
			}
			if c.next%3 == 0 {
				n.proposeAtOnce()
			}
			n.read()
		}
		if c.rng.IntN(20) == 0 && !c.unwitnessed {
			n.Witness(uint64(len(c.history)))
		}
	}
	if !c.healed {
		c.after(c.upTo(60*time.Millisecond), c.load)
	}
}

// revive starts a replica that is down, or has stopped for good.
func (c *chaos) revive(n *node) {
	if n.process == nil || n.Err() != nil {
		if n.crash(); !n.brimful || n.start() != nil {
			n.brimful = false
			start(n)
		}
	}
}

func (c *chaos) reviveSoon(nodes ...*node) {
	for _, n := range nodes {
		c.after(c.upTo(time.Second), func() { c.revive(n) })
	}
}

func (c *chaos) strike() {
	n := c.pick()
	c.copies[n] = append(c.copies[n], n.data.Clone())
	some := slices.DeleteFunc(slices.Clone(c.nodes), func(*node) bool { return c.rng.IntN(2) == 0 })
	switch kind := c.rng.IntN(15); {
	case kind == 0:
		crash(n)
		c.reviveSoon(n)
	case kind == 1:
		crash(some...)
		c.reviveSoon(some...)
	case kind == 2:
		powerOff(n)
		c.reviveSoon(n)
	case kind == 3:
		if c.rng.IntN(2) == 0 {
			some = c.nodes
		}
		powerOff(some...)
		c.reviveSoon(some...)
	case kind <= 6:
		c.spoil(n)
	case kind <= 8:
		c.partition(some, kind == 7)
	case kind == 9: // killed while it starts
		crash(n)
		n.data.Fail(c.rng.IntN(6), syscall.EIO)
		n.runtime.Fail(c.rng.IntN(8), syscall.EIO)
		_ = n.start()
		crash(n)
		c.reviveSoon(n)
	case n.process == nil:
	case kind == 10:
		n.resume = c.now.Add(c.upTo(2 * time.Second))
	case kind == 11:
		n.hungDisk = c.now.Add(c.upTo(3 * time.Second))
	case kind == 12:
		n.data.Fail(c.rng.IntN(10), syscall.ENOSPC)
		c.after(c.upTo(time.Second), func() {
			n.data.Fail(0, nil)
			c.reviveSoon(n)
		})
	case c.members && c.leader() != nil:
		c.changeMembers(c.leader())
	}
}

func (c *chaos) spoil(n *node) {
	if !c.bad[n] && len(c.bad) >= c.budget {
		return
	}
	c.bad[n] = true
	if crash(n); c.rng.IntN(2) == 0 {
		powerOff(n)
	}
	switch kind := c.rng.IntN(7); {
	case c.rivals[n] != nil && c.rng.IntN(3) > 0:
		n.data = c.rivals[n].Clone()
	case kind == 0:
		n.data = &vfs.Mem{}
	case kind == 1:
		n.data = &vfs.Mem{}
		must(c.t, Init(InitConfig{Members: c.peers, Data: n.data}))
	case kind == 2:
		n.damage("log", c.rng.IntN(2) == 0)
	case kind == 3:
		n.damage("snapshot", c.rng.IntN(2) == 0)
	default:
		n.data = c.copies[n][c.rng.IntN(len(c.copies[n]))].Clone()
	}
	c.reviveSoon(n)
}

func (c *chaos) partition(side []*node, oneWay bool) {
	var links [][2]*node
	for _, a := range side {
		for _, b := range c.except(side...) {
			if links = append(links, [2]*node{a, b}); !oneWay {
				links = append(links, [2]*node{b, a})
			}
		}
	}
	for _, link := range links {
		c.blocked[link] = true
	}
	c.after(c.upTo(2*time.Second), func() {
		for _, link := range links {
			delete(c.blocked, link)
		}
	})
}

func (c *chaos) changeMembers(leader *node) {
	joining, leaving := c.pick(), c.pick()
	for range 5 {
		if slices.Contains(leader.Members(), joining.address) {
			joining = c.pick()
		}
	}
	switch kind := c.rng.IntN(3); {
	case kind == 0:
		leaving = nil
	case kind == 1 && len(leader.Members()) > 3 && !leader.roster.Joint():
		joining = nil
	}
	leader.order(joining, leaving)
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
