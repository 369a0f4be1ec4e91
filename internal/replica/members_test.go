package replica

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
)

func (w *world) wantMembers(nodes ...*node) {
	w.t.Helper()
	w.commit()
	w.settle()
	var want []addr.Locator
	for _, n := range nodes {
		want = append(want, n.address)
	}
	if slices.Sort(want); !slices.Equal(w.leader().Members(), want) {
		w.fatalf("the members are %v, want %v", w.leader().Members(), want)
	}
}

func (w *world) newcomer() *node {
	n := w.addNode()
	start(n)
	w.run(time.Second)
	return n
}

func TestAddReplaceRemove(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	a, b := w.newcomer(), w.newcomer()
	a.wantWaiting("not a member")
	must(t, w.outcome(leader.order(a, nil)))
	w.wantMembers(leader, followers[0], followers[1], a)

	crash(followers[0])
	must(t, w.outcome(leader.order(b, followers[0])))
	w.wantMembers(leader, followers[1], a, b)

	must(t, w.outcome(leader.order(nil, leader)))
	w.wantMembers(followers[1], a, b)
	w.run(time.Second)
	leader.wantWaiting("not a member")
	if leader.State().Serving {
		t.Fatal("a replica that was removed still serves")
	}

	// The new members need none of the first ones' addresses to come back.
	powerOff(w.nodes...)
	start(followers[1], a, b)
	w.wantMembers(followers[1], a, b)
}

func TestChangesThatWouldLoseTheMajorityAreRefused(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	absent := w.addNode()
	crash(followers[0])
	w.run(time.Second)
	for _, c := range [][2]*node{{nil, followers[1]}, {nil, leader}, {absent, nil}, {absent, followers[0]}, {followers[1], nil}, {nil, absent}} {
		wantError(t, w.outcome(leader.order(c[0], c[1])), ErrRefused)
	}
	wantError(t, w.outcome(followers[1].order(nil, followers[0])), ErrNotLeader)
	must(t, w.outcome(leader.order(nil, followers[0])))
	must(t, w.outcome(leader.order(nil, followers[1])))
	wantError(t, w.outcome(leader.order(nil, leader)), ErrRefused)
	w.wantMembers(leader)
}

func TestAdditionThatCannotFinishIsCancelled(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	n := w.newcomer()
	w.drop = func(_, to *node, m message) bool { return to == n && isRaft(m) }
	adding := leader.order(n, followers[0])
	w.run(time.Second)
	wantError(t, w.outcome(leader.order(nil, followers[1])), ErrRefused)
	must(t, w.outcome(leader.order(nil, n)))
	wantError(t, w.outcome(adding), ErrUnknown)
	w.wantMembers(leader, followers[0], followers[1])
}

func TestRemovalJustAfterACrashIsRefused(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	crash(followers[0])
	wantError(t, w.outcome(leader.order(nil, followers[1])), ErrRefused)
	w.commit()
}

func TestAdditionCanBeAskedForAgain(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	n := w.newcomer()
	w.drop = func(_, to *node, m message) bool { return to == n && isRaft(m) }
	first := leader.order(n, nil)
	w.run(time.Second)
	second := leader.order(n, nil)
	wantError(t, w.outcome(first), ErrUnknown)
	w.drop = nil
	must(t, w.outcome(second))
	w.wantMembers(leader, followers[0], followers[1], n)
}

func TestHandOverCostsNoElectionTimeout(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	w.commit()
	if followers[0].HandOver() || !leader.HandOver() {
		t.Fatal("only the leader can hand over")
	}
	w.run(electionTimeout / 2)
	if !followers[0].State().Leading && !followers[1].State().Leading {
		t.Fatal("no follower took the lead")
	}
}

func TestAReplacementThatHasReturnedSurvivesTheLeadersCrash(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	n := w.newcomer()
	must(t, w.outcome(leader.order(n, followers[0])))
	w.run(beat / 5) // what is on its way arrives
	crash(followers[0])
	crash(leader)
	w.run(5 * time.Second)
	if !followers[1].State().Leading && !n.State().Leading {
		t.Fatal("two of the three new members elected no leader")
	}
}
