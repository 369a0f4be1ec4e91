package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// twin starts another machine under a host's name.
func (s stage) twin(of *hostNode) *hostNode {
	h := newHostNode(s.addNode("host", 3, len(s.hosts)), of.rack)
	h.name, s.hosts = of.name, append(s.hosts, h)
	h.start()
	return h
}

// absent takes a host out of sight in one of several ways, and returns what brings it back.
func (s stage) absent(h *hostNode) (back func()) {
	away := true
	loses := pick(s.world,
		func(p *packet) bool { return p.to == h.node || p.from == h.node },
		func(p *packet) bool { return p.to == h.node },
	)
	s.filters = append(s.filters, func(p *packet, _ wire.Message) bool { return !away || !loses(p) })
	mend := s.cut(s.others(h.node), nodesOf(h))
	if s.chance(0.3) {
		h.pause()
	}
	return func() {
		away = false
		mend()
		h.unpause()
	}
}

// What may happen while a host is away, after it has been given up.
var meanwhile = []func(s stage, old *hostNode){
	func(s stage, old *hostNode) { // its replacement restarts
		if h := s.hosts[len(s.hosts)-1]; h.name == old.name {
			s.reimage(h)
		}
	},
	func(s stage, old *hostNode) {
		if s.hosts[len(s.hosts)-1].name != old.name {
			s.await(s.ask(s.scheduler, &state.Retire{Selection: state.Selection{Hosts: []string{old.name}}}, forever))
		}
	},
	func(s stage, _ *hostNode) {
		s.demand(recoverWithin, "a leader", func() bool { return s.leader() != nil })
		leader := s.leader()
		leader.crash(true, goodDisk)
		s.run(time.Second)
		leader.start()
		s.run(time.Second)
	},
	func(s stage, _ *hostNode) { s.run(s.spread(time.Second, time.Minute)) },
}

func TestAHostThatWasGivenUpStopsItsCopiesWhenItReturns(t *testing.T) {
	for seed := range uint64(*seeds / 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			directOnce(t, seed, small, func(s stage) {
				old, x := s.a, s.start(s.a)
				s.run(s.upTo(presence.RollCall))
				back, left := s.absent(old), s.now
				old.libelled = true
				stated := s.chance(0.7)
				if stated {
					s.commits(s.switchOff(old, forever))
				}
				if !stated || s.chance(0.6) {
					h := s.twin(old)
					if !stated {
						s.run(6 * time.Second)
						s.expect(h.agent == nil, "a clone has displaced a silent host with a task")
						s.commits(s.switchOff(old, forever))
						h.start()
					}
					s.demand(recoverWithin, "the replacement to register", func() bool { return h.agent != nil })
				}
				s.commits(s.restartTask(x.id, s.b, forever))
				for range s.rand.IntN(4) {
					pick(s.world, meanwhile...)(s, old)
				}
				mend := func() {}
				if s.chance(0.3) { // it reaches only routers, as if it knew of no replica that is left
					mend = s.part(nodesOf(old), nodesOf(s.stores...))
				}
				back()
				bound := max(2*time.Second, left+presence.Overdue+time.Second-s.now)
				s.demand(bound, "the old copy to stop", func() bool { return x.owner == nil })
				mend()
			})
		})
	}
}

func TestACloneNeverTakesTheNameOfALiveHost(t *testing.T) {
	direct(t, small, func(s stage) {
		x := s.start(s.a)
		f := s.chatter(s.connect(s.start(s.b), x), 100*ms)
		clone := s.twin(s.a)
		for i := range 10 {
			if i == 5 {
				s.a.pause()
			}
			s.demand(recoverWithin, "the clone to be refused", func() bool { return !clone.up })
			s.run(2 * time.Second)
			clone.start()
		}
		s.a.unpause()
		s.echoes(f)
		s.expect(x.host() == s.a, "the task has left its host")
	})
}

func TestOnlyAHostWhoseDatagramsDoNotPassIsUnready(t *testing.T) {
	for _, inbound := range []bool{false, true} {
		t.Run(fmt.Sprint("inbound ", inbound), func(t *testing.T) {
			direct(t, small, func(s stage) {
				s.start(s.a)
				unready := func() (ours, stores string) {
					for _, h := range s.hosts {
						var err error
						h.do(func(now time.Time) { err = h.agent.Ready(now) })
						if err != nil && !errors.Is(err, presence.ErrAsking) {
							ours += h.name
						}
						if l := s.leader(); l != nil && l.core.Machine.HostNamed(h.name).Unreachable {
							stores += h.name
						}
					}
					return ours, stores
				}
				are := func(want string) func() bool {
					return func() bool { ours, stores := unready(); return ours == want && stores == want }
				}
				s.demand(time.Second, "every host to be ready", are(""))
				for _, h := range []*hostNode{s.a, s.b} { // with a task, and without
					from, to := nodesOf(h), s.others(h.node)
					if inbound {
						from, to = to, from
					}
					mend := s.cut(from, to)
					s.demand(20*time.Second, "both ends to find it unready", are(h.name))
					mend()
					s.demand(5*time.Second, "it to be ready again", are(""))
				}
				for _, store := range s.stores {
					store.crash(false, goodDisk)
				}
				for range 400 {
					s.run(100 * ms)
					s.expect(are("")(), "a host is unready because the store is away")
				}
				for _, store := range s.stores {
					store.start()
				}
			})
		})
	}
}
