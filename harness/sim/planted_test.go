package sim

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/internal/gotask/stream"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// Each script tells the checks of something that no sound node does, close to what they excuse.
func TestPlantedFaultsAreNotExcused(t *testing.T) {
	for name, c := range map[string]struct {
		want Rule
		play func(stage)
	}{
		"a stream to a task that was once restarted breaks": {Streams, func(s stage) {
			x, id := s.start(s.a), s.start(s.b).id
			s.reimage(s.b)
			s.commits(s.restartTask(id, s.c, forever))
			f := s.connect(x, s.running(id))
			s.closed(x.owner, &stream.Stream{Label: uint64(f.number)}, errors.New("planted"))
		}},
		"a new stream to a task that was once restarted breaks": {Streams, func(s stage) {
			x, id := s.start(s.a), s.start(s.b).id
			s.reimage(s.b)
			s.commits(s.restartTask(id, s.c, forever))
			f := s.newFlow(x, s.running(id).id)
			s.closed(x.owner, &stream.Stream{Label: uint64(f.number)}, errors.New("planted"))
		}},
		"replicas forget a vouched era that they had taken up": {Progress, func(s stage) {
			founder := s.leader()
			mend := s.part(nodesOf(s.stores...), append(nodesOf(s.hosts...), nodesOf(s.routers...)...)) // so the census lasts
			s.vouchForStraggler()
			s.demand(recoverWithin, "an era", founder.core.Machine.Rewound)
			s.run(time.Second)
			for _, replica := range s.stores {
				if replica == founder {
					replica.crash(true, goodDisk)
				} else {
					replica.crash(true, emptyDisk)
				}
				replica.start()
			}
			mend()
			s.demand(recoverWithin, "a leader", func() bool { return s.leader() != nil })
		}},
		"a released task is mapped to a third host": {OneCopy, func(s stage) {
			x := s.start(s.a)
			s.withhold(step(wire.StepRelease))
			s.move(x.id, s.b, forever)
			s.demand(time.Second, "the release", func() bool { return x.owner == nil })
			s.checkChange(feed.Change{Kind: feed.TaskMoved, ID: x.id, Epoch: x.epoch, Locator: s.c.locator})
		}},
	} {
		failure := perform(1, nil, small, func(s stage) {
			c.play(s)
			panic(halted{})
		})
		if failure == nil || failure.Rule != c.want {
			t.Errorf("%s: got %v, want a breach of %q", name, failure, c.want)
		}
	}
}
