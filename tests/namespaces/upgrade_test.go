package namespaces

import (
	"slices"
	"testing"

	"perch.example/perch/internal/cli/local"
	"perch.example/perch/tests/internal/binary"
)

// It follows the steps in CHANGELOG.md. The programs run under the earlier release's `perch run` throughout.
func TestUpgradeKeepsNamespacesAndConnections(t *testing.T) {
	earlier, current := binary.Earlier(t), binary.Path
	need(t)
	binary.Path = earlier
	defer func() { binary.Path = current }()
	s := newSite(t, "", 0, 0, 1)
	s.moreKeys = []string{"scheduler.pem"} // which the earlier release needs
	server, peer := s.run(0), s.run(2)
	server.echo(7)
	f := s.flow(peer.dial(server.at(7)), 30)
	s.move(server.id, 1)
	before := must(s.store.GetTask(s.ctx, server.id))

	binary.Path, s.moreKeys = current, nil
	for _, nodes := range [][]*local.Node{s.Replicas, slices.Concat(s.Routers, s.Hosts)} {
		for _, n := range nodes {
			n.Stop()
			n.Command[slices.Index(n.Command, earlier)] = current
		}
		for _, n := range nodes {
			s.check(n.Start())
		}
		f.flows()
		if after := must(s.store.GetTask(s.ctx, server.id)); after.Mapping != before.Mapping {
			t.Fatalf("the task was %v and is %v", before, after)
		}
	}
	_, stall := f.read()
	t.Logf("the longest stall was %v", stall)

	s.eventually("the task moves", func() bool { return s.tryMove(server.id, 0) == nil })
	f.flows()
	s.flow(s.run(2).dial(server.at(7)), 1).flows()
}
