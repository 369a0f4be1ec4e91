package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/internal/testkit/testnet"
)

// handOut has every node that runs load the directory's files.
func (s *site) handOut(except string) {
	s.Helper()
	for _, n := range s.Nodes {
		if n.Name != except {
			s.signal(n, syscall.SIGHUP)
		}
	}
	s.run("keys", "check", "--wait", "1m")
}

func TestAStageWaitsForTheNodesToHaveTheLast(t *testing.T) {
	s := up(t)
	s.run("keys", "add")
	for _, stage := range []string{"promote", "retire"} {
		s.contains(s.exits(exitFailed, "keys", stage, "--wait", "300ms").stderr, "nothing was changed")
		s.handOut("")
		s.run("keys", stage, "--wait", "1m")
		s.run("keys", stage) // a repeat asks nobody
	}
	s.handOut("")

	s.run("keys", "renew")
	s.contains(s.exits(exitFailed, "keys", "check", "--wait", "1s").stdout, "differs")
	s.handOut("")
}

func TestANodeThatIsStillReadingItsKeysHeedsAHangup(t *testing.T) {
	s := newShell(t)
	dir, at := filepath.Join(t.TempDir(), "keys"), testnet.Locators(2)
	s.run("keygen", dir, "--replicas", at[0].String())
	keys := filepath.Join(dir, "keys.yaml")
	text := must(os.ReadFile(keys))
	if err := errors.Join(os.Rename(keys, keys+".new"), syscall.Mkfifo(keys, 0o600)); err != nil {
		t.Fatal(err)
	}
	router := s.command("router", "--cluster", dir, "--listen", at[1].String())
	log := bufio.NewScanner(must(router.StderrPipe()))
	if err := router.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = router.Process.Kill(), router.Wait() }()

	pipe := must(os.OpenFile(keys, os.O_WRONLY, 0)) // This returns once the router has opened it too.
	if err := errors.Join(os.Rename(keys+".new", keys), router.Process.Signal(syscall.SIGHUP)); err != nil {
		t.Fatal(err)
	}
	_, _ = pipe.Write(text) // If that fails, the router has ended.
	_ = pipe.Close()
	for log.Scan() {
		if strings.Contains(log.Text(), "reloaded the keys") {
			return
		}
	}
	t.Errorf("the router ended: %v", router.Wait())
}

func TestAStreamFollowsARotation(t *testing.T) {
	s := up(t)
	stream := s.start("stream", s.run("task", "create", "--host", "host-0", "--quiet"))
	echo := func(text string) {
		t.Helper()
		fmt.Fprintln(stream.stdin, text)
		if got := stream.line(); got != text {
			t.Fatalf("sent %q, got %q", text, got)
		}
	}
	echo("before")
	for _, stage := range []string{"add", "promote", "retire", "renew"} {
		s.run("keys", stage)
		s.handOut("")
		echo(stage)
	}
	stream.stdin.Close()
	if code := stream.wait(); code != 0 || stream.stderr.String() != "" {
		t.Fatalf("stream exited %d: %s", code, &stream.stderr)
	}
	s.contains(s.run("keys", "check", "--wait", "1m"), fmt.Sprint("All ", len(s.Nodes), " nodes")) // it has left the cluster
}

func TestAHostThatMissedARotationIsStillFenced(t *testing.T) {
	s := up(t)
	s.run("task", "create", "--host", "host-0")
	away := s.node("host-0")
	s.signal(away, syscall.SIGSTOP)
	defer func() { _ = syscall.Kill(away.PID, syscall.SIGCONT) }()
	s.fillSocket(away) // a fence that waited there would not have crossed a cut
	s.run("host", "off", "host-0")
	s.run("keys", "add")
	for _, stage := range []string{"promote", "retire"} {
		s.handOut(away.Name)
		s.run("keys", stage, "--wait", "1m")
	}
	s.handOut(away.Name)
	s.signal(away, syscall.SIGCONT)
	s.eventually("its agent stops", func() bool { return !away.alive() })
}

func (s *site) fillSocket(n node) {
	conn := must(net.Dial("udp4", n.Locator))
	defer conn.Close()
	for _, size := range []int{1400, 1} {
		for range 30_000 {
			must(conn.Write(make([]byte, size)))
		}
	}
}
