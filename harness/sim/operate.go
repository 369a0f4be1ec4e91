package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/state"
)

// operator is what has been done to the store itself.
type operator struct {
	founders int // how many of the replicas the store begins with; 0 means all
	fewest   int // the fewest members that it may have now; 0 means all
	losses   int // of history
	reopened int // how many timelines had begun when the store was last reopened
}

func (w *world) voters() int { return cmp.Or(w.fewest, len(w.stores)) }

// RunOperations is Run for a cluster whose store changes its members if the seed is even, and is restored from
// a backup if it is odd.
func RunOperations(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.play([]func(){w.exploreMembers, w.exploreRestore}[seed%2])
	w.stats.Simulated = w.now
	return Result{Seed: seed, Violation: w.failure, Fingerprint: w.fingerprint, Stats: w.stats, operations: true}
}

func (w *world) bootBusy(replicas int) {
	w.build(shape{
		replicas: replicas, routers: 1 + w.rand.IntN(3), hosts: 3 + w.rand.IntN(4), cacheEntries: pick(w, 0, 2),
		snapshotBytes: pick[int64](w, 0, 256, 1024), diskTime: pick(w, ms/10, 2*ms, 20*ms),
	})
	w.habitOf, w.shortestFault = w.randomHabits(), pick(w, 4*ms, time.Second)
	w.boot()
	w.await(w.ask(w.scheduler, &state.Create{Groups: []state.Group{{Kind: kindName, Count: 2 + w.rand.Uint32N(5)}}}, forever))
	w.setWeather(w.fairWeather())
}

// exploreMembers grows a store from one replica to three, and then changes its members during a storm. The first
// disk keeps coming back as it was when it was alone. Replicas that have been removed go on running.
func (w *world) exploreMembers() {
	w.founders, w.fewest = 1, 1
	w.bootBusy(5)
	first := w.stores[0]
	alone := first.data.Clone()
	w.addMembers(w.stores[:3])
	w.fewest, w.badDisks = 3, true
	w.every(500*ms, func() { pick(w, w.stores...).backUp() })
	w.keepDoing(pick(w, 300*ms, time.Second), []func(*world){(*world).randomChangeOfMembers, (*world).randomChangeOfMembers, func(w *world) {
		first.returnWith(alone)
	}})
	w.storm(w.spread(2*time.Second, 6*time.Second))
	w.endFaults()
	w.addMembers(w.stores)
	w.run(time.Second) // a removal may have been under way
	w.addMembers(w.stores)
	w.heal()
}

// returnWith reboots a replica on another disk, if the store should bear that. Its network may come up late.
func (s *storeNode) returnWith(disk *vfs.Mem) {
	if w := s.w; s.up && w.maySpoil(s) {
		s.crash(true, emptyDisk)
		if s.data = disk.Clone(); w.chance(0.7) {
			w.isolate(s.node)
		}
		s.start()
	}
}

func (w *world) endFaults() {
	w.healed = true
	for _, undo := range w.undo {
		undo()
	}
	w.setWeather(weather{delay: w.weather.delay})
}

func (w *world) changeMembers(leader *storeNode, joining, leaving addr.Locator) {
	w.note(leader.node, "CHANGES MEMBERS: %v joins, %v leaves", joining, leaving)
	leader.do(func(now time.Time) {
		leader.core.Replica.ChangeMembers(now, joining, leaving, func(_ time.Time, err error) {
			if err == nil {
				w.stats.MemberChanges++
			}
		})
	})
}

func (w *world) addMembers(stores []*storeNode) {
	var asked time.Duration
	w.demand(recoverWithin, "replicas to be added", func() bool {
		leader := w.leader()
		if leader == nil {
			return false
		}
		members := leader.core.Replica.Members()
		missing := slices.DeleteFunc(slices.Clone(stores), func(s *storeNode) bool { return slices.Contains(members, s.locator) })
		if len(missing) > 0 && w.now >= asked+500*ms {
			asked = w.now
			w.changeMembers(leader, pick(w, missing...).locator, 0)
		}
		return !slices.ContainsFunc(stores, func(s *storeNode) bool {
			return !slices.Contains(members, s.locator) || !s.up || !s.core.Replica.State().Serving
		})
	})
}

// randomChangeOfMembers leaves at least three.
func (w *world) randomChangeOfMembers() {
	leader := w.leader()
	if leader == nil {
		return
	}
	members := leader.core.Replica.Members()
	joining, leaving := pick(w, w.stores...).locator, pick(w, members...)
	switch {
	case !slices.Contains(members, joining):
		w.changeMembers(leader, joining, pick(w, 0, leaving))
	case len(members) == len(w.stores):
		w.changeMembers(leader, 0, leaving)
	}
}
