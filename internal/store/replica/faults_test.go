package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/base/vfs"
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
	crash(followers[2])
	w.wantNoCommit()
	for _, n := range returning {
		if _, asked := leader.learnerAt(n.address); !asked || n.State().Serving {
			w.fatalf("%v should be a learner that cannot catch up", n.address)
		}
	}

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

func TestReplicaServesOnlyWhenAMajorityAgrees(t *testing.T) {
	w, _, followers := runningWorld(t, 3)
	w.commit()
	w.commit()
	w.settle()
	odd, absent := followers[0], followers[1]
	crash(odd, absent)
	start(odd)
	odd.machine.skew = w.history[1]
	if w.until(5*time.Second, func() bool { return odd.State().Serving || odd.Err() != nil }) {
		w.fatalf("one against one settles nothing")
	}
	odd.wantWaiting("digest differs")
	start(absent)
	w.await("the altered replica to stop", func() bool { return odd.Err() != nil })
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

func TestAFrozenDiskIsReportedWithOrWithoutWork(t *testing.T) {
	for _, busy := range []bool{false, true} {
		w, leader, followers := runningWorld(t, 3)
		frozen := followers[0]
		frozen.hungDisk = w.now.Add(7 * time.Second)
		if busy {
			w.commit()
		}
		w.run(5 * time.Second)
		frozen.wantWaiting("the disk has not answered")
		if !slices.ContainsFunc(leader.Status().Peers, func(p PeerStatus) bool { return p.Address == frozen.address && p.Waiting != "" }) {
			w.fatalf("the leader does not name it")
		}
		if w.run(3 * time.Second); frozen.Status().Waiting != "" {
			w.fatalf("it still complains after the thaw")
		}
	}
}

func TestAReplicaWhoseFilesAreGoneAcknowledgesNothing(t *testing.T) {
	for name, spoil := range map[string]func(n *node) error{
		"log removed":      func(n *node) error { return n.data.Remove("log") },
		"snapshot removed": func(n *node) error { return n.data.Remove(n.base.ID.String()) },
		"log rotated": func(n *node) error {
			_, err := n.data.Create("log")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, followers := runningWorld(t, 3)
			for _, n := range followers {
				must(t, spoil(n))
			}
			w.wantNoCommit()
		})
	}
}

func TestAnIdleReplicaNoticesThatItsFilesAreGone(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	must(t, leader.data.Remove("log"))
	if w.run(2 * probeEvery); leader.Err() == nil {
		w.fatalf("it carries on")
	}
	w.commit()
}

func TestReplicasThatDisagreeWithNoMajorityEitherWayStopServing(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	odd, absent := followers[0], followers[1]
	crash(absent)
	odd.machine.skew = w.next + 1
	w.commit()
	if w.run(3 * reportEvery); leader.State().Serving || odd.State().Serving {
		w.fatalf("one against one, and they serve")
	}
	leader.wantWaiting("digest differs", odd.address.String())
	start(absent)
	w.commit()
	w.await("the altered replica to stop", func() bool { return odd.Err() != nil })
}

// remember returns what reverts a machine to the present, with its memory.
func (n *node) remember() (revert func()) {
	data, runtime := n.data.Clone(), n.runtime.Clone()
	return func() {
		crash(n)
		n.data, n.runtime = data, runtime
		start(n)
	}
}

func TestAMachineThatIsRevertedWithItsMemoryRejoins(t *testing.T) {
	for _, election := range []bool{false, true} {
		w, leader, followers := runningWorld(t, 3)
		reverts := map[*node]func(){followers[0]: followers[0].remember(), followers[1]: followers[1].remember()}
		if election {
			crash(leader)
			w.commit()
			start(leader)
		}
		w.commit()
		w.settle()
		n := w.except(leader, w.leader())[0]
		id := n.Core.saved.ID
		reverts[n]()
		if w.wantMembers(w.nodes...); n.Core.saved.ID == id {
			w.fatalf("it has kept an id whose acknowledgements it had lost")
		}
	}
}

// The others take its reports for late ones, and no leader need be there to tell it.
func TestAProcessThatRunsOnFromAnEarlierMomentRejoins(t *testing.T) {
	w, leader, _ := runningWorld(t, 3)
	id, serial := leader.Core.saved.ID, leader.gossip.serial
	w.run(10 * time.Second)
	leader.gossip.serial = serial
	if w.run(2 * reportEvery); leader.Core.saved.ID == id {
		w.fatalf("it has kept its id")
	}
	w.wantMembers(w.nodes...)
}

// The reverted replica and the one that lags cannot know what they lack, until the third returns.
func TestTheStoreHaltsWhenAReplicaHasCommitsThatItLost(t *testing.T) {
	for _, meanwhile := range []int{0, 10} {
		w, leader, followers := runningWorld(t, 3)
		crash(followers[1])
		revert := followers[0].remember()
		for range 5 {
			w.commit()
		}
		w.run(time.Second)
		whole := w.history
		leader.cut, w.vouching, w.acked = true, true, 0
		revert()
		start(followers[1])
		w.await("a leader without those commits", func() bool { return w.leader() != nil })
		for range meanwhile {
			w.commit()
		}
		leader.cut = false
		w.run(time.Second)
		leader.received = 0
		w.wantNoCommit()
		if leader.wantWaiting("committed other entries"); leader.received > 1<<20 {
			w.fatalf("the two sides have exchanged %d bytes", leader.received)
		}

		for _, n := range followers {
			n.wantWaiting("committed other entries", leader.address.String())
			crash(n)
			n.data = &vfs.Mem{}
			start(n)
		}
		w.run(time.Second)
		must(t, leader.Vouch(w.now))
		w.commit()
		if w.settle(); !slices.Equal(leader.machine.values[:len(whole)], whole) {
			t.Fatalf("%v became %v", whole, leader.machine.values)
		}
	}
}
