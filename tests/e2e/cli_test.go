package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/internal/testkit/testnet"
)

func TestStreamSurvivesMovesAndADrain(t *testing.T) {
	s := up(t)
	s.run("task", "create", "--count", "20", "--rack", "rack-0")
	task := s.run("task", "create", "--host", "host-0", "--quiet")
	stream := s.start("stream", task)
	echo := func(text string) {
		t.Helper()
		fmt.Fprintln(stream.stdin, text)
		if got := stream.line(); got != text {
			t.Fatalf("sent %q, got %q", text, got)
		}
	}
	echo("at home")
	s.contains(s.run("move", task, "--to", "host-1"), "from host-0 to host-1")
	echo("after a move")

	events := make(map[string]int)
	records := s.records(0, "drain", "--rack", "rack-0")
	for _, r := range records {
		events[r.Event]++
	}
	if last := records[len(records)-1]; last.Moved != 21 || events["move_ended"] < 21 || events["host_safe"] != 2 {
		t.Fatalf("the drain ended with %+v after %v", last, events)
	}
	for _, name := range []string{"host-0", "host-1"} {
		s.signal(s.node(name), syscall.SIGKILL)
		s.contains(s.run("host", "off", name), "0 tasks lost")
	}
	echo("after the rack is off")
	stream.stdin.Close()
	if code := stream.wait(); code != 0 {
		t.Fatalf("stream exited %d: %s", code, &stream.stderr)
	}
	if got := s.records(0, "task", "list"); len(got) != 21 || len(s.records(0, "task", "list", "--rack", "rack-0")) != 0 {
		t.Fatalf("the tasks are %+v", got)
	}
	s.awaitHealth()
}

func TestStreamCarriesAnyLine(t *testing.T) {
	s := up(t)
	task := s.run("task", "create", "--quiet")
	input := "first\n\n" + strings.Repeat("x", 1<<20) + "\n" + strings.Repeat("line\n", 20_000) + "\x1b[2J\xff\n"
	if r := s.try(input, "stream", task, "--raw"); r.code != 0 || r.stdout != input {
		t.Errorf("exit %d, %d bytes of %d: %s", r.code, len(r.stdout), len(input), r.stderr)
	}
	if r := s.try("a\tb\x1b[2J", "stream", task); r.stdout != "a\tb\\x1b[2J\n" {
		t.Errorf("%+v", r)
	}
	r := s.try("kept\n"+strings.Repeat("x", 2<<20), "stream", task)
	if r.code != exitFailed || r.stdout != "kept\n" || !strings.Contains(r.stderr, "line 2") {
		t.Errorf("a line over the limit: %+v", r)
	}
	s.run("task", "delete", task)
	s.contains(s.exits(exitRefused, "stream", task).stderr, "deleted")
}

func TestGuardsAndRequestIDs(t *testing.T) {
	s := up(t)
	create := []string{"task", "create", "--host", "host-0", "--request-id", "once"}
	task := s.records(0, create...)[0]
	if again := s.records(0, create...)[0]; again != task || len(s.records(0, "task", "list")) != 1 {
		t.Fatalf("%+v was created again as %+v", task, again)
	}
	version := strconv.FormatUint(task.Version, 10)
	s.run("move", task.Address, "--to", "host-1", "--expect-version", version)
	s.contains(s.exits(exitRefused, "move", task.Address, "--exclude-rack", "rack0").stderr, `no rack "rack0"`)
	s.contains(s.exits(exitRefused, "drain", "host-1", "--exclude-rack", "rack-0,rack1").stderr, `no rack "rack1"`)
	s.contains(s.exits(0, "task", "list", "--host", "host1").stderr, `no host "host1"`)
	if r := s.exits(0, "task", "list", "--rack", "rack-1"); r.stderr != "" {
		t.Errorf("an empty rack: %s", r.stderr)
	}
	s.run("cordon", "--rack", "rack-1")
	for reason, args := range map[string][]string{
		"version_mismatch": {"task", "delete", task.Address, "--expect-version", version},
		"no_target":        {"move", task.Address, "--to", "host-2"},
		"not_found":        {"drain", "--rack", "rack-9"},
		"wrong_state":      {"task", "restart", task.Address},
		"conflict":         {"move", task.Address, "--request-id", "once"},
		"invalid":          {"task", "create", "--count", "100001"},
	} {
		if r := s.records(exitRefused, args...)[0]; r.Outcome != "refused" || r.Reason != reason {
			t.Errorf("perch %q: %+v, want %s", args, r, reason)
		}
	}
	if cordoned := s.records(0, "host", "list", "--state", "cordoned"); len(cordoned) != 2 {
		t.Errorf("cordoned: %+v", cordoned)
	}
	s.run("uncordon", "host-2")
	s.run("move", task.Address, "--to", "host-2")
}

