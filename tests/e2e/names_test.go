package e2e

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// resolve asks one router, and returns the address, "none" or "failed".
func (s *site) resolve(router int, network, name string) string {
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, s.DNS[router])
	}}
	found, err := resolver.LookupNetIP(s.Context(), "ip", name+".perch.internal.")
	if e, ok := errors.AsType[*net.DNSError](err); ok && e.IsNotFound {
		return "none"
	} else if err != nil {
		return "failed"
	}
	return found[0].String()
}

func (s *site) awaitName(name, want string) {
	s.Helper()
	s.eventually(name+" resolves to "+want, func() bool { return s.resolve(0, "udp", name) == want && s.resolve(1, "tcp", name) == want })
}

func TestNames(t *testing.T) {
	s := up(t)
	blue := strings.TrimSpace(s.run("task", "create", "-q", "--name", "DB.prod", "--host", "host-0"))
	green := strings.TrimSpace(s.run("task", "create", "-q", "--name", "green", "--host", "host-0"))
	s.contains(s.exits(3, "task", "create", "--name", "db.prod").stderr, blue)
	s.exits(2, "task", "create", "--name", "10.0.0.1")
	s.exits(3, "move", "nobody")
	s.contains(s.exits(3, "task", "history", "nobody").stderr, "no task is named")
	s.run("move", "db.prod.perch.internal", "--to", "host-2")
	s.contains(s.run("task", "get", "db.prod"), blue, "host-2", "db.prod")
	s.contains(s.run("task", "list"), "db.prod", "green")
	s.contains(s.run("trace", "green", "db.prod"), blue)
	s.contains(s.try("hello\n", "stream", "green").stdout, "hello")
	s.awaitName("db.prod", blue)

	watch := s.start("watch", "db.prod", "--after", "0")
	s.contains(watch.line(), "task created", blue, "db.prod")
	s.run("task", "name", "green", "db.prod", "--take")
	for line := ""; !strings.Contains(line, "task named"); {
		line = watch.line()
		s.contains(line, blue)
	}
	s.contains(s.run("task", "history", "db.prod"), "green", "task named", "db.prod")
	s.awaitName("db.prod", green)
	s.awaitName("green", "none")
	s.run("host", "off", "host-0")
	s.run("task", "restart", "db.prod")
	s.run("task", "name", blue, "old")
	plan := filepath.Join(s.TempDir(), "plan.yaml")
	must(0, os.WriteFile(plan, []byte("plan: [{address: old, to: host-3}]"), 0o600))
	s.contains(s.run("drain", "host-2", "--plan", plan, "--json"), `"name":"old"`)
	s.contains(s.run("task", "get", "old"), "host-3")
	s.run("task", "delete", "old")
	s.awaitName("old", "none")

	for _, n := range s.Nodes[:2] {
		s.signal(n, syscall.SIGKILL)
	}
	s.awaitName("db.prod", green)
	s.contains(s.run("task", "history", "db.prod"), "task restarted")

	// A router with nobody to catch up from has its saved table, which may be old.
	last := s.node("router-0")
	for _, n := range []node{s.Nodes[2], s.node("router-1"), last} {
		s.signal(n, syscall.SIGKILL)
	}
	s.start(last.Command[1:]...)
	s.eventually("the router listens", func() bool {
		conn, err := net.Dial("tcp", s.DNS[0])
		return err == nil && conn.Close() == nil
	})
	for _, name := range []string{"db.prod", "green", "nobody"} {
		if got := s.resolve(0, "udp", name); got != "failed" {
			t.Errorf("a stranded router resolves %s to %s", name, got)
		}
	}
}
