package namespaces

import (
	"os/exec"
	"slices"
	"testing"

	"perch.example/perch/internal/cli/local"
	"perch.example/perch/tests/internal/binary"
)

// The programs run under the earlier release's `perch run` throughout.
func TestUpgradeKeepsNamespacesAndConnections(t *testing.T) {
	upgradeNamespaces(t, "0.7", func(s *site) [][]*local.Node { return slices.Collect(slices.Chunk(s.Nodes(), 1)) })
}

// An earlier release does not roll, so each tier is stopped whole. Its agents' saved state must still open.
func TestUpgradeOpensTheNamespacesOfEveryRelease(t *testing.T) {
	for _, release := range []string{"0.3", "0.4", "0.5", "0.6"} {
		t.Run(release, func(t *testing.T) {
			upgradeNamespaces(t, release, func(s *site) [][]*local.Node {
				for _, n := range s.Replicas {
					if release == "0.3" {
						n.Command = append(n.Command, "--adopt-data")
					}
				}
				return [][]*local.Node{s.Replicas, slices.Concat(s.Routers, s.Hosts)}
			})
		})
	}
}

// upgradeNamespaces restarts each step's nodes together.
func upgradeNamespaces(t *testing.T, release string, steps func(*site) [][]*local.Node) {
	earlier, current := binary.Release(t, release), binary.Path
	need(t)
	binary.Path = earlier
	defer func() { binary.Path = current }()
	s := newSite(t, "", 0, 0, 1)
	s.moreKeys = []string{"scheduler.pem"} // which 0.3 needs
	server, peer := s.run(0), s.run(2)
	server.echo(7)
	f := s.flow(peer.dial(server.at(7)), 30)
	s.eventually("the task moves", s.succeeds("move", server.id.String(), "--to", s.Hosts[1].Name))
	before := must(s.store.GetTask(s.ctx, server.id))

	binary.Path, s.moreKeys = current, nil
	for _, nodes := range steps(s) {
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
	s.eventually("the upgrade is finished", s.succeeds("upgrade", "finish"))
	s.eventually("the task moves at the new version", func() bool { return s.tryMove(server.id, 1) == nil })
	f.flows()
	s.flow(s.run(2).dial(server.at(7)), 1).flows()
}

func (s *site) succeeds(args ...string) func() bool {
	return func() bool {
		return exec.Command(binary.Path, append(args, "--cluster", s.home.ClusterDir())...).Run() == nil
	}
}