func TestLostTaskIsReportedAndRestarted(t *testing.T) {
	s := up(t)
	task, other := s.run("task", "create", "-q", "--host", "host-0"), s.run("task", "create", "-q", "--host", "host-1")
	s.signal(s.node("host-0"), syscall.SIGKILL)
	s.exits(exitAborted, "move", other, "--to", "host-0")
	s.contains(s.run("host", "off", "host-0"), "1 task lost")
	s.contains(s.exits(exitFailed, "status").stdout, "Attention: 1 task lost")
	s.contains(s.run("status", "--servers"), "Attention: 1 task lost")
	if r := s.records(0, "task", "restart", task)[0]; r.Address != task || r.Epoch != 2 || r.State != "running" {
		t.Fatalf("restarted as %+v", r)
	}
	s.contains(s.try("again", "stream", task).stdout, "again")
	s.awaitHealth()
}

func TestRefusedAndUnknownWithoutMajority(t *testing.T) {
	s := up(t)
	task := s.run("task", "create", "-q", "--host", "host-0")
	stream := s.start("stream", task)
	fmt.Fprintln(stream.stdin, "before")
	stream.line()

	majority := []node{s.node("replica-0"), s.node("replica-1")}
	for _, n := range majority {
		s.signal(n, syscall.SIGKILL)
	}
	s.eventually("status reports no leader", func() bool {
		r := s.try("", "status")
		return r.code == exitFailed && strings.Contains(r.stdout, "moves are refused")
	})
	s.exits(exitRefused, "move", task, "--to", "host-1", "--patience", "300ms")
	repeatable := []string{"move", task, "--to", "host-2", "--request-id", "mine"}
	s.contains(s.exits(exitUnknown, append(repeatable, "--patience", "300ms")...).stderr, "--request-id mine")
	fmt.Fprintln(stream.stdin, "still forwarding")
	s.contains(stream.line(), "still forwarding")

	for _, n := range majority {
		s.start(n.Command[1:]...)
	}
	s.awaitHealth()
	s.contains(s.run(repeatable...), "from host-0 to host-2")
}

func TestDrainAndWatchOutliveTheLeader(t *testing.T) {
	s := up(t)
	const tasks = 30
	first := s.records(0, "task", "create", "--count", fmt.Sprint(tasks), "--rack", "rack-0")[0]
	watch := s.start("watch", "--after", fmt.Sprint(first.Version-1), "--patience", "1m")
	revision, _ := strconv.Atoi(strings.Fields(watch.line())[0])
	leader := s.leader()
	drain := s.start("drain", "--rack", "rack-0", "--over", "2s", "--patience", "1m")
	drain.line()
	s.signal(leader, syscall.SIGSTOP) // as silent as a machine without power

	for moved := 0; moved < tasks; {
		line := watch.line()
		if revision++; strings.Fields(line)[0] != fmt.Sprint(revision) {
			t.Fatalf("got %q, want revision %d", line, revision)
		}
		moved += strings.Count(line, "task moved")
	}
	s.contains(string(must(io.ReadAll(drain.stdout))), "30 tasks moved, 0 lost")
	if drained, watched := drain.wait(), watch.stop(os.Interrupt); drained != 0 || watched != 0 {
		t.Errorf("drain exited %d, and watch %d", drained, watched)
	}
}

func TestInterruptedDrainResumes(t *testing.T) {
	s := up(t)
	s.run("task", "create", "--count", "10", "--host", "host-0")
	args := []string{"drain", "host-0", "--to", "host-3", "--over", "5s"}
	drain := s.start(args...)
	drain.line()
	if code := drain.stop(os.Interrupt); code != exitUnknown {
		t.Fatalf("exit %d: %s", code, &drain.stderr)
	}
	words := strings.Fields(drain.stderr.String())
	s.contains(s.run(append(args, words[len(words)-2:]...)...), "10 tasks moved", "host-0 is safe")
	if got := s.records(0, "task", "list", "--host", "host-3"); len(got) != 10 {
		t.Errorf("the target has %+v", got)
	}
}

func TestUpLeavesNothingBehind(t *testing.T) {
	for name, stop := range map[string]func(*site){
		"down":      func(s *site) { s.run("down") },
		"interrupt": func(s *site) { s.up.stop(os.Interrupt) },
		"kill":      func(s *site) { s.up.stop(os.Kill) },
	} {
		t.Run(name, func(t *testing.T) {
			s := up(t)
			s.contains(s.exits(exitFailed, "up", "--detach").stderr, "already running")
			s.run("task", "create")
			stop(s)
			if code := s.up.wait(); code != 0 && name != "kill" {
				t.Errorf("up exited %d: %s", code, &s.up.stderr)
			}
			s.eventually("every node is gone", func() bool { return !slices.ContainsFunc(s.Nodes, node.alive) })
			s.contains(s.exits(exitFailed, "status").stderr, "perch up")

			defer s.run("down")
			s.contains(s.run("up", "--detach", "--replicas", "1", "--racks", "1"), "Ready")
			if tasks := s.records(0, "task", "list"); len(tasks) != 0 {
				t.Errorf("a new cluster has %+v", tasks)
			}
		})
	}
}

