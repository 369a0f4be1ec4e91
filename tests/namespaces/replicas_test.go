package namespaces

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/containernetworking/cni/libcni"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/tests/internal/binary"
)

func TestRunAndCNIFindTheReplicasThatTheirAgentKnows(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	stale := t.TempDir()
	for _, name := range []string{"ca.crt", "host.pem"} {
		s.check(os.Symlink(filepath.Join(s.home.ClusterDir(), name), filepath.Join(stale, name)))
	}
	gone := s.Hosts[0].Locator // where nothing takes connections
	s.check(os.WriteFile(filepath.Join(stale, "cluster.yaml"), fmt.Appendf(nil, "version: 1\nreplicas: [%q]\n", gone), 0o600))
	keys := must(cluster.Load(stale))
	s.eventually("the agent has left its note", func() bool { return len(s.machines[0].WithReplicas(keys).Replicas) > 1 })

	r := s.containerRuntime(0)
	r.network = must(libcni.NetworkConfFromBytes([]byte(strings.Replace(string(r.network.Bytes), s.home.ClusterDir(), stale, 1))))
	c := r.add("web")
	r.del(c)
	if state := must(s.store.GetTask(s.ctx, c.id)).State; state != client.TaskDeleted {
		t.Errorf("the container's task is %v", state)
	}

	must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: netns.Kind, Host: s.Hosts[0].Name, Name: "lent"}}}))
	for _, flag := range []string{"--name=own", "--address=lent"} {
		p := s.start(exec.Command(binary.Path, "run", "--cluster", stale, "--namespace-dir", s.machines[0].Dir(), flag, "true"))
		if s.exits(p, 0); strings.Contains(p.stderr.String(), "delete") {
			t.Errorf("with %s it said %s", flag, p.stderr.String())
		}
	}

	s.Hosts[0].Kill()
	if replicas := s.machines[0].WithReplicas(keys).Replicas; len(replicas) != 1 {
		t.Errorf("a dead agent's note gave %v", replicas)
	}
}
