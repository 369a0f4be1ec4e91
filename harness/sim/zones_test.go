package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
)

func TestZonedSeeds(t *testing.T) {
	for r := range RunMany(FirstZoned, *seeds/5, runtime.GOMAXPROCS(0)) {
		if r.Violation != nil {
			t.Fatalf("seed %d: %v\nto replay it:\n\t%s", r.Seed, r.Violation, r.Replay())
		}
	}
}

func TestADrainOutlastsTheLossOfAnotherZone(t *testing.T) {
	direct(t, shape{replicas: 3, routers: 3, hosts: 6, zones: 3, diskTime: ms}, func(s stage) {
		s.demand(outage, "each host to put its zone's router first", func() bool {
			return !slices.ContainsFunc(s.hosts, func(h *hostNode) bool { return s.byPlace[h.agent.Routes().Routers.At(0)].zone() != h.zone() })
		})
		lives, peer := s.startMany(s.a, 8), s.start(s.c)
		for _, l := range lives {
			s.chatter(s.connect(peer, l), 50*ms)
		}
		d := s.drain([]*hostNode{s.a}, time.Second, ignore)
		s.untilCommitted(feed.TaskMoved)
		lost := []*node{s.stores[1].node, s.routers[1].node, s.b.node, s.hosts[4].node}
		mend := s.part(lost, s.others(lost...))
		s.drained(d, state.Committed)
		for _, l := range lives {
			s.expect(l.host() == s.d, "%v has left its zone for %v", l, l.host())
		}
		mend()
	})
}

func TestAZoneThatHungThroughADrainFindsItsPeers(t *testing.T) {
	direct(t, shape{replicas: 3, routers: 6, hosts: 6, zones: 3, diskTime: ms}, func(s stage) {
		const hang = 6 * time.Second
		var flows []*flow
		for _, l := range s.startMany(s.a, 20) {
			flows = append(flows, s.chatter(s.connect(s.start(s.b), l), 200*ms))
		}
		d := s.drain([]*hostNode{s.a}, time.Second, ignore)
		s.untilCommitted(feed.TaskMoved)
		for _, n := range s.nodes {
			if n != s.scheduler && n.zone() == s.b.zone() {
				n.pause()
				s.after(hang, n.unpause)
			}
		}
		wakes, overflow := s.now+hang, s.withhold(to(s.b))
		s.after(hang, overflow.stop)
		s.drained(d, state.Committed)
		s.a.crash()
		s.run(wakes - s.now + ms)
		for _, f := range flows {
			s.say(f)
		}
		s.demand(500*ms, "every stream", func() bool { return !slices.ContainsFunc(flows, func(f *flow) bool { return f.echoed < len(f.sent) }) })
		s.a.start()
	})
}