func TestUpKeepsFilesThatAreNotItsOwn(t *testing.T) {
	s := newShell(t)
	keys := filepath.Join(strings.TrimPrefix(s.env[0], "PERCH_HOME="), "local", "cluster")
	s.run("keygen", keys, "--replicas", testnet.Locators(1)[0].String())
	s.contains(s.exits(exitFailed, "up").stderr, "not a local cluster's")
	if _, err := os.Stat(filepath.Join(keys, "ca.key")); err != nil {
		t.Fatal(err)
	}
}

// TestClusterByHand follows docs/reference/cli.md.
func TestClusterByHand(t *testing.T) {
	s := newShell(t)
	dir, at := t.TempDir(), testnet.Locators(4)
	keys := filepath.Join(dir, "keys")
	s.run("keygen", keys, "--replicas", at[0].String())
	s.contains(s.exits(exitFailed, "keygen", keys, "--replicas", at[0].String()).stderr, "never replaced")
	s.env = append(s.env, "PERCH_CLUSTER="+keys)
	disk := []string{"--listen", at[0].String(), "--data-dir", filepath.Join(dir, "data"), "--runtime-dir", filepath.Join(dir, "run")}
	s.run(append([]string{"store", "init"}, disk...)...)

	// Nodes may start in any order.
	nodes := []*process{
		s.start("host", "--listen", at[2].String(), "--name", "a", "--rack", "r1"),
		s.start("host", "--listen", at[3].String(), "--name", "b", "--rack", "r2"),
		s.start("router", "--listen", at[1].String()),
		s.start(append([]string{"store"}, disk...)...),
	}
	s.awaitHealth()
	s.eventually("both hosts have registered", func() bool { return len(s.records(0, "host", "list")) == 2 })
	task := s.run("task", "create", "-q", "--host", "a")
	s.contains(s.run("move", task), "from a to b")

	const rack = "r\u202e\u009b1" // would control a terminal
	for _, args := range [][]string{{"cordon", "--rack", rack}, {"cordon", "--json", rack}, {rack}, {"task", "list", "--" + rack}} {
		if r := s.try("", args...); r.code == 0 || strings.ContainsAny(r.stdout+r.stderr, "\u202e\u009b") {
			t.Errorf("perch %q: %+q", args, r.stdout+r.stderr)
		}
	}

	s.exits(exitUsage, "store", "vouch", at[0].String())
	s.exits(exitRefused, "store", "vouch", at[0].String(), "--accept-data-loss") // it is not waiting
	for _, p := range slices.Backward(nodes) {                                   // the store first, or it would hear that the hosts are off
		if code := p.stop(syscall.SIGTERM); code != 0 {
			t.Errorf("%v exited %d: %s", p.Args, code, &p.stderr)
		}
	}
	s.exits(exitFailed, append([]string{"store", "init"}, disk...)...)
	s.start(append([]string{"store"}, disk...)...)
	s.run("store", "reconcile", "--take-over", "--wait", "1m") // no node is left to show that it was not replaced
	s.contains(s.run("task", "get", task, "--patience", "1m"), at[3].String())
}

func TestVouchRestartsAStoreThatWaits(t *testing.T) {
	s := up(t)
	task := s.run("task", "create", "-q", "--host", "host-0")
	survivor := s.leader()
	var replicas []node
	for _, n := range s.Nodes {
		if n.Role == "replica" {
			s.signal(n, syscall.SIGKILL)
			replicas = append(replicas, n)
		}
	}
	for _, n := range replicas {
		if n.Name != survivor.Name { // its disk is lost
			if err := os.RemoveAll(filepath.Join(filepath.Dir(s.Cluster), "nodes", n.Name)); err != nil {
				t.Fatal(err)
			}
		}
		s.start(n.Command[1:]...)
	}
	s.eventually("status asks for an operator's word", func() bool { return strings.Contains(s.try("", "status").stdout, "vouch") })
	s.exits(exitRefused, "move", task, "--patience", "300ms")
	if answer := s.run("store", "vouch", survivor.Locator, "--accept-data-loss", "--json"); !strings.Contains(answer, "leader") && !strings.Contains(answer, "follower") {
		t.Errorf("the vouch returned before it had had its effect: %s", answer)
	}
	s.run("store", "reconcile", "--wait", "1m")
	s.run("store", "reopen")
	s.awaitHealth()
	s.run("move", task)
}
