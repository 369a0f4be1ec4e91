package replica

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/replica/vfs"
)

func isRaft(m message, types ...pb.MessageType) bool {
	r, ok := m.(*raftMessage)
	return ok && (len(types) == 0 || slices.Contains(types, r.GetType()))
}

func (w *world) wantNoCommit() {
	w.t.Helper()
	if w.tryCommit(8 * time.Second) {
		w.fatalf("a command was committed without a majority")
	}
}

func (n *node) wantWaiting(words ...string) {
	n.w.t.Helper()
	for _, word := range words {
		if s := n.Status(); !strings.Contains(s.Waiting, word) {
			n.w.fatalf("%v does not mention %q", n.address, word)
		}
	}
}

// R0 votes for R1 and forgets it. If R0 and R2 could then elect and commit, R1
// would win on the forgotten vote, without that commit.
func TestTrapUnprovenVoteIsVoid(t *testing.T) {
	w, r2, followers := runningWorld(t, 3)
	r0, r1 := followers[0], followers[1]
	beforeVote := r0.data.Clone()
	var vote message
	crash(r2)
	w.drop = func(from, _ *node, m message) bool {
		if from == r0 && isRaft(m, pb.MsgVoteResp) {
			vote = m
		}
		return from == r0 && isRaft(m, pb.MsgPreVote, pb.MsgVoteResp)
	}
	w.await("R0's vote", func() bool { return vote != nil })
	w.drop, r1.cut, r1.resume = nil, true, w.now.Add(8*time.Second)
	powerOff(r0)
	r0.data = beforeVote
	start(r0, r2)
	w.wantNoCommit()

	r1.cut = false
	r1.receive(0, r0, encodeMessage(vote))
	w.commit()
	w.settle()
}

func TestTrapOldIDKeepsItsSeat(t *testing.T) {
	w, leader, followers := runningWorld(t, 5)
	returning := followers[:2]
	w.drop = func(_, to *node, m message) bool { return slices.Contains(returning, to) && isRaft(m) }
	powerOff(returning...)
	start(returning...)
	w.run(2 * time.Second)
	w.commit()
	for _, n := range returning {
		if _, asked := leader.learnerAt(n.address); !asked || n.State().Serving {
			w.fatalf("%v should be a learner that cannot catch up", n.address)
		}
	}
	crash(followers[2])
	w.wantNoCommit()

	w.drop = nil
	start(followers[2])
	w.commit()
	w.settle()
}

func TestTrapOldLogIsKept(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	holder, behind := followers[0], followers[1]
	behind.cut = true
	w.commit()
	powerOff(holder)
	start(holder)
	w.run(100 * time.Millisecond) // it has asked to join, and cannot yet
	powerOff(leader)
	leader.data, behind.cut = &vfs.Mem{}, false
	start(leader)
	w.commit()
	w.settle()
}

func TestTrapRefuseOnlyBeforeProposing(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	// The followers get the entry, and from then on the leader hears nothing.
	w.drop = func(from, _ *node, m message) bool {
		if from == leader && isRaft(m, pb.MsgApp) && len(m.(*raftMessage).GetEntries()) > 0 {
			w.after(0, func() { leader.cut = true })
		}
		return false
	}
	proposed := leader.propose()
	wantError(t, w.outcome(proposed), ErrUnknown)
	w.drop, leader.cut = nil, false
	w.commit()
	w.settle()

	leader = w.leader()
	leader.cut = true
	asked, refused := w.now, leader.propose()
	wantError(t, w.outcome(refused), ErrNoMajority)
	if took := w.now.Sub(asked); took > 2*quorumBeats*beat+beat {
		t.Errorf("the refusal took %v", took)
	}
	leader.cut = false
	w.commit()
	w.settle()
	if !slices.Contains(w.history, proposed.value) || leader.saved[refused.value] {
		t.Errorf("history %v should have %d, and no disk %d", w.history, proposed.value, refused.value)
	}
}

