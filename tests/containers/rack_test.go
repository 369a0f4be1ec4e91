package containers

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/harness/bench"
	"perch.example/perch/harness/judge"
	"perch.example/perch/tests/internal/binary"
)

// playRack drains one of some hosts, and fails if anything was lost.
func playRack(t *testing.T, fleet, containers string, programs ...string) *bench.Report {
	return playScenario(t, rackScenario(fleet, containers), playRackYAML, programs...)
}

const playRackYAML = `exec "$0" bench rack.yaml --report report.json`

func rackScenario(fleet, containers string) string {
	return fmt.Sprintf("{duration: 6m, fleet: {hosts_per_rack: 1, routers: 1, %s}, traffic: {zipf: 1}, containers: {after: 1s, %s}, events: [{at: 0s, drain: {rack: 0, then: kill, when: drained}}]}",
		fleet, containers)
}

// prepareBenchmark skips a test that lacks programs, and returns a directory for it.
func prepareBenchmark(t *testing.T, programs ...string) string {
	need(t)
	for _, program := range append(programs, "tc") {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	t.Parallel()
	return t.TempDir()
}

// runBenchmark returns the output of a script, in which $0 is perch.
func runBenchmark(t *testing.T, dir, script string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*hung)
	defer cancel()
	// Its disks are in memory, since syncing the images would hold up other tests' stores.
	cmd := exec.CommandContext(ctx, "unshare", "--mount", "--net", "sh", "-ec",
		"mkdir disks; mount -t tmpfs tmpfs disks; export TMPDIR=$PWD/disks\n"+script, binary.Path)
	cmd.Dir, cmd.Cancel = dir, func() error { return cmd.Process.Signal(os.Interrupt) }
	return cmd.CombinedOutput()
}

// playScenario runs a script that plays rack.yaml into report.json, and fails if anything was lost. $0 is perch.
func playScenario(t *testing.T, scenario, script string, programs ...string) *bench.Report {
	dir := prepareBenchmark(t, programs...)
	must(0, os.WriteFile(filepath.Join(dir, "rack.yaml"), []byte(scenario), 0o600))
	out, failure := runBenchmark(t, dir, script)
	text, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	var r bench.Report
	if err := json.Unmarshal(text, &r); err != nil {
		t.Fatalf("%v\n%s", failure, out)
	}
	// A busy machine may stall anything.
	if r.Violations != (judge.Violations{Stalled: r.Violations.Stalled}) || r.Messages.Echoed == 0 {
		t.Fatalf("%s", out)
	}
	t.Logf("%s", out)
	return &r
}

// The exit code is left out, since it is 1 after a long stall, which a busy machine may cause.
func TestTheDemoMovesARealServer(t *testing.T) {
	out, _ := runBenchmark(t, prepareBenchmark(t, "redis-server", "bridge"), `"$0" demo server || :; echo "left on disk: [$(ls -A disks)]"`)
	for _, said := range []string{"redis moved from host-0 to host-1", "every value read back right", "its pause", "left on disk: []"} {
		if !strings.Contains(string(out), said) {
			t.Fatalf("the demo does not say %q:\n%s", said, out)
		}
	}
}

// The images of the JVM and Node would take longer to install than all the rest.
func TestTheBenchmarkDrainsMixedPrograms(t *testing.T) {
	groups := ""
	for _, program := range []string{"redis", "redis-aof", "memcached", "sqlite"} {
		groups += fmt.Sprintf("{name: %s, program: %[1]s, count: 1, data: 2MiB, volume: 1MiB, connections: 2, rate: 50},", program)
	}
	r := playRack(t, "hosts: 2, tasks: 4, store_replicas: 1", "groups: ["+groups+"]", "redis-server", "memcached", "python3")
	if c := r.Containers; len(c.Moves) != 4 || len(r.StallByGroup) != 4 || min(c.CopyBytes, c.SentBytes) < 4*3<<20 {
		t.Errorf("it measured %+v, and %v", c, r.StallByGroup)
	}
}

func TestTheBenchmarkKillsInMidCopy(t *testing.T) {
	for _, victim := range []string{"target", "leader"} {
		t.Run(victim, func(t *testing.T) {
			r := playRack(t, "hosts: 3, tasks: 1",
				"link: 100Mbit, interrupt: "+victim+", groups: [{name: db, program: redis-aof, count: 1, data: 4MiB, rate: 50}]", "redis-server")
			if r.Moves.Committed+r.Streams.Excused == 0 {
				t.Errorf("the moves were %+v", r.Moves)
			}
		})
	}
}

