package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
)

// grownFromOne returns a store that began on a alone and now has three voters, and a's disk from when it was alone.
// Every replica is still configured with a only.
func grownFromOne(t *testing.T, seed uint64) (w *world, a, b, c *node, oldDisk *vfs.Mem) {
	w = newWorld(t, seed, 1)
	a = w.nodes[0]
	start(a)
	w.commit()
	w.settle()
	oldDisk = a.data.Clone()
	b, c = w.newcomer(), w.newcomer()
	must(t, w.outcome(w.leader().order(b, nil)))
	must(t, w.outcome(w.leader().order(c, nil)))
	for range 20 {
		w.commit()
	}
	w.wantMembers(a, b, c)
	return w, a, b, c, oldDisk
}

// setClock moves every clock, and must be called while all replicas are down.
func (w *world) setClock(by time.Duration) { w.events, w.now = nil, w.now.Add(by) }

func (n *node) setAside() []string {
	names, _ := n.data.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "superseded.") })
}

func TestAnOldDiskThatWasOnceAloneYieldsToTheMajority(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		for _, skew := range []time.Duration{0, -48 * time.Hour} {
			t.Run(fmt.Sprint(powerCut, skew), func(t *testing.T) {
				w, a, b, c, oldDisk := grownFromOne(t, 1)
				powerOff(w.nodes...)
				start(w.nodes...) // so that the majority's era is later than the old disk's
				w.settle()
				if powerOff(a); powerCut {
					powerOff(b, c)
				}
				crash(b, c)
				w.setClock(skew)
				a.data, a.cut = oldDisk, true // its network comes up after the process
				start(a, b, c)
				w.await("the lone replica to lead", func() bool { return a.State().Leading })
				a.cut = false
				w.run(time.Second)
				w.commit()
				w.wantMembers(a, b, c)
				if len(a.setAside()) != 2 || len(b.setAside())+len(c.setAside()) > 0 {
					t.Errorf("set aside: %v, %v and %v", a.setAside(), b.setAside(), c.setAside())
				}
			})
		}
	}
}

func TestInitOfAWipedReplicaFoundsNoRival(t *testing.T) {
	for seed := range uint64(10) {
		w, a, b, c, _ := grownFromOne(t, seed)
		powerOff(a)
		w.run(2 * time.Second)
		a.data = &vfs.Mem{}
		must(t, Init(InitConfig{Members: w.peers, Data: a.data}))
		start(a)
		w.run(time.Second)
		if w.wantMembers(a, b, c); a.counters.Eras > 0 {
			t.Fatalf("seed %d: the wiped replica founded an era", seed)
		}
	}
}

func TestAnOldDiskWaitsForTheReplicasThatAreConfigured(t *testing.T) {
	w, a, b, c, oldDisk := grownFromOne(t, 1)
	w.peers = []addr.Locator{a.address, b.address, c.address}
	powerOff(a)
	a.data, a.cut = oldDisk, true
	start(a)
	if w.until(10*time.Second, func() bool { return a.State().Serving }) {
		w.fatalf("an old disk serves by itself")
	}
	a.wantWaiting(b.address.String(), "cluster.yaml")
	a.cut = false
	w.wantMembers(a, b, c)
}

func TestOneOldDiskUndoesNoRestoreWhateverTheClock(t *testing.T) {
	for _, behind := range []time.Duration{0, 48 * time.Hour} {
		for _, when := range []string{"at the restore", "while it runs", "at a power cut"} {
			t.Run(fmt.Sprint(behind, " ", when), func(t *testing.T) {
				w, leader, _ := runningWorld(t, 3)
				backup, kept := leader.machine.Snapshot(), len(w.history)
				w.commit()
				w.settle()
				powerOff(w.nodes...)
				odd, oldDisk := w.nodes[0], w.nodes[0].data.Clone()
				w.setClock(time.Minute - behind)
				w.history, w.acked = w.history[:kept], kept
				for _, n := range w.nodes {
					n.data = &vfs.Mem{}
					must(t, Init(InitConfig{Members: w.peers, Data: n.data, Snapshot: backup, Restored: w.now}))
					w.run(time.Second)
				}
				if when != "at the restore" {
					start(w.nodes...)
					w.commit()
					w.settle()
				}
				if powerOff(odd); when == "at a power cut" {
					powerOff(w.nodes...)
				}
				odd.data = oldDisk
				for _, n := range w.nodes {
					if n.process == nil {
						start(n)
					}
				}
				w.commit()
				w.settle()
				powerOff(w.nodes...)
				start(w.nodes...)
				w.commit()
				if w.settle(); len(odd.setAside()) != 2 {
					t.Errorf("the old disk's files are gone, but for %v", odd.setAside())
				}
			})
		}
	}
}

