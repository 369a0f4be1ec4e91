package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func TestAHostThatWasCutOffLearnsOfNewRoutersFromTheStore(t *testing.T) {
	direct(t, small, func(s stage) {
		x, y, old, next := s.start(s.a), s.start(s.b), s.routers[0], s.routers[1]
		retire := func(r *routerNode) {
			s.commits(s.ask(s.scheduler, &state.SetRouter{Locator: r.locator, Remove: true}, forever))
			s.run(10 * time.Second)
			r.crash(emptyDisk)
		}
		retire(next)
		mend := s.part(nodesOf(s.a), s.others(s.a.node))
		next.start()
		s.run(3 * time.Second)
		retire(old)
		bulletins := s.withhold(is[*wire.Bulletin]) // the next with the list may be 5 s away
		mend()
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(2*time.Second, "the echo", func() bool { return f.echoed == 1 })
		bulletins.stop()
		old.start()
	})
}

// The roll call is not yet overdue when the cut heals.
func TestAHostLearnsOfNewRoutersAfterAShortCut(t *testing.T) {
	direct(t, small, func(s stage) {
		x, y, old, next := s.start(s.a), s.start(s.b), s.routers[0], s.routers[1]
		s.commits(s.ask(s.scheduler, &state.SetRouter{Locator: next.locator, Remove: true}, forever))
		s.run(10 * time.Second)
		next.crash(emptyDisk)
		calls := s.record(to(s.a), is[*wire.Orders])
		s.demand(presence.Overdue, "a roll call", func() bool { return len(calls.packets) > 0 })
		s.run(100 * ms)

		mend := s.part(nodesOf(s.a), s.others(s.a.node))
		next.start()
		s.run(2 * time.Second)
		s.commits(s.ask(s.scheduler, &state.SetRouter{Locator: old.locator, Remove: true}, forever))
		old.crash(emptyDisk)
		bulletins := s.withhold(is[*wire.Bulletin]) // the next with the list may be 5 s away
		mend()
		f := s.newFlow(x, y.id)
		s.say(f)
		s.demand(2*time.Second, "the echo", func() bool { return f.echoed == 1 })
		bulletins.stop()
		old.start()
	})
}
