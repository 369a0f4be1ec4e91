package sim

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/wire"
)

func TestALateCensusIsIgnoredByTheNextIncarnation(t *testing.T) {
	direct(t, small, func(s stage) {
		earlier := s.leader().core.Machine.HostNamed(s.a.name).Incarnation
		s.reimage(s.a)
		s.leader().do(func(time.Time) {
			s.leader().Send(s.a.locator, &wire.Census{Base: 1_800_000_000_000_000, Incarnation: earlier})
		})
		s.run(100 * ms)
		s.moves(s.start(s.a), s.b)
	})
}

func TestARouterDropsTheTableOfAnEarlierStore(t *testing.T) {
	for name, revisions := range map[string]addr.Revision{"behind": 3, "ahead": 500} {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				x, r, trial := s.start(s.a), s.routers[1], feed.NewState()
				trial.SetStore(2)
				for i := range revisions {
					must(trial.Apply(feed.Change{Revision: i + 1, Kind: feed.TaskCreated, ID: addr.ID(i + 1), Locator: s.d.locator, Epoch: 1}))
				}
				r.crash(emptyDisk)
				r.saved, r.foreign = [][]byte{trial.AppendSnapshot(nil)}, true
				r.start()
				s.run(time.Second)
				s.expect(r.core.Mode() == router.Serving && r.core.Snapshot().Digest() == s.truth.Digest(), "the router has another table")
				s.moves(x, s.b)
			})
		})
	}
}

func TestAnEmptyRouterFollowsItsOwnReplicasAndNotAStoreThatCallsIt(t *testing.T) {
	direct(t, small, func(s stage) {
		r, stray := s.routers[1], addr.Locator(77)
		r.crash(emptyDisk)
		r.start()
		r.do(func(now time.Time) {
			r.core.Receive(now, stray, &wire.StoreStatus{Applied: 1 << 50, Leader: true, Replicas: []addr.Locator{stray}, Store: 2})
		})
		s.expect(!slices.Contains(r.core.Replicas(), stray), "the router follows the other store")
	})
}

func TestAHostThatNoReplicaReachesRejoinsThroughARelay(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		backup := s.backup()
		s.moves(x, s.b)
		mend := s.part(nodesOf(s.b), nodesOf(s.stores...))
		s.restoreStore(backup)
		s.untilRejoined()
		s.commits(s.reopen(false, forever))
		s.moves(x, s.a)
		mend()
	})
}