// This is more than the store promises to bear, and yet nothing is lost.
func TestOneGoodDiskOutranksTwoOldCopiesOfItsOwnHistory(t *testing.T) {
	w, _, _ := runningWorld(t, 3)
	old := []*vfs.Mem{w.nodes[0].data.Clone(), w.nodes[1].data.Clone()}
	for range 2 {
		powerOff(w.nodes...)
		start(w.nodes...)
		w.commit()
		w.settle()
	}
	powerOff(w.nodes...)
	w.nodes[0].data, w.nodes[1].data = old[0], old[1]
	start(w.nodes...)
	w.commit()
	w.settle()
}

func TestARemovedReplicaKeepsItsLogUntilItIsAddedAgain(t *testing.T) {
	w, leader, followers := runningWorld(t, 4)
	removed := followers[0]
	crash(removed)
	w.run(time.Second)
	must(t, w.outcome(leader.order(nil, removed)))
	powerOff(w.nodes...)
	start(w.nodes...)
	w.commit()
	w.run(time.Second)
	if removed.wantWaiting("not a member"); removed.counters.Fetches > 0 {
		w.fatalf("it followed an era that has no place for it")
	}
	must(t, w.outcome(w.leader().order(removed, nil)))
	w.wantMembers(w.nodes...)
}

// It applies its whole log to found an era, and then hears from a router that the log is old.
func TestAnOldDiskThatARouterHasStoppedRejoins(t *testing.T) {
	w, a, b, c, oldDisk := grownFromOne(t, 1)
	powerOff(a)
	a.data, a.cut = oldDisk, true
	start(a)
	a.Witness(uint64(len(w.history)))
	w.run(time.Second)
	a.wantWaiting("a router has seen")
	a.cut = false
	w.wantMembers(a, b, c)
}

// A damaged disk keeps its last promise, which must not make its replica a member of that history once it has rejoined.
func TestADamagedOldDiskLeavesNoLoyaltyBehind(t *testing.T) {
	c := restoredChaos(t, 0)
	c.setClock(-96 * time.Hour)
	for _, n := range c.nodes {
		n.data = &vfs.Mem{}
		must(t, Init(InitConfig{Members: c.peers, Data: n.data, Restored: c.now}))
	}
	c.history, c.acked = nil, 0
	start(c.nodes...)
	c.commit()
	c.settle()
	first, second := c.nodes[0], c.nodes[1]
	powerOff(first)
	first.data = c.rivals[first]
	first.damage("snapshot", false)
	start(first)
	c.commit()
	c.settle()

	powerOff(c.nodes...)
	second.data = c.rivals[second]
	start(c.nodes...)
	c.commit()
	c.settle()
}

// They look like the majority of a store that has grown, and its members like old disks.
func TestReplicasThatMissedTheirRemovalOverruleNobody(t *testing.T) {
	for _, size := range [][2]int{{3, 1}, {4, 1}, {5, 2}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w, leader, followers := runningWorld(t, size[0])
			kept, removed := append([]*node{leader}, followers[:size[1]-1]...), followers[size[1]-1:]
			crash(removed[0])
			for _, n := range removed {
				w.run(time.Second)
				must(t, w.outcome(leader.order(nil, n)))
				crash(n)
			}
			for range 3 {
				w.commit()
				powerOff(w.nodes...)
				start(w.nodes...)
				w.run(2 * time.Second)
				w.wantMembers(kept...)
			}
			for _, n := range w.nodes {
				if len(n.setAside()) > 0 {
					t.Errorf("%v has set its log aside", n.address)
				}
			}
		})
	}
}
