package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// quickWorld returns five replicas that commit well within hedgeAfter, and counts the leader's Raft messages.
func quickWorld(t *testing.T) (*world, *node, map[pb.MessageType]int) {
	w, leader, _ := runningWorld(t, 5)
	w.delay, w.diskTime = 100*time.Microsecond, 200*time.Microsecond
	w.run(time.Second)
	sent := make(map[pb.MessageType]int)
	w.drop = func(from, _ *node, m message) bool {
		if m, ok := m.(*raftMessage); ok && from == leader {
			sent[m.GetType()]++
		}
		return false
	}
	return w, leader, sent
}

func TestACommitWakesOnlyAMajorityAndTheRestFollowInABeat(t *testing.T) {
	const commits = 500
	w, leader, sent := quickWorld(t)
	began := w.now
	for range commits {
		must(t, w.outcome(leader.proposeAtOnce()))
	}
	beats := int(w.now.Sub(began)/beat) + 1
	if sent[pb.MsgApp] > 2*commits+4*beats || sent[pb.MsgHeartbeat] > 4*beats {
		t.Fatalf("%d commits in %d beats took %v", commits, beats, sent)
	}
	w.run(beat + time.Millisecond)
	for _, n := range w.nodes {
		if n.applied != leader.applied {
			w.fatalf("%v has applied %d of %d", n.address, n.applied, leader.applied)
		}
	}
}

func TestLosingTheQuickFollowersDelaysOneCommitByTheHedge(t *testing.T) {
	w, leader, _ := quickWorld(t)
	w.commit()
	for _, n := range w.nodes {
		n.cut = n.Core.saved.ID == leader.thrift.followers[0].id || n.Core.saved.ID == leader.thrift.followers[1].id
	}
	for _, limit := range []time.Duration{2*hedgeAfter + 2*time.Millisecond, time.Millisecond, time.Millisecond} {
		began := w.now
		if must(t, w.outcome(leader.propose())); w.now.Sub(began) > limit {
			t.Fatalf("a commit took %v, want at most %v", w.now.Sub(began), limit)
		}
	}
}

func TestAnUncheckedCommandKeepsItsPlaceAndIsNeverRefusedOnceProposed(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	first, second := leader.propose(), leader.proposeAtOnce()
	if must(t, w.outcome(second)); !first.ended || w.history[len(w.history)-1] != second.value {
		t.Fatal("the second command overtook the first")
	}
	leader.cut = true
	unchecked, checked := leader.proposeAtOnce(), leader.propose()
	wantError(t, w.outcome(unchecked), ErrUnknown)
	wantError(t, w.outcome(checked), ErrNoMajority)
}

func TestFollowersApplyHeavyCommandsWhileTheLeaderDoes(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.weight, w.delay, w.diskTime = busyRevisions, 100*time.Microsecond, 200*time.Microsecond
	start(w.nodes...)
	w.commit()
	w.settle()
	for i := range 100 {
		w.commit()
		w.run(time.Millisecond)
		for _, n := range w.nodes {
			if i >= 40 && n.applied != w.leader().applied { // by then two beats have passed
				w.fatalf("%v has applied %d of %d", n.address, n.applied, w.leader().applied)
			}
		}
	}
}
