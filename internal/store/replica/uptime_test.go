package replica

import (
	"slices"
	"testing"
	"time"
)

// A crystal is the uptime of a node's machine.
type crystal struct {
	lost time.Duration
	ppm  int64 // by which it is fast
}

func timedWorld(t *testing.T) (w *world, leader *node, followers []*node) {
	w = newWorld(t, 1, 3)
	for i, n := range w.nodes {
		n.crystal = &crystal{lost: -time.Duration(i+1) * time.Hour, ppm: 200 * int64(i-1)}
	}
	start(w.nodes...)
	w.commit()
	w.settle()
	return w, w.leader(), w.except(w.leader())
}

func (n *node) uptime() time.Duration {
	passed := n.w.now.Sub(dawn)
	return passed + time.Duration(passed.Milliseconds()*n.crystal.ppm) - n.crystal.lost
}

func TestAReplicaThatLagsShowsAnotherThatItWasReverted(t *testing.T) {
	for _, lag := range []string{"crashed", "cut off"} {
		t.Run(lag, func(t *testing.T) {
			w, leader, followers := timedWorld(t)
			reverted, lagging := followers[0], followers[1]
			if lagging.cut = true; lag == "crashed" {
				crash(lagging)
			}
			revert, then := reverted.remember(), w.now
			w.commit()
			w.run(2 * time.Second)
			leader.cut = true
			reverted.crystal.lost += w.now.Sub(then)
			revert()
			if lagging.cut = false; lag == "crashed" {
				start(lagging)
			}
			if w.tryCommit(30 * time.Second) {
				w.fatalf("the store commits on a log that lacks a confirmed commit")
			}
			leader.cut = false
			w.commit()
			w.wantMembers(w.nodes...)
		})
	}
}

func TestDriftAndOutagesCostNoReplicaItsID(t *testing.T) {
	for dead := range 3 {
		w, _, _ := timedWorld(t)
		crash(w.nodes...)
		w.setClock(30 * 24 * time.Hour)
		start(w.except(w.nodes[dead])...)
		w.commit()
	}
}

func TestMachinesThatWerePausedNeedNoVouch(t *testing.T) {
	w, _, followers := timedWorld(t)
	for i, n := range followers {
		n.crystal.lost += time.Duration(i+1) * 1500 * time.Millisecond
	}
	w.run(time.Second)
	w.commit()
	w.wantMembers(w.nodes...)
}

func FuzzParseUptimes(f *testing.F) {
	f.Add(appendUptimes(nil, []uptime{{1, 2}, {3, time.Hour}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if all, err := parseUptimes(b); err == nil {
			if again, err := parseUptimes(appendUptimes(nil, all)); err != nil || !slices.Equal(again, all) {
				t.Fatalf("%x does not survive a round trip: %v", b, err)
			}
		}
	})
}

func TestARestartedReplicaKnowsItsDowntime(t *testing.T) {
	w, leader, _ := timedWorld(t)
	crash(leader)
	w.run(time.Minute)
	start(leader)
	if down := leader.Downtime(); down < time.Minute-uptimesSavedEvery-time.Second || down > time.Minute+time.Second {
		t.Errorf("it was down for a minute, and not %v", down)
	}
}

func TestDowntimeBeginsWithTheLastLeader(t *testing.T) {
	w, leader, followers := timedWorld(t)
	w.run(time.Minute)
	crash(leader)
	crash(followers[1])
	for range 2 {
		w.run(time.Minute)
		crash(followers[0])
		start(followers[0])
	}
	if down := followers[0].Downtime(); down < 2*time.Minute-3*uptimesSavedEvery || down > 2*time.Minute {
		t.Errorf("it had no leader for 2 minutes, and not %v", down)
	}
}
