package sim

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"perch.example/perch/addr"
)

var operation = flag.Uint64("operation", 0, "the one seed that TestOperations plays, with a trace")

func TestOperations(t *testing.T) {
	if *operation != 0 {
		if r := RunOperations(*operation, os.Stdout); r.Violation != nil {
			t.Fatal(r.Violation)
		}
		return
	}
	var mu sync.Mutex
	var total Stats
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(*seeds / 5) {
			t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
				t.Parallel()
				r := RunOperations(seed+1, nil)
				if r.Violation != nil {
					t.Fatalf("%v\nto replay it:\n\t%s", r.Violation, r.Replay())
				}
				mu.Lock()
				defer mu.Unlock()
				total.Add(r.Stats)
			})
		}
	})
	if total.MemberChanges == 0 || total.Timelines == 0 || total.BadDisks == 0 {
		t.Errorf("the seeds test less than they should: %+v", total)
	}
}

func TestARestoreDrillLeavesTheFleetAloneThroughAnOutage(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		var backup bytes.Buffer
		must(s.leader().core.Machine.Snapshot()(&backup))
		drill := &storeNode{node: s.addNode("drill", 5, 0)}
		drill.peers = []addr.Locator{drill.locator}
		drill.restoreDisk(backup.Bytes(), drill.peers)
		drill.start()
		s.run(3 * time.Second)
		s.moves(x, s.b)

		mend := s.part(nodesOf(s.stores...), s.others(nodesOf(s.stores...)...))
		s.run(10 * time.Second)
		mend()
		s.moves(x, s.a)
		s.expect(drill.core.Progress().Rival != 0, "the drill has not halted")
	})
}

// The operator of the drill follows every step, and only does not say that the live store is gone.
func TestARestoreDrillThatBeginsInAnOutageLeavesTheFleetAlone(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		var backup bytes.Buffer
		must(s.leader().core.Machine.Snapshot()(&backup))
		mend := s.part(nodesOf(s.stores...), s.others(nodesOf(s.stores...)...))
		s.run(5 * time.Second)
		drill := &storeNode{node: s.addNode("drill", 5, 0)}
		drill.peers = []addr.Locator{drill.locator}
		drill.restoreDisk(backup.Bytes(), drill.peers)
		drill.start()
		for range 5 {
			s.run(2 * time.Second)
			drill.do(func(now time.Time) { _ = drill.core.Reconcile(now, nil, false) }) // it is asked again
		}
		s.run(time.Second)
		s.expect(drill.core.Progress().Rival != 0, "the drill has not halted")
		mend()
		s.moves(x, s.b)
	})
}

// Nothing on its machine says that the store has grown, and no revision has been committed since.
func TestALoneOldDiskWaitsForARoutersWord(t *testing.T) {
	w := newWorld(1, nil)
	w.play(func() {
		w.founders, w.fewest = 1, 1
		w.build(small)
		first := w.stores[0]
		first.peers = []addr.Locator{first.locator}
		w.boot()
		s := stage{world: w}
		first.crash(true, goodDisk)
		first.start()
		w.demand(recoverWithin, "a true store of one to serve again", first.leads)
		w.run(time.Second)
		alone := first.data.Clone()
		w.addMembers(w.stores)
		w.fewest = 3
		w.run(time.Second)
		for _, unheard := range [][]*node{w.others(first.node), nodesOf(w.stores[1:]...)} {
			first.crash(true, emptyDisk)
			first.data = alone.Clone()
			mend := w.part(nodesOf(first), unheard)
			first.start()
			w.run(5 * time.Second)
			s.expect(!first.core.Replica.State().Serving, "the old disk serves")
			mend()
			w.addMembers(w.stores)
		}
		w.finish()
	})
	if w.failure != nil {
		t.Fatal(w.failure)
	}
}

// The founder cannot know that the two empty disks never had its era, so it rightly asks for another vouch.
func TestAPowerCutBeforeAVouchedEraHasSpreadNeedsASecondVouch(t *testing.T) {
	direct(t, small, func(s stage) {
		x, founder := s.start(s.a), s.leader()
		s.vouchForStraggler()
		s.demand(recoverWithin, "an era", founder.core.Machine.Rewound)
		mend := s.part(nodesOf(founder), s.others(founder.node))
		s.run(100 * ms)
		for _, replica := range s.stores {
			replica.crash(true, goodDisk)
			replica.start()
		}
		mend()
		s.untilWhole()
		s.untilRejoined()
		s.commits(s.reopen(false, forever))
		s.moves(x, s.b)
	})
}