func TestField14Amnesia(t *testing.T) {
	for _, disk := range []string{"empty", "old", "old after a reboot", "created anew", "damaged"} {
		t.Run(disk, func(t *testing.T) {
			w, r1, followers := runningWorld(t, 3)
			r2, r3 := followers[0], followers[1]
			old := r2.data.Clone()
			r3.cut = true
			w.commit()
			crash(r1, r2)
			switch disk {
			case "empty":
				r2.data = &vfs.Mem{}
			case "old after a reboot":
				powerOff(r2)
				fallthrough
			case "old":
				r2.data = old
			case "created anew":
				r2.data = &vfs.Mem{}
				must(t, Init(InitConfig{Members: w.peers, Data: r2.data}))
			case "damaged":
				r2.damage("log", false)
			}
			w.drop = func(from, _ *node, m message) bool {
				if from == r2 && r1.process == nil && isRaft(m) {
					w.fatalf("R2 took part in Raft")
				}
				return false
			}
			r3.cut = false
			start(r2)
			w.wantNoCommit()
			r2.wantWaiting(r1.address.String())
			r3.wantWaiting(r1.address.String())
			if r2.State().Serving {
				t.Fatal("R2 serves")
			}
			start(r1)
			w.commit()
			w.settle()
		})
	}
}

func TestField16Divergence(t *testing.T) {
	w, _, _ := runningWorld(t, 3)
	for round := range 12 {
		for range 5 {
			w.leader().propose()
		}
		w.run(w.upTo(5 * time.Millisecond))
		victims := w.nodes[:1+round%3]
		powerOff(victims...)
		start(victims...)
		w.commit()
		w.settle()
		for _, n := range w.nodes {
			if n.Status().Digest != w.nodes[0].Status().Digest {
				w.fatalf("digests differ after a power loss")
			}
		}
	}

	// A stopped replica's log now replays to something else, with good checksums.
	w.commit()
	w.settle()
	odd := w.nodes[0]
	crash(odd)
	start(odd)
	odd.machine.skew = w.history[len(w.history)-1]
	w.await("the altered replica to stop", func() bool {
		if odd.State().Serving {
			w.fatalf("the altered replica serves")
		}
		return odd.Err() != nil
	})
	wantError(t, odd.Err(), ErrDiverged)
	w.commit()
	w.run(time.Second)
	for _, p := range w.leader().Status().Peers {
		if p.Diverged != (p.Address == odd.address) {
			w.fatalf("the leader says of %v that diverged is %t", p.Address, p.Diverged)
		}
	}
	crash(odd)
	odd.data = &vfs.Mem{}
	start(odd)
	w.settle()
}

func TestDivergedLeaderStops(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	leader.machine.skew = w.next + 1
	leader.propose()
	if !w.until(3*reportEvery, func() bool { return leader.Err() != nil && !leader.State().Serving }) {
		w.fatalf("the leader carries on")
	}
	wantError(t, leader.Err(), ErrDiverged)
	w.commit()
}

func TestDivergedReplicaFoundsNoEra(t *testing.T) {
	w, _, _ := runningWorld(t, 3)
	w.commit()
	w.commit()
	w.settle()
	powerOff(w.nodes...)
	start(w.nodes...)
	odd := w.nodes[0] // which wins ties
	odd.machine.skew = w.history[1]
	w.wantNoCommit()
	wantError(t, odd.Err(), ErrDiverged)
	crash(odd)
	odd.data = &vfs.Mem{}
	start(odd)
	w.commit()
	w.settle()
}

func TestBareMajorityCarriesOnAfterCrashes(t *testing.T) {
	w, _, _ := runningWorld(t, 5)
	crash(w.nodes...)
	start(w.nodes[2:]...)
	if !w.tryCommit(500 * time.Millisecond) {
		w.fatalf("three proven replicas do not commit")
	}
}

func TestPowerLossWaitsForAll(t *testing.T) {
	w, _, _ := runningWorld(t, 5)
	powerOff(w.nodes...)
	start(w.nodes[1:]...)
	w.wantNoCommit()
	w.nodes[1].wantWaiting(w.nodes[0].address.String(), "vouch")
	start(w.nodes[0])
	if !w.tryCommit(time.Second) {
		w.fatalf("the store does not come back")
	}
	w.settle()
}

