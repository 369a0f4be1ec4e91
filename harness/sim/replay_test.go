package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// loop plays a tape over and over, until the script ends.
func (t *tape) loop() {
	t.stop()
	t.w.every(20*ms, func() {
		for _, p := range t.packets {
			if !t.w.hushed {
				t.w.deliverIn(0, p.clone())
			}
		}
	})
}

// These two seeds stalled behind replays. A seed soon takes another course, so the next test plays their story.
func TestSeedsThatStalledBehindReplays(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1027367, 1052680} {
		if r := Run(seed, nil); r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	}
}

func TestReplaysDoNotHideADeadHost(t *testing.T) {
	direct(t, small, func(s stage) {
		s.withhold(is[*wire.Bulletin])
		said := s.record(from(s.a), to(s.c))
		x, y := s.start(s.a), s.start(s.c)
		f := s.connect(y, x)
		s.moves(s.start(s.a), s.c) // for a handoff on the tape
		s.moves(x, s.b)
		s.a.crash()
		said.loop()
		s.say(f)
		s.demand(300*ms, "the first retransmission to arrive", func() bool { return f.echoed == len(f.sent) })
		s.a.start()
	})
}

func TestReplayedRedirectConfirmsNoMiss(t *testing.T) {
	tiny := small
	tiny.cacheEntries = 1
	direct(t, tiny, func(s stage) {
		x, y := s.start(s.a), s.start(s.b)
		redirects := s.record(to(s.a), is[*wire.Hints])
		s.connect(x, y)
		redirects.stop()
		s.connect(x, s.start(s.c)) // which evicts y
		s.run(3 * time.Second)     // and ends its lead
		for _, r := range s.routers {
			if r.node == redirects.packets[0].from {
				r.crash(goodDisk)
			}
		}
		f := s.newFlow(x, y.id)
		s.say(f)
		redirects.replay()
		s.expect(*f.countAt(y) == 1, "the miss did not go through the other router")
	})
}

func TestReplaysDoNotHideADeadRouter(t *testing.T) {
	direct(t, small, func(s stage) {
		y, dead := s.start(s.b), s.routers[0]
		for _, h := range s.hosts {
			s.resolve(h, y.id)
		}
		said := s.record(from(dead))
		s.run(100 * ms)
		dead.crash(goodDisk)
		said.loop()
		s.run(1100 * ms)

		s.moves(y, s.d)
		s.run(200 * ms)
		for _, h := range s.hosts {
			s.expect(s.cached(h, y) == s.mapping(y.id), "no router has taken %v over", h)
		}
		for _, r := range s.leader().core.Routers(s.leader().now()) {
			s.expect(r.Reachable == (r.Locator != dead.locator), "the store sees %+v", r)
		}
	})
}

func TestReplaysDoNotKeepATaskFrozen(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		ready := s.record(step(wire.StepReady))
		c := s.move(x.id, s.b, forever)
		s.untilSent(step(wire.StepChunk))
		s.b.crash()
		ready.loop()
		s.demand(time.Second, "the task to thaw", func() bool { return x.host() == s.a })
		s.ends(c, state.Aborted)
		s.b.start()
	})
}

// A new process has no record of what the last one opened.
func TestReplayedStatusesDoNotEndARoutersCatchingUp(t *testing.T) {
	direct(t, small, func(s stage) {
		r, x := s.routers[0], s.start(s.a)
		s.run(2 * saveEvery)
		statuses := s.record(to(r), is[*wire.StoreStatus])
		s.run(50 * ms)
		statuses.stop()
		r.crash(goodDisk)
		s.move(x.id, s.b, forever)
		s.untilCommitted(feed.TaskMoved)

		slow := s.weather
		slow.delay = 30 * ms
		s.setWeather(slow)
		r.start()
		statuses.replay()
		s.expect(r.core.Mode() != router.Serving, "it serves revision %d of %d", r.core.Revision(), s.truth.Revision())
	})
}

func TestOvertakenLeadStillCounts(t *testing.T) {
	direct(t, shape{replicas: 3, routers: 1, hosts: 4, diskTime: ms}, func(s stage) {
		s.withhold(is[*wire.Bulletin])
		x, y := s.start(s.a), s.start(s.c)
		reports := s.withhold(from(s.b), is[*wire.Report])
		s.strand(x, s.a, s.b)
		mend := s.cut(nodesOf(s.routers...), nodesOf(s.b))
		late, f := s.withhold(to(s.c), is[*wire.Hints]), s.newFlow(y, x.id)
		s.say(f)
		s.run(10 * ms)
		late.stop()
		s.resolve(s.c, y.id)
		late.replay()
		rest := s.withhold(to(s.c), is[*wire.Hints])
		s.demand(time.Second, "the message", func() bool { return *f.countAt(x) == 1 })
		rest.stop()
		mend()
		reports.stop()
		s.a.start()
	})
}
