package sim

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func (s stage) untilWhole() {
	s.demand(recoverWithin, "the store to serve", func() bool { return s.leaps != nil && s.leader() != nil && !s.leader().core.Machine.Rewound() })
}

func (s stage) untilCounted(h *hostNode) {
	s.demand(recoverWithin, fmt.Sprint(h, " to be counted"), func() bool {
		known := s.leader().core.Machine.HostAt(h.locator)
		return known != nil && known.Uncounted == 0 && known.Acked == known.LastOrder()
	})
}

// The host was off at the backup, and no router remembers that it came back.
func TestAHostThatTurnsUpLateKeepsTheTasksThatNobodyRestarted(t *testing.T) {
	direct(t, small, func(s stage) {
		moved, restarted, deleted, peer := s.start(s.a), s.start(s.a), s.start(s.a), s.start(s.a)
		s.d.crash()
		s.commits(s.switchOff(s.d, forever))
		backup := s.backup()
		s.reimage(s.d)
		created := s.start(s.d)
		for _, l := range []*life{moved, restarted, deleted} {
			s.moves(l, s.d)
		}
		s.run(time.Second)

		mend := s.part(nodesOf(s.d), s.others(s.d.node))
		for _, r := range s.routers {
			r.crash(emptyDisk)
		}
		s.restoreStore(backup)
		for _, r := range s.routers {
			r.start()
		}
		s.untilWhole()
		s.untilCounted(s.a)
		s.commits(s.reopen(true, forever))
		s.d.libelled = true
		s.commits(s.restartTask(restarted.id, s.a, forever))
		s.commits(s.ask(s.scheduler, &state.Delete{Tasks: []state.Ref{{ID: deleted.id}}}, forever))
		s.run(20 * time.Second)

		mend()
		s.untilCounted(s.d)
		s.d.libelled = false
		s.expect(restarted.died && deleted.died, "an old copy runs on")
		for _, l := range []*life{moved, created} {
			s.expect(l.host() == s.d && !l.over(), "%v has ended", l)
			f := s.connect(peer, l)
			s.echoes(s.connect(l, peer))
			s.moves(l, s.b)
			s.echoes(f)
		}
	})
}

func TestTheStoreServesThoughOnlySilentHostsKnowHowAMoveEnded(t *testing.T) {
	for _, stuckAt := range []wire.Step{wire.StepRestored, wire.StepRelease, wire.StepRunning} {
		for _, absence := range []string{"source returns last", "target returns last", "only the source is silent"} {
			t.Run(fmt.Sprint(stuckAt, " ", absence), func(t *testing.T) {
				direct(t, small, func(s stage) { restoreInMidMove(s, stuckAt, absence) })
			})
		}
	}
}

func restoreInMidMove(s stage, stuckAt wire.Step, absence string) {
	x, bystander, backup := s.start(s.a), s.start(s.c), s.backup()
	held := s.withhold(step(stuckAt), func(p *packet, _ wire.Message) bool { return p.from == s.a.node || p.from == s.b.node })
	unreported := s.withhold(func(_ *packet, m wire.Message) bool {
		r, ok := m.(*wire.Report)
		return ok && len(r.Moves) > 0
	})
	s.move(x.id, s.b, forever)
	s.run(100 * ms)
	first, last := s.b, s.a
	if absence == "target returns last" {
		first, last = last, first
	}
	mendLast, mendFirst := s.part(nodesOf(last), s.others(last.node)), func() {}
	if absence != "only the source is silent" {
		mendFirst = s.part(nodesOf(first), s.others(first.node))
	}
	s.run(100 * ms)
	s.restoreStore(backup)
	unreported.stop()
	s.untilWhole()
	s.untilCounted(s.c)
	s.untilCounted(s.d)
	s.commits(s.reopen(true, forever))
	s.moves(bystander, s.d)

	mendFirst()
	s.run(3 * time.Second)
	mendLast()
	s.untilCounted(s.a)
	s.untilCounted(s.b)
	held.stop()
	s.run(time.Second)
	s.expect(x.host() != nil && s.mapping(x.id).Locator == x.host().locator && s.stats.Changes[feed.TaskLost] == 0, "%v is at %s", x, s.mappingText(s.mapping(x.id)))
	f := s.connect(bystander, x)
	s.moves(x, s.c)
	s.echoes(f)
}
