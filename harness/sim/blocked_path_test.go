package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/wire"
)

func TestAHostThatAnyNodeReachesIsNotSilent(t *testing.T) {
	for name, block := range map[string]func(s stage) (mend func()){
		"from the leader": func(s stage) func() { return s.cut(nodesOf(s.leader()), nodesOf(s.a)) },
		"to the leader":   func(s stage) func() { return s.cut(nodesOf(s.a), nodesOf(s.leader())) },
		"every replica":   func(s stage) func() { return s.part(nodesOf(s.a), nodesOf(s.stores...)) },
		"all but other hosts": func(s stage) func() {
			return s.part(nodesOf(s.a), append(nodesOf(s.stores...), nodesOf(s.routers...)...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, small, func(s stage) {
				x := s.start(s.a)
				mend := block(s)
				unreachable := func() bool { return s.leader().core.Machine.HostNamed(s.a.name).Unreachable }
				s.expect(!s.runUntil(presence.Overdue, unreachable), "the host was found unreachable")
				s.moves(x, s.b)

				mend()
				s.moves(x, s.a)
				s.run(time.Second)
				relayed := s.record(is[*wire.Relay])
				s.moves(x, s.b)
				s.expect(len(relayed.packets) == 0, "the path has healed, and %d datagrams were relayed", len(relayed.packets))
			})
		})
	}
}
