package replica

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/internal/base/vfs"
)

func TestAMajorityOfAnySteadySpeedElects(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{time.Second, 3 * time.Second, 20 * time.Second} {
		for _, fault := range []string{"all slow", "one slow", "power cut"} {
			t.Run(fmt.Sprint(sync, " ", fault), func(t *testing.T) {
				w, leader, followers := runningWorld(t, 3)
				for _, n := range w.nodes {
					if fault != "one slow" || n == followers[0] {
						n.syncTime = sync
					}
				}
				if crash(leader); fault == "power cut" {
					powerOff(w.nodes...)
					start(w.nodes...)
				}
				if !w.tryCommit(20 * sync) {
					w.fatalf("nothing commits")
				}
				term := w.leader().State().Term
				for range 5 {
					if !w.tryCommit(3 * sync) {
						w.fatalf("nothing more commits")
					}
				}
				if w.leader().State().Term > term+1 {
					w.fatalf("the lead goes round")
				}
			})
		}
	}
}

func TestEveryLeaderWhoseOneWriteHangsHandsOver(t *testing.T) {
	w, _, _ := runningWorld(t, 3)
	for range 6 {
		leader := w.leader()
		leader.hungDisk = w.now.Add(2 * diskPatience)
		leader.propose()
		if w.run(diskPatience + 500*time.Millisecond); w.leader() == leader || w.leader() == nil {
			w.fatalf("%v has not handed over", leader.address)
		}
		w.run(3 * diskPatience)
	}
}

func TestASlowLeaderHandsOverAndOneSlowWriteDoesNot(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	for range 5 {
		leader.hungDisk = w.now.Add(time.Second)
		w.commit()
		w.commit()
	}
	if w.leader() != leader {
		w.fatalf("the lead has passed")
	}
	leader.syncTime = 300 * time.Millisecond
	for end := w.now.Add(diskPatience + time.Second); w.now.Before(end); {
		w.commit()
	}
	if !w.tryCommit(50 * time.Millisecond) {
		w.fatalf("the slow disk sets the pace")
	}
}

func TestALeaderThatTakesNoConnectionsHandsOver(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	followers[0].SetDialable(leader.address, false)
	if w.run(time.Second); w.leader() != leader {
		w.fatalf("one replica's word has moved the lead")
	}
	followers[1].SetDialable(leader.address, false)
	w.run(time.Second)
	next := w.leader()
	if leader.wantWaiting("new connections"); next == leader || next == nil {
		w.fatalf("it has not handed over")
	}

	for _, n := range w.nodes {
		for _, other := range w.except(n) {
			n.SetDialable(other.address, false)
		}
	}
	w.run(time.Second)
	term := w.leader().State().Term
	if w.run(5 * time.Second); w.leader().State().Term != term {
		w.fatalf("the lead goes round")
	}
}

// cramped is a disk with room for the log, and for no further snapshot. A brimful one has none for a new log either.
type cramped struct {
	vfs.FS
	full, brimful *bool
}

func (c cramped) Create(name string) (vfs.File, error) {
	if *c.brimful || *c.full && len(name) > len("log.new") {
		return nil, syscall.ENOSPC
	}
	return c.FS.Create(name)
}

func TestAFounderWithoutRoomKeepsNobodyWaiting(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	followers[0].cut = true
	w.commit()
	powerOff(w.nodes...)
	// It alone has the last commit.
	followers[0].cut, followers[1].data, leader.full = false, &vfs.Mem{}, true
	start(w.nodes...)
	w.commit()
	w.run(time.Second)
	leader.wantWaiting("no space")
	leader.full = false
	w.wantMembers(w.nodes...)
}

func TestALoneFounderWaitsForRoom(t *testing.T) {
	w, lone, _ := runningWorld(t, 1)
	powerOff(lone)
	lone.full = true
	start(lone)
	w.wantNoCommit()
	lone.wantWaiting("no space")
	lone.full = false
	w.wantMembers(lone)
}

func TestAReplicaWithNoRoomForItsLogKeepsNobodyWaitingAfterAPowerCut(t *testing.T) {
	for _, hasLastCommit := range []bool{true, false} {
		w, odd, followers := runningWorld(t, 3)
		followers[0].cut = true
		w.commit()
		powerOff(w.nodes...)
		if followers[0].cut = false; hasLastCommit {
			followers[1].data = &vfs.Mem{}
		} else {
			odd = followers[0]
		}
		odd.brimful = true
		start(w.nodes...)
		w.commit()
		crash(odd)
		odd.brimful = false
		start(odd)
		w.wantMembers(w.nodes...)
	}
}

func TestAReplicaWithNoRoomKeepsNobodyWaitingThoughItHasNotRebooted(t *testing.T) {
	for _, rebooted := range []int{1, 2} {
		w, odd, followers := runningWorld(t, 3)
		old := followers[0].data.Clone()
		followers[1].cut = true
		w.commit()
		crash(odd)
		powerOff(followers[:rebooted]...)
		followers[0].data, followers[1].cut, odd.brimful = old, false, true // it alone has the last commit
		start(odd)
		start(followers[:rebooted]...)
		w.commit()
		crash(odd)
		odd.brimful = false
		start(odd)
		w.wantMembers(w.nodes...)
	}
}

func TestReplicasWhoseDisksFillTogetherKeepTheirProofs(t *testing.T) {
	w, _, followers := runningWorld(t, 3)
	crash(w.nodes...)
	followers[0].brimful, followers[1].brimful = true, true
	start(w.nodes...)
	w.run(10 * time.Second)
	crash(w.nodes...)
	followers[0].brimful, followers[1].brimful = false, false
	start(followers...)
	w.commit()
}

// Any number of disks may be full after a power cut, and their replicas forget their promises whenever they are killed.
func TestSimulationWithFullDisks(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(newWorld(t, seed, 3+2*int(seed%2)))
			var cut func()
			cut = func() {
				for _, n := range c.nodes {
					n.brimful = false
				}
				if c.healed {
					return
				}
				powerOff(c.nodes...)
				for _, n := range c.nodes {
					n.brimful = c.rng.IntN(3) == 0
				}
				c.reviveSoon(c.nodes...)
				c.after(c.upTo(3500*time.Millisecond), cut)
			}
			c.after(time.Second, cut)
			c.storm()
		})
	}
}

func TestSimulationWithFullDisksAndSomeReboots(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(newWorld(t, seed, 3+2*int(seed%2)))
			var fill func()
			fill = func() {
				for _, n := range c.nodes {
					if n.brimful = false; c.healed {
						continue
					}
					if crash(n); c.rng.IntN(2) == 0 {
						powerOff(n)
					}
					n.brimful = c.rng.IntN(3) == 0
				}
				if !c.healed {
					c.reviveSoon(c.nodes...)
					c.after(c.upTo(3500*time.Millisecond), fill)
				}
			}
			c.after(time.Second, fill)
			c.storm()
		})
	}
}