func TestVouchForAbsentReplica(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	if leader.Vouch(w.now) == nil {
		t.Fatal("vouched for a store with a leader")
	}
	// The absent leader has a commit that the others lose.
	old := followers[0].data.Clone()
	followers[1].cut = true
	w.commit()
	lost := w.history[len(w.history)-1]
	leader.cut, followers[1].cut = true, false
	powerOff(followers...)
	followers[0].data = old
	start(followers[0])
	w.run(time.Second)
	if followers[0].Vouch(w.now) == nil {
		t.Fatal("vouched for a minority")
	}
	start(followers[1])
	w.wantNoCommit()
	w.vouching = true
	must(t, followers[1].Vouch(w.now))
	w.commit()

	leader.cut = false
	w.settle()
	if slices.Contains(leader.machine.values, lost) || !slices.Equal(leader.machine.values, followers[0].machine.values) {
		t.Fatalf("the replica that was absent has %v, and the others %v", leader.machine.values, followers[0].machine.values)
	}
}

func TestTooManyBadDisksWaitForVouch(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	old := followers[0].data.Clone()
	w.commit()
	w.settle()
	crash(followers...)
	followers[0].data, followers[1].data = old, &vfs.Mem{}
	start(followers...)
	// What the mark showed is remembered after the mark is gone.
	powerOff(followers...)
	start(followers...)
	w.wantNoCommit()
	leader.wantWaiting(followers[0].address.String(), followers[1].address.String(), "vouch")
	must(t, followers[1].Vouch(w.now))
	w.commit()
	w.settle()
}

func TestRouterExposesOldDisks(t *testing.T) {
	for _, remedy := range []string{"vouch", "better disk"} {
		t.Run(remedy, func(t *testing.T) {
			w, _, _ := runningWorld(t, 3)
			var old []*vfs.Mem
			for _, n := range w.nodes {
				old = append(old, n.data.Clone())
			}
			w.commit()
			w.settle()
			powerOff(w.nodes...)
			last := w.nodes[2]
			good := last.data
			for i, n := range w.nodes {
				n.data = old[i]
			}
			start(w.nodes...)
			w.run(2 * beat)
			w.nodes[1].Witness(uint64(len(w.history)))
			w.wantNoCommit()
			for _, n := range w.nodes {
				n.wantWaiting("a router has seen revision 2")
			}
			if w.vouching = remedy == "vouch"; w.vouching {
				must(t, last.Vouch(w.now))
			} else {
				powerOff(last)
				last.data = good
				start(last)
			}
			w.commit()
			w.settle()
		})
	}
}

func TestOnlyInitCreatesACluster(t *testing.T) {
	w := newWorld(t, 1, 3)
	wantError(t, Init(InitConfig{Members: w.peers, Data: w.nodes[0].data}), ErrExists)
	for _, n := range w.nodes {
		n.data = &vfs.Mem{}
	}
	start(w.nodes...)
	w.wantNoCommit()
	w.nodes[0].wantWaiting("init")
	if w.nodes[0].Vouch(w.now) == nil {
		t.Fatal("vouched for no data")
	}
	crash(w.nodes...)
	for _, n := range w.nodes[1:] {
		must(t, Init(InitConfig{Members: w.peers, Data: n.data}))
	}
	start(w.nodes...)
	w.commit()
	w.settle()
}

func TestRestoreOutranksOldDisks(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	backup, kept, term := leader.machine.Snapshot(), len(w.history), leader.State().Term
	w.commit()
	w.settle()
	powerOff(w.nodes...)
	restore := func(n *node) {
		n.data = &vfs.Mem{}
		must(t, Init(InitConfig{Members: w.peers, Data: n.data, Snapshot: backup, Restored: w.now, Term: term + 10}))
	}
	restore(w.nodes[2])
	start(w.nodes...)
	w.wantNoCommit() // one restored disk does not roll back two others

	powerOff(w.nodes...)
	restore(w.nodes[1])
	w.history, w.acked = w.history[:kept], kept
	start(w.nodes...)
	w.commit()
	w.settle()
	if len(w.history) != kept+1 || w.leader().State().Term <= term+10 {
		w.fatalf("history %v after a restore of %d commands", w.history, kept)
	}
}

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
