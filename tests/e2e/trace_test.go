package e2e

import (
	"encoding/json"
	"strings"
	"syscall"
	"testing"
)

// TestTroubleshooting follows docs/reference/monitoring.md.
func TestTroubleshooting(t *testing.T) {
	s := up(t)
	a, b := s.run("task", "create", "-q", "--host", "host-0"), s.run("task", "create", "-q", "--host", "host-1")
	s.run("move", b, "--to", "host-2")
	s.contains(s.run("trace", a, b), "Reachable, both ways.", "sender's cache", "-> host-2 (arrived")

	s.signal(s.node("host-2"), syscall.SIGKILL)
	s.contains(s.exits(exitFailed, "trace", a, b).stdout, "Not reachable.", "Cause: host host-2", "perch host off host-2")
	s.run("host", "off", "host-2")
	var report struct{ Findings []struct{ Kind string } }
	if out := s.exits(exitFailed, "trace", a, b, "--json").stdout; json.Unmarshal([]byte(out), &report) != nil || report.Findings[0].Kind != "task_lost" {
		t.Fatal(out)
	}
	s.run("task", "restart", b, "--host", "host-3")
	var story []string
	for _, r := range s.records(0, "task", "history", b) {
		story = append(story, r.Event+" "+r.Host)
	}
	if got := strings.Join(story, ", "); got != "task_created host-1, move_begun host-2, task_moved host-2, task_lost , task_restarted host-3" {
		t.Error(got)
	}
	s.contains(s.exits(exitRefused, "task", "history", "fd70:6572:6368::99").stderr, "no task")

	s.signal(s.node("replica-0"), syscall.SIGKILL)
	s.signal(s.node("replica-1"), syscall.SIGKILL)
	s.eventually("the trace misses the leader", func() bool { return strings.Contains(s.run("trace", a, b), "no replica in reach leads") })
	s.contains(s.exits(exitFailed, "status").stdout, s.node("router-0").Locator)

	s.signal(s.node("replica-2"), syscall.SIGKILL)
	s.contains(s.exits(exitFailed, "trace", a, b).stderr, "--via")
	s.contains(s.run("trace", a, b, "--via", s.node("router-0").Locator), "Reachable")
}