// Three workers hold two sources, two targets and all else, on a network of ordinary packets. A target is lost before
// the drain, and the leader and a router as it starts. The workers have only a pack's tools.
func TestTheBenchmarkDrainsOnWorkers(t *testing.T) {
	r := playScenario(t, `{duration: 6m, fleet: {hosts: 4, hosts_per_rack: 2, tasks: 2, routers: 2}, traffic: {zipf: 1},
		containers: {after: 1s, client_hosts: 2, groups: [{name: db, program: redis-aof, count: 2, data: 2MiB, volume: 1MiB, rate: 50}]},
		events: [{at: 1s, drain: {rack: 0, then: kill, when: drained}}, {at: 0s, hog: {loops: 1, for: 100ms}},
			{at: 1s, kill: {nodes: "store:leader"}}, {at: 1s, kill: {nodes: "router:0"}}, {at: 0s, kill: {nodes: "host:3"}}]}`,
		`ip link set lo up mtu 1500; "$0" bench key key; "$0" bench pack disks/pack
		perch=$PWD/disks/pack/bin/perch PATH=/usr/bin:/bin
		for n in 2 3 4; do
			mkfifo log$n
			setpriv --pdeathsig TERM "$perch" bench worker --listen 127.0.0.$n:7399 --key key 2>log$n & workers="$workers $!"
			eval "exec $((n+1))<log$n"; read listening <&$((n+1))
		done
		trap 'kill $workers; wait' EXIT
		"$perch" bench rack.yaml --report report.json --engine criu --key key --workers 127.0.0.2:7399,127.0.0.3:7399,127.0.0.4:7399`,
		"redis-server", "memcached", "javac", "node", "python3", "bridge", "patchelf", "setpriv")
	var placed []string
	for _, w := range r.Workers {
		placed = append(placed, fmt.Sprint(w.MTU, w.Nodes[len(w.Nodes)-2:]))
	}
	if got := fmt.Sprint(placed); got != "[1450 [host-0 host-1] 1450 [host-2 host-3] 1450 [client-0 client-1]]" || len(r.Machines) != 3 {
		t.Errorf("the workers had %s, and the clocks %+v", got, r.Machines)
	}
	c := r.Containers
	if len(c.Moves) != 2 || c.Moves[0].To != "host-2" || c.Moves[1].To != "host-2" || r.Stall.N < 8 || r.Streams.Excused > 0 {
		t.Errorf("the moves were %+v, the stalls %+v, and the streams %+v", c.Moves, r.Stall, r.Streams)
	}
	for _, m := range c.Moves {
		if m.Engine != client.CRIU || m.NotStandby != "" {
			t.Errorf("CRIU was asked for, and a move was %+v", m)
		}
	}
	if c.SentBytes < 2*3<<20 || c.SourceWork.Execs == 0 || c.TargetWork.Execs == 0 || r.MoveCPU == nil || r.Floor.ClientLate.N == 0 {
		t.Errorf("it measured %+v, %+v and %+v", c, r.MoveCPU, r.Floor)
	}
}

func TestTheBenchmarkSaysWhyAnAgentDidNotStart(t *testing.T) {
	need(t)
	t.Parallel()
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "criu"), []byte("#!/bin/sh\nexit 1\n"), 0o700))
	must(0, os.WriteFile(filepath.Join(dir, "rack.yaml"), []byte(`{duration: 1m, fleet: {hosts: 1, tasks: 1, store_replicas: 1, routers: 1},
		containers: {groups: [{name: db, program: redis, count: 1, data: 1MiB, rate: 1}]}}`), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary.Path, "bench", "rack.yaml")
	cmd.Dir, cmd.Cancel = dir, func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.Env = append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"))
	out, err := cmd.CombinedOutput()
	if !strings.Contains(string(out), "did not start") || !strings.Contains(string(out), filepath.Join(dir, "criu")) {
		t.Errorf("%v\n%s", err, out)
	}
}

// The main job is a drain of thousands, so what one move costs is multiplied. Times vary too much for a test, but these
// counts do not. Each limit is a little over today's cost: lower it when a move becomes cheaper, and raise it only for a reason.
func TestWhatEachMoveOfADrainCosts(t *testing.T) {
	t.Parallel()
	for engine, limits := range map[client.Engine]costLimits{
		client.CRIU: {leastSourceExecs: 8, sourceLoads: 18, targetLoads: 9},
		// Each mover loads the engine's programs and the witness's, and the source starts no CRIU.
		client.Standby: {leastSourceExecs: 4, sourceLoads: 34, targetLoads: 24},
	} {
		t.Run(string(engine), func(t *testing.T) { checkCosts(t, engine, limits) })
	}
}

// costLimits are those that differ between engines.
type costLimits struct{ leastSourceExecs, sourceLoads, targetLoads float64 }

func checkCosts(t *testing.T, engine client.Engine, limits costLimits) {
	const count = 8
	scenario := rackScenario(fmt.Sprintf("hosts: 2, tasks: %d, store_replicas: 1", count),
		fmt.Sprintf("groups: [{name: redis, program: redis, count: %d, data: 8MiB, volume: 1MiB, connections: 2, rate: 20}]", count))
	r := playScenario(t, scenario, playRackYAML+" --engine "+string(engine), "redis-server")
	if r.Moves.Committed != count || r.Moves.Asked != count || len(r.Unchecked) > 0 {
		t.Fatalf("the moves were %+v, and these were not checked: %q", r.Moves, r.Unchecked)
	}
	const oneMover = 4.5 / count // since as few as one may serve all the moves
	costs := r.Containers
	for _, c := range []struct {
		what              string
		got, least, limit float64
	}{
		{"programs started at the source", float64(costs.SourceWork.Execs) / count, limits.leastSourceExecs, 16},
		{"programs started at the target", float64(costs.TargetWork.Execs) / count, 6, 12},
		{"BPF programs loaded at the source", float64(costs.SourceWork.BPFLoads) / count, oneMover, limits.sourceLoads},
		{"BPF programs loaded at the target", float64(costs.TargetWork.BPFLoads) / count, oneMover, limits.targetLoads},
		{"copies of the container sent", float64(costs.SentBytes) / float64(costs.CopyBytes), 0.75, 1.5},
	} {
		t.Logf("%s, for each move: %.2f", c.what, c.got)
		// A count far under its limit means that the counter is broken, or that the limit guards nothing.
		if c.got > c.limit || c.got < c.least {
			t.Errorf("%s, for each move: %.2f, want from %.2f to %.2f", c.what, c.got, c.least, c.limit)
		}
	}
}
