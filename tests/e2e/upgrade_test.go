package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/tests/internal/binary"
)

// Release 0.3 speaks wire format 1, so each tier is replaced whole, as in CHANGELOG.md.
func TestUpgradeOpensAClusterOf03(t *testing.T) {
	sh := newShell(t)
	sh.binary = binary.Release(t, "0.3")
	s, old := &busySite{site: upIn(sh), ctx: t.Context(), restarted: map[string]*process{}}, new(*sh)
	sh.binary = binary.Path
	s.api = must(client.New(client.Config{Cluster: must(cluster.Load(s.Cluster)), Role: cluster.Admin, Patience: client.Forever}))
	defer s.api.Close()

	old.run("task", "create", "--count", "300")
	tasks := slices.Sorted(maps.Keys(s.tasks()))
	old.run("task", "delete", tasks[299].String())
	old.run("drain", "host-3")
	moved := old.records(0, "move", tasks[0].String(), "--request-id", "before-the-upgrade")[0]
	stream, lines := old.start("stream", tasks[0].String()), 0
	oldStreamFlows := func() {
		t.Helper()
		lines++
		fmt.Fprintln(stream.stdin, lines)
		if got := stream.line(); got != fmt.Sprint(lines) {
			t.Fatalf("the old release's stream sent %d, and got %q", lines, got)
		}
	}
	oldStreamFlows()
	before := s.tasks()
	old.run("backup", "save", filepath.Join(t.TempDir(), "backup"))

	// The store goes first, and hosts keep forwarding meanwhile.
	replicas := s.role("replica")
	for i := range replicas {
		replicas[i].Command = append(replicas[i].Command, "--adopt-data")
	}
	s.restartAll(replicas, syscall.SIGTERM)
	if after := s.tasks(); !maps.Equal(before, after) {
		t.Fatalf("the tasks were\n%v\nand are\n%v", before, after)
	}
	if again := s.records(0, "move", tasks[0].String(), "--request-id", "before-the-upgrade")[0]; again != moved {
		t.Errorf("a repeated request gave %+v, and first gave %+v", again, moved)
	}
	oldStreamFlows()
	stream.stop(syscall.SIGINT)

	// Tasks that lived in an agent end with it, and run again under their addresses.
	s.restartAll(slices.Concat(s.role("router"), s.role("host")), syscall.SIGTERM)
	s.eventually("the agents have registered", func() bool {
		return len(s.records(0, "task", "list", "--state", "lost")) == len(tasks)-1
	})
	for _, id := range tasks[:299] {
		must(s.api.RestartTask(s.ctx, client.RestartRequest{ID: id}))
	}
	if cordoned := s.records(0, "host", "list", "--state", "cordoned"); len(cordoned) != 1 || cordoned[0].Name != "host-3" {
		t.Errorf("host-3 was drained, and the cordoned hosts are %+v", cordoned)
	}
	s.awaitHealth()

	busy := makeBusy(s.site)
	busy.restarted = s.restarted
	busy.talkTo(tasks[:12]...)
	s.run("uncordon", "host-3")
	s.run("drain", "--rack", "rack-0")
	old.run("task", "delete", old.run("task", "create", "--quiet")) // earlier clients of the API still work
	busy.streamsFlow()

	s.finishUpgrade()

	// What the two releases wrote in turn is all there after a crash.
	before = s.tasks()
	s.restartAll(slices.Concat(s.role("replica"), s.role("router")), syscall.SIGKILL)
	s.awaitHealth()
	if after := s.tasks(); !maps.Equal(before, after) {
		t.Errorf("the tasks were\n%v\nand are\n%v", before, after)
	}
	busy.streamsFlow()
}

// restartAll stops some nodes, and then starts them on this build.
func (s *busySite) restartAll(nodes []node, signal syscall.Signal) {
	for _, n := range nodes {
		s.end(n, signal)
	}
	for _, n := range nodes {
		s.launch(n)
	}
}
