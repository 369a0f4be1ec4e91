package sim

import (
	"testing"

	"perch.example/perch/internal/mapping/presence"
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
				defer block(s)()
				unreachable := func() bool { return s.leader().core.Machine.HostNamed(s.a.name).Unreachable }
				s.expect(!s.runUntil(presence.Overdue, unreachable), "the host was found unreachable")
				s.moves(x, s.b)
			})
		})
	}
}
