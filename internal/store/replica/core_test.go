package replica

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestFailingDiskAcknowledgesNothing(t *testing.T) {
	for failAfter := range 2 { // the write, or the sync
		w, leader, followers := runningWorld(t, 3)
		followers[1].cut = true
		followers[0].data.Fail(failAfter, syscall.ENOSPC)
		wantError(t, w.outcome(leader.propose()), ErrUnknown)
		wantError(t, followers[0].Err(), syscall.ENOSPC)
		crash(followers[0])
		start(followers[0])
		w.commit() // it is still proven, so two of three suffice
	}
}

func TestLeaderWithHungDiskHandsOver(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	leader.hungDisk = w.now.Add(time.Hour)
	if !w.tryCommit(diskPatience + time.Second) {
		w.fatalf("the store waits for one disk")
	}
	if w.run(diskTimeout); leader.Err() == nil {
		w.fatalf("a replica queues writes for ever")
	}
}

func TestSlowDisksStillElect(t *testing.T) {
	w, leader, _ := runningWorld(t, 5)
	w.diskTime = 600 * time.Millisecond
	crash(leader)
	w.commit()
}

// The limit is in simulated time, so it tests the timers and not the machine.
func TestFailoverWithinHalfASecond(t *testing.T) {
	var took []time.Duration
	for seed := range uint64(50) {
		w := newWorld(t, seed, 5)
		start(w.nodes...)
		w.commit()
		w.run(time.Second + w.upTo(beat))
		powerOff(w.leader())
		died := w.now
		w.commit()
		took = append(took, w.now.Sub(died))
	}
	slices.Sort(took)
	t.Logf("median %v, longest %v", took[len(took)/2], took[len(took)-1])
	if took[len(took)-1] > 500*time.Millisecond {
		t.Fail()
	}
}

func TestAVoterWhoseOwnCampaignIsDueDoesNotDeposeTheWinner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		w := newWorld(t, seed, 5)
		start(w.nodes...)
		w.commit()
		w.run(time.Second + w.upTo(beat))
		w.batch = 2 * time.Millisecond
		powerOff(w.leader())
		died := w.now
		if w.commit(); w.now.Sub(died) > 2*electionTimeout {
			t.Errorf("seed %d: commits paused for %v", seed, w.now.Sub(died))
		}
	}
}

func TestNoFalseElection(t *testing.T) {
	w, leader, followers := runningWorld(t, 5)
	term := leader.State().Term
	for _, disturb := range []func(){
		func() { leader.resume = w.now.Add(leaderLease - 2*beat) },
		func() { followers[0].resume, followers[1].resume = w.now.Add(time.Second), w.now.Add(time.Second) },
		func() { followers[0].cut, followers[1].cut = true, true },
		func() { // the whole machine stalls
			for _, n := range w.nodes {
				n.resume = w.now.Add(time.Second + w.upTo(2*beat))
			}
		},
		func() { w.drop = func(from, to *node, _ message) bool { return from == leader && to == followers[0] } },
	} {
		disturb()
		w.run(2 * time.Second)
		w.drop, followers[0].cut, followers[1].cut = nil, false, false
		w.run(time.Second)
		if w.leader() != leader || leader.State().Term != term {
			w.fatalf("the leader was deposed")
		}
	}
}

func TestRequestLimits(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	wantError(t, w.outcome(followers[0].propose()), ErrNotLeader)
	wantError(t, w.outcome(followers[0].read()), ErrNotLeader)
	var errs []error
	large := make([]byte, MaxCommand+1)
	leader.cut = true
	for _, size := range []int{0, MaxCommand + 1, MaxCommand, MaxCommand, MaxCommand, MaxCommand, 1} {
		leader.Propose(w.now, large[:size], func(_ time.Time, _ any, err error) { errs = append(errs, err) })
	}
	w.await("all answers", func() bool { return len(errs) == 7 })
	for i, want := range []error{ErrRefused, ErrRefused, ErrBusy, ErrNoMajority} {
		wantError(t, errs[i], want)
	}
}

func TestCompactionBoundsTheLog(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.snapshotBytes = 4000
	start(w.nodes...)
	w.commit()
	w.settle()
	leader := w.leader()
	behind := w.except(leader)[0]
	behind.cut = true
	for range 400 {
		w.commit()
	}
	w.run(time.Second)
	log, err := ReadLog(leader.data)
	must(t, err)
	names, _ := leader.data.List()
	if len(log.Entries) > 100 || len(leader.log.entries) > 100 || len(names) != 2 {
		t.Fatalf("%d entries on the disk and %d in memory, in files %v", len(log.Entries), len(leader.log.entries), names)
	}
	// The snapshot that the follower needs has rotted meanwhile.
	leader.damage("snapshot", false)
	fetches := behind.Status().Fetches
	behind.cut = false
	w.settle()
	if behind.Status().Fetches != fetches+1 {
		w.fatalf("the follower caught up without a snapshot")
	}
}

// One short command can create 100,000 tasks. Heartbeats must get out between such commands.
func TestHeavyCommandsAreAppliedOnePerTick(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	leader.machine.weight = 100_000
	var last *call
	for range 20 {
		last = leader.propose()
	}
	applied := len(leader.machine.values)
	w.await("the commands", func() bool {
		if n := len(leader.machine.values) - applied; n > 1 {
			t.Fatalf("one Tick applied %d", n)
		}
		applied = len(leader.machine.values)
		return last.ended
	})
	must(t, last.err)
}
