package sim

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// The moments of a move from host a to host b. Each is just after its message has left.
var moments = []struct {
	name  string
	reach func(stage)
}{
	{"begin", func(s stage) { s.untilCommitted(feed.MoveBegun) }},
	{"prepare", func(s stage) { s.untilSent(step(wire.StepPrepare)) }},
	{"ready", func(s stage) { s.untilSent(step(wire.StepReady)) }},
	{"copy", func(s stage) { s.untilSent(step(wire.StepChunk)) }},
	{"restored", func(s stage) { s.untilSent(step(wire.StepRestored)) }},
	{"release", func(s stage) { s.untilSent(step(wire.StepRelease)) }},
	{"running", func(s stage) { s.untilSent(step(wire.StepRunning)) }},
	{"commit", func(s stage) { s.untilCommitted(feed.TaskMoved) }},
}

const outage = 3 * time.Second

func restarts(s stage, h *hostNode) { h.restart(300 * ms) }

func dies(s stage, h *hostNode) {
	h.crash()
	s.run(outage)
	s.commits(s.switchOff(h, forever))
}

func pauses(s stage, h *hostNode) {
	h.pause()
	s.run(outage)
	h.unpause()
}

func isCutOff(s stage, h *hostNode) {
	mend := s.part(nodesOf(h), s.others(h.node))
	s.run(outage)
	mend()
}

// isLibelled has the scheduler say that a paused host is off, and restart what was lost with it.
func isLibelled(s stage, h *hostNode) {
	h.pause()
	s.run(outage)
	s.commits(s.switchOff(h, forever))
	s.run(time.Second)
	for _, id := range s.lostTasks() {
		s.commits(s.restartTask(id, s.d, forever))
	}
	h.unpause()
	s.demand(time.Second, "the host to be fenced", func() bool { return s.stats.Fenced == 1 })
}

func losesMajority(s stage, l *life) {
	down := []*storeNode{s.leader(), s.followers()[0]}
	for _, r := range down {
		r.crash(true, goodDisk)
	}
	s.run(time.Second)
	s.expect(l.host() != nil, "%v is frozen while the store has no majority", l)
	s.ends(s.move(l.id, s.d, time.Second), state.Refused)
	s.run(outage)
	for _, r := range down {
		r.start()
	}
}

func TestMoveInterrupted(t *testing.T) {
	source := func(f func(stage, *hostNode)) func(stage, *life) { return func(s stage, _ *life) { f(s, s.a) } }
	target := func(f func(stage, *hostNode)) func(stage, *life) { return func(s stage, _ *life) { f(s, s.b) } }
	// The outcome at each moment: Committed, Aborted, Lost, or ? for either of the first two.
	for _, fault := range []struct {
		name, outcomes string
		strike         func(stage, *life)
	}{
		{"source restarts", "LLLLLCCC", source(restarts)},
		{"source dies", "LLLLLCCC", source(dies)},
		{"source pauses", "C????CCC", source(pauses)},
		{"source is cut off", "C??AACCC", source(isCutOff)},
		{"source is wrongly said to be off", "LLLLLCCC", source(isLibelled)},
		{"target restarts", "AAAALLCC", target(restarts)},
		{"target dies", "AAAALLCC", target(dies)},
		{"target pauses", "AAAACCCC", target(pauses)},
		{"target is cut off", "AAAAACCC", target(isCutOff)},
		{"target is wrongly said to be off", "AAAALLCC", target(isLibelled)},
		{"both restart", "LLLLLLCC", func(s stage, _ *life) { restarts(s, s.a); restarts(s, s.b) }},
		{"leader dies", "CCCCCCCC", func(s stage, _ *life) { s.leader().crash(true, goodDisk) }},
		{"leader loses its disk", "CCCCCCCC", func(s stage, _ *life) {
			leader := s.leader()
			leader.crash(true, emptyDisk)
			leader.start()
		}},
		{"leader is cut off", "CCCCCCCC", func(s stage, _ *life) {
			leader := s.leader().node
			s.after(outage, s.part([]*node{leader}, s.others(leader)))
		}},
		{"majority is lost", "????CCCC", losesMajority},
		{"caller dies", "CCCCCCCC", func(s stage, _ *life) { s.scheduler.life++ }},
	} {
		for i, moment := range moments {
			t.Run(fault.name+"/"+moment.name, func(t *testing.T) {
				t.Parallel()
				directOnce(t, 1, small, func(s stage) { interrupt(s, moment.reach, fault.strike, fault.outcomes[i]) })
			})
		}
	}
}

func interrupt(s stage, reach func(stage), strike func(stage, *life), outcome byte) {
	l, peer := s.start(s.a), s.start(s.c)
	l.state = 5000
	s.chatter(s.connect(peer, l), 50*ms)
	s.chatter(s.connect(l, peer), 50*ms)

	move := s.move(l.id, s.b, forever)
	reach(s)
	strike(s, l)
	s.settle()

	want := map[byte][]state.Status{
		'C': {state.Committed}, 'A': {state.Aborted}, 'L': {state.Lost}, '?': {state.Committed, state.Aborted},
	}[outcome]
	again := s.await(s.askAgain(move))
	s.expect(slices.Contains(want, again.Status), "the move is %s, not %c", statusNames[again.Status], outcome)
	s.expect(s.stats.Changes[feed.MoveBegun] == 1, "one request began %d moves", s.stats.Changes[feed.MoveBegun])

	// Whatever happened, the address can be served again, and moved again.
	if s.mapping(l.id).Locator == 0 {
		s.commits(s.restartTask(l.id, s.d, forever))
	}
	l = s.running(l.id)
	s.moves(l, s.c)
	s.connect(peer, l)
}

func TestATaskRunsThoughItsReleaseCannotReachTheTarget(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		move := s.move(x.id, s.b, forever)
		s.untilSent(step(wire.StepRestored))
		s.cut(nodesOf(s.a), nodesOf(s.b))
		s.run(500 * ms)
		ran := x.host() == s.b
		s.run(2 * timeToRecord)
		s.a.crash()
		s.commits(s.switchOff(s.a, forever))
		s.commits(move)
		s.expect(ran, "%v did not run on its target within half a second", x)
	})
}

func TestAMoveWhoseOnlyCopyEndsIsNotCalledAborted(t *testing.T) {
	direct(t, small, func(s stage) {
		s.outlive = true
		s.reimage(s.b)
		x, releases := s.start(s.a), s.withhold(step(wire.StepRelease))
		move := s.move(x.id, s.b, forever)
		s.demand(time.Second, "the release", func() bool { return len(releases.packets) > 0 })
		delete(s.b.keeper.guests, x.id)
		s.b.copies[0].vanish()
		s.b.restartAgent()
		s.ends(move, state.Lost)
	})
}
