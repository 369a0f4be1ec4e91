package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/wal"
)

func TestBareMajorityCarriesOnAfterCrashes(t *testing.T) {
	w, _, _ := runningWorld(t, 5)
	crash(w.nodes...)
	start(w.nodes[2:]...)
	if !w.tryCommit(500 * time.Millisecond) {
		w.fatalf("three proven replicas do not commit")
	}
}

func TestLongerLogOfAnEarlierTermIsNotTheBest(t *testing.T) {
	w, deposed, _ := runningWorld(t, 3)
	w.drop = func(from, _ *node, m message) bool { return from == deposed && isRaft(m, pb.MsgApp) }
	for range 10 {
		deposed.propose()
	}
	w.run(beat)
	deposed.cut = true
	w.commit()
	powerOff(w.nodes...)
	w.drop, deposed.cut = nil, false
	start(w.nodes...)
	w.commit()
	w.settle()
}

// By the time a snapshot has arrived, the follower may have acknowledged entries past it.
func TestLateSnapshotReplacesNothing(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	follower := followers[0]
	followers[1].cut = true
	// It acknowledges two commands, and hears of neither's commit.
	first, second := leader.propose(), leader.propose()
	w.drop = func(_, to *node, m message) bool {
		return to == follower && isRaft(m) && m.(*raftMessage).GetCommit() > follower.applied
	}
	must(t, errors.Join(w.outcome(first), w.outcome(second)))
	last, term := follower.log.last()
	if late := (wal.Snapshot{Era: follower.base.Era, Index: last - 1, Term: term}); late.Index <= follower.applied || follower.wants(late) {
		w.fatalf("the follower would give up entry %d", last)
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

func TestPartitionSuggestsNoVouch(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	leader.cut, followers[0].cut = true, true
	w.wantNoCommit()
	followers[1].wantWaiting("no majority is in reach", leader.address.String(), followers[0].address.String())
	for _, n := range w.nodes {
		if waiting := n.Status().Waiting; strings.Contains(waiting, "vouch") {
			t.Errorf("%v says: %s", n.address, waiting)
		}
	}
	leader.cut, followers[0].cut = false, false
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

func TestARestoreTakesAMajority(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	backup, kept, term := leader.machine.Snapshot(), len(w.history), leader.State().Term
	restore := func(nodes ...*node) {
		powerOff(w.nodes...)
		for _, n := range nodes {
			n.data = &vfs.Mem{}
			must(t, Init(InitConfig{Members: w.peers, Data: n.data, Snapshot: backup, Restored: w.now, Term: term + 10}))
		}
		start(w.nodes...)
	}
	w.commit()
	w.settle()
	restore(w.nodes[2])
	w.commit()
	if w.settle(); len(w.history) != kept+2 || len(w.nodes[2].setAside()) != 2 {
		w.fatalf("history %v after one restored disk, which keeps %v", w.history, w.nodes[2].setAside())
	}

	w.history, w.acked = w.history[:kept], kept
	restore(w.nodes[1:]...)
	w.commit()
	w.settle()
	if len(w.history) != kept+1 || w.leader().State().Term <= term+10 || len(w.nodes[0].setAside()) != 2 {
		w.fatalf("history %v after a restore of %d commands", w.history, kept)
	}
}

// A checker that reads the disks must find a majority for a command that only the
// founder had, and that the era committed.
func TestAdoptedCommandsAreOnRecord(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	w.drop = func(_, _ *node, m message) bool { return isRaft(m, pb.MsgApp) }
	c := leader.propose()
	w.run(beat)
	powerOff(w.nodes...)
	w.drop = nil
	start(w.nodes...)
	w.settle()
	for _, n := range followers {
		log, err := ReadLog(n.data)
		must(t, err)
		if !slices.Contains(w.history, c.value) || !n.saved[c.value] || !slices.ContainsFunc(log.Entries, func(e Entry) bool { return valueOf(e.Command) == c.value }) {
			w.fatalf("%v has no record of %d", n.address, c.value)
		}
	}
}

func TestLateReportsOfEarlierProcessesStopNobody(t *testing.T) {
	w, _, _ := runningWorld(t, 3)
	old := map[*node][]byte{}
	w.drop = func(from, _ *node, m message) bool {
		if r, ok := m.(*report); ok && old[from] == nil {
			old[from] = encodeMessage(r)
		}
		return false
	}
	for range 2 {
		powerOff(w.nodes...)
		start(w.nodes...)
		w.commit()
		w.settle()
	}

	slowElection := func(_, _ *node, m message) bool { return isRaft(m) }
	w.drop = slowElection
	crash(w.leader())
	// By the old reports all three are present, and two have lost their ids. The second time they are known to be old.
	for _, silence := range []time.Duration{reportEvery + beat, freshFor} {
		w.run(time.Second)
		w.drop = func(_, _ *node, _ message) bool { return true }
		w.run(w.delay)
		for _, from := range w.nodes {
			for _, to := range w.except(from) {
				to.receive(0, from, old[from])
			}
		}
		w.run(silence)
		w.drop = slowElection
	}
	w.drop = nil
	w.commit()
}

func TestAVouchOutlastsSlowDisks(t *testing.T) {
	w, _, followers := runningWorld(t, 3)
	powerOff(w.nodes...)
	for _, n := range w.nodes {
		n.syncTime = 8 * time.Second
	}
	start(followers...)
	w.run(15 * time.Second)
	must(t, followers[0].Vouch(w.now))
	if !w.tryCommit(3 * time.Minute) {
		w.fatalf("the vouch has come to nothing")
	}
}
