package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// Each test plays the trace that breaks a promise if one rule of the design is left out.

// commitOnTwo commits a move that only the leader and one follower have, and returns the three replicas.
func commitOnTwo(s stage) (leader, witness, behind *storeNode) {
	x := s.start(s.a)
	leader, witness, behind = s.leader(), s.followers()[0], s.followers()[1]
	witness.backUp()
	behind.pause()
	s.moves(x, s.b)
	behind.crash(false, goodDisk)
	return leader, witness, behind
}

// A replica that has forgotten what it once said must not make a majority with one that never knew.
func TestTrapUnprovenReplicasEarlierVoteIsVoid(t *testing.T) {
	direct(t, small, func(s stage) {
		leader, witness, behind := commitOnTwo(s)
		leader.crash(false, goodDisk)
		witness.crash(true, oldDisk)
		witness.start()
		behind.start()
		s.expect(!s.runUntil(outage, func() bool { return s.leader() != nil }), "a leader was elected without the commit")
		leader.start()
	})
}

func TestTrapOldIDKeepsItsSeat(t *testing.T) {
	five := small
	five.replicas = 5
	direct(t, five, func(s stage) {
		x := s.start(s.a)
		followers := s.followers()
		mend := s.cut(nodesOf(s.stores...), nodesOf(followers[:2]...)) // they are heard, and cannot catch up
		for _, r := range followers[:2] {
			r.crash(true, goodDisk)
			r.start()
		}
		s.run(time.Second)
		followers[2].crash(false, goodDisk)
		s.ends(s.move(x.id, s.b, outage), state.Refused)
		followers[2].start()
		mend()
	})
}

func TestTrapOldLogIsKept(t *testing.T) {
	direct(t, small, func(s stage) {
		leader, witness, behind := commitOnTwo(s)
		witness.crash(true, goodDisk)
		leader.crash(true, emptyDisk)
		for _, r := range s.routers { // they would know that a commit is missing
			r.crash(emptyDisk)
			r.start()
		}
		for _, r := range []*storeNode{witness, leader, behind} {
			r.start()
		}
	})
}

// handOverUnseen moves a task from a to b up to the release, and keeps the store from hearing b.
func handOverUnseen(s stage) (x *life, move *call, mend func()) {
	x = s.start(s.a)
	move = s.move(x.id, s.b, forever)
	s.untilSent(step(wire.StepRelease))
	return x, move, s.offStore(s.b)
}

func TestTrapSameIncarnation(t *testing.T) {
	direct(t, small, func(s stage) {
		x, move, mend := handOverUnseen(s)
		s.reimage(s.a)
		s.run(outage)
		s.ends(s.restartTask(x.id, s.c, forever), state.Refused)
		mend()
		s.commits(move)
	})
}

func TestTrapReleaseIsRecorded(t *testing.T) {
	direct(t, small, func(s stage) {
		_, move, mend := handOverUnseen(s)
		silence := s.withhold(from(s.b), to(s.a))
		s.run(outage) // far past the time after which a source that has not released keeps its task
		silence.stop()
		mend()
		s.commits(move)
	})
}

// refuseAfterRelease has a give x up, and b refuse it because the scheduler says that a is off. The release
// is left on a tape, and b hears no more from the store.
func refuseAfterRelease(s stage, x *life) (release *tape, mend func()) {
	release = s.withhold(step(wire.StepRelease))
	move := s.move(x.id, s.b, forever)
	s.demand(time.Second, "the release", func() bool { return len(release.packets) > 0 })
	mendA := s.offStore(s.a)
	s.switchOff(s.a, forever)
	s.untilCommitted(feed.TaskLost)
	mendB := s.offStore(s.b)
	s.ends(move, state.Lost)
	return release, func() { mendA(); mendB() }
}

func TestTrapRefusalIsRecorded(t *testing.T) {
	direct(t, small, func(s stage) {
		s.withhold(is[*wire.Bulletin])
		x := s.start(s.a)
		release, mend := refuseAfterRelease(s, x)
		s.commits(s.restartTask(x.id, s.c, forever))
		release.replay()
		s.expect(x.host() == nil, "a late release has run %v", x)
		mend()
	})
}

func TestTrapOutcomeLost(t *testing.T) {
	direct(t, small, func(s stage) {
		x, move, mend := handOverUnseen(s)
		mend()
		s.a.restart(0)
		s.b.restart(0)
		s.ends(move, state.Lost)
		s.commits(s.restartTask(x.id, s.c, forever))
	})
}

// A host keeps no floor on disk. It takes one from its registration, before it uses anything.
func TestTrapFloorIsSavedBeforeUse(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		first := s.record(to(s.c), isHint)
		s.resolve(s.c, x.id)
		first.stop()
		s.moves(x, s.b)
		s.resolve(s.c, x.id)

		s.reimage(s.c)
		first.replay()
		s.expect(s.cached(s.c, x).Locator != s.a.locator, "the delayed hint was installed")
	})
}

func TestTrapAsOfIsNeverRaised(t *testing.T) {
	tiny := small
	tiny.cacheEntries = 1
	direct(t, tiny, func(s stage) {
		// The host of x misses the commit, so x goes on speaking under its first version.
		x := s.start(s.a)
		s.move(x.id, s.b, forever)
		s.untilCommitted(feed.TaskMoved)
		mend, bulletins := s.offStore(s.b), s.withhold(is[*wire.Bulletin])
		y := s.start(s.c)
		s.resolve(s.c, x.id)
		s.resolve(s.c, y.id) // which evicts x

		s.connect(x, y) // in packets stamped with the later version of y
		mend()
		bulletins.stop()
	})
}

func TestTrapStampsStrictlyRise(t *testing.T) {
	direct(t, small, func(s stage) {
		s.withhold(is[*wire.Bulletin])
		x := s.start(s.a)
		f := s.connect(s.start(s.c), x)
		s.resolve(s.b, x.id)
		s.withhold(isHint, to(s.a))
		release, mend := refuseAfterRelease(s, x)

		// Now a points at b by its move, and b at a by its cache.
		forwarded := s.record(from(s.a), to(s.b), is[*wire.Data])
		s.say(f)
		s.run(100 * ms)
		s.expect(len(forwarded.packets) == 1, "the packet went from a to b %d times", len(forwarded.packets))
		release.stop()
		mend()
	})
}

func TestTrapRefuseOnlyBeforeProposing(t *testing.T) {
	direct(t, small, func(s stage) {
		x, leader := s.start(s.a), s.leader()
		s.run(time.Second) // for the log to fall still
		var move *call
		for move == nil || move.ended() { // until the caller happens on the leader
			move = s.move(x.id, s.b, 0)
			s.runUntil(time.Second, func() bool { return move.ended() || len(leader.jobs) > 0 })
		}
		// The leader has found a majority and proposed. It hears no more.
		mend := s.cut(nodesOf(s.followers()...), nodesOf(leader))
		s.await(move)
		mend()
		s.settle()
		s.expect(x.host() == s.b, "the entry did not commit after all, so this tests nothing")
		s.expect(move.Status == state.Unknown, "a move that later committed was %s", statusNames[move.Status])
	})
}
