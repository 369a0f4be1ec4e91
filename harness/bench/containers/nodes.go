package containers

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	process "perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/sandbox"
	"perch.example/perch/internal/task/records"
)

// clientName is that of the network namespace from which a client host's connections come.
const clientName = "client"

// startNodes starts the site's nodes of some roles. It returns once the agents among them can take tasks.
func (s *site) startNodes(ctx context.Context, roles []role) error {
	return each(ctx, -1, s.own(roles...), func(ctx context.Context, m *machine) error {
		switch m.role {
		case replicaRole:
			return s.startReplica(ctx, m)
		case routerRole:
			return s.startNode(m, "router", "--data-dir", "/var/lib/perch")
		case hostRole:
			if err := s.startAgent(ctx, m, rackName(s.plan.Fleet.RackOf(m.index))); err != nil {
				return err
			}
			return m.StartContainerd(ctx)
		case clientRole:
			if err := s.startAgent(ctx, m, "clients"); err != nil {
				return err
			}
			_, err := m.Attach(ctx, s.keys, clientName)
			return err
		}
		return fmt.Errorf("%s runs no node", m.name)
	})
}

func (s *site) startNode(m *machine, args ...string) error {
	return m.SpawnThen(m.markNodeEnded, "node.log", slices.Concat(enginePrefix(s.Engine), []string{"nice", "-n", fmt.Sprint(process.Nice)}, s.nodeCommand(m, args...))...)
}

func (m *machine) markNodeEnded() { m.nodeEnded.Store(true) }

func (s *site) nodeCommand(m *machine, args ...string) []string {
	return slices.Concat([]string{"perch"}, args, []string{"--listen", m.locator().String(), "--cluster", s.keys})
}

func (s *site) startReplica(ctx context.Context, m *machine) error {
	const dirs = " --data-dir /var/lib/perch --runtime-dir /run/perch"
	if _, err := m.Run(ctx, s.nodeCommand(m, strings.Fields("store init"+dirs)...)...); err != nil {
		return err
	}
	return s.startNode(m, strings.Fields("store"+dirs)...)
}

func (s *site) startAgent(ctx context.Context, m *machine, rack string) error {
	if err := s.startNode(m, "host", "--name", m.name, "--rack", rack, "--namespaces", "--namespace-dir", sandbox.NamespaceDir, "--mover", "criu"); err != nil {
		return err
	}
	answers := func() bool {
		_, err := records.At(m.Inside(sandbox.NamespaceDir)).Hosts("")
		return err == nil
	}
	err := sandbox.Until(ctx, "it answers, or has ended", func() bool { return answers() || m.nodeEnded.Load() })
	if err != nil || m.nodeEnded.Load() {
		return fmt.Errorf("the agent of %s did not start; its log ends: %s", m.name, m.lastWords("node.log"))
	}
	return nil
}

// lastWords returns the end of a log on the machine's disk.
func (m *machine) lastWords(name string) []byte {
	log, _ := os.ReadFile(m.Path(name)) // It only adds to another error.
	return log[max(0, len(log)-500):]
}
