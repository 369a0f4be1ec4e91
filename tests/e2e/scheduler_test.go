package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// The example's rules are at most one task of a service on a host, capacity tasks on a host, and one task of a service in motion.
const (
	services = 12
	capacity = 14
)

// A scheduled is a cluster in which every service has a task on each host of rack-0, and only a careful plan has room for them.
type scheduled struct {
	*busySite
	python  *shell
	args    []string
	service map[addr.ID]string
}

func upScheduled(t *testing.T) *scheduled {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the example scheduler needs python3")
	}
	s := &scheduled{busySite: upBusy(t), service: make(map[addr.ID]string)}
	s.python = &shell{t, os.Environ(), python}
	s.newNode("host-4", "host", "host", "--name", "host-4", "--rack", "rack-2", "--cordon", "new")
	s.awaitStatus("6 hosts (1 cordoned")
	s.run("uncordon", "host-4", "--reason", "new")
	for _, on := range []string{"host-0", "host-1"} {
		for i, id := range s.create(services, on) {
			s.service[id] = fmt.Sprint("service-", i)
			s.talkTo(id)
		}
	}
	for i, id := range s.create(services/2, "host-4") { // levelling the counts would put their twins here too
		s.service[id] = fmt.Sprint("service-", i)
	}
	s.create(5, "host-2")
	s.run("cordon", "sender")
	file := filepath.Join(t.TempDir(), "services.json")
	s.check(os.WriteFile(file, must(json.Marshal(s.service)), 0o600))
	var replicas []string
	for _, n := range s.role("replica") {
		replicas = append(replicas, n.Locator)
	}
	s.args = []string{"../../examples/scheduler/scheduler.py", "rack-0", "--keys", s.Cluster, "--replicas", strings.Join(replicas, ","),
		"--services", file, "--capacity", fmt.Sprint(capacity), "--wave", "3", "--poll", "0.05"}
	return s
}

// schedule starts the example, and returns once it has planned some tasks.
func (s *scheduled) schedule(name string) *process {
	p := s.python.start(append(s.args, "--name", name)...)
	s.Cleanup(func() { _ = p.Process.Signal(syscall.SIGCONT) })
	for !strings.HasPrefix(p.line(), "planned") {
	}
	return p
}

// checkRules replays every change since a list of the tasks, and holds each moment to the rules.
func (s *scheduled) checkRules(before map[addr.ID]client.Task) (moved int) {
	at, moving := make(map[addr.ID]addr.Locator), make(map[addr.ID]addr.Locator)
	var since addr.Revision
	for id, task := range before {
		at[id], since = task.Locator, max(since, task.Version)
	}
	last := s.create(1, "host-4")[0] // marks the end
	for e, err := range s.api.Watch(s.ctx, client.WatchRequest{After: &since}) {
		switch s.check(err); e.Type {
		case client.EventMoveBegun:
			load := 1
			for id := range at {
				there := at[id] == e.Locator || moving[id] == e.Locator
				if twin := s.service[id] == s.service[e.ID] && id != e.ID; twin && (there || moving[id] != 0) {
					s.Fatalf("%v began to move to %v, with %v of %s at %v and moving to %v", e.ID, e.Locator, id, s.service[id], at[id], moving[id])
				}
				if there {
					load++
				}
			}
			if moving[e.ID] = e.Locator; load > capacity {
				s.Fatalf("%v would be task %d at %v", e.ID, load, e.Locator)
			}
		case client.EventTaskMoved:
			at[e.ID], moving[e.ID] = e.Locator, 0
			moved++
		case client.EventMoveAborted:
			moving[e.ID] = 0
		case client.EventTaskLost:
			s.Fatalf("%v was lost", e.ID)
		default:
		}
		if e.ID == last {
			break
		}
	}
	return moved
}

func TestAPausedSchedulerIsFencedByItsStandby(t *testing.T) {
	s := upScheduled(t)
	before := s.tasks()
	first := s.schedule("first")
	s.check(first.Process.Signal(syscall.SIGSTOP))
	standby := s.schedule("standby")
	s.check(first.Process.Signal(syscall.SIGCONT))
	if code := first.wait(); code != exitRefused || !strings.Contains(first.stderr.String(), `"standby" holds term`) {
		t.Fatalf("the scheduler that woke exited %d: %s", code, &first.stderr)
	}
	line := standby.line()
	for strings.HasPrefix(line, "planned") {
		line = standby.line()
	}
	if code := standby.wait(); code != 0 || line != fmt.Sprint("rack-0 is off: ", 2*services, " tasks moved, 0 lost") {
		t.Fatalf("the standby said %q, and exited %d: %s", line, code, &standby.stderr)
	}
	s.streamsFlow()
	if moved := s.checkRules(before); moved != 2*services || len(s.records(0, "host", "list", "--state", "off")) != 2 {
		t.Fatalf("%d tasks moved, and the hosts are:\n%s", moved, s.run("host", "list"))
	}
	s.contains(s.exits(exitRefused, "task", "create").stderr, "placement is explicit")
}

func TestADrainIsSteeredFromTheCommandLine(t *testing.T) {
	s := upBusy(t)
	tasks := s.create(3, "host-0")
	s.talkTo(tasks...)
	plan := filepath.Join(t.TempDir(), "plan.yaml")
	s.check(os.WriteFile(plan, fmt.Appendf(nil, "plan:\n- {address: '%v', to: host-3, group: db}\ngroup_limits: {db: 1}\n", tasks[0]), 0o600))
	s.run("cordon", "host-0", "--reason", "fan")
	id := s.run("drain", "host-0", "--mode", "planned", "--plan", plan, "--paused", "--detach")
	s.contains(s.run("drains", "list", "--open"), id, "paused", "admin@")
	s.contains(s.exits(exitRefused, "drain", "host-0", "--to", "host-2").stderr, id)

	follower := s.start("drains", "follow", id)
	s.run("drains", "resume", id)
	for !strings.HasPrefix(follower.line(), "Waiting with 2 tasks: these tasks are not the drain's to move") {
	}
	s.eventually("the planned task has moved", func() bool { return s.tasks()[tasks[0]].Host == "host-3" })
	s.contains(s.run("task", "history", tasks[0].String()), "drain "+id, "admin@")
	s.run("drains", "cancel", id, "--uncordon")
	if code := follower.wait(); code != exitAborted {
		t.Fatalf("the follower exited %d: %s", code, &follower.stderr)
	}
	s.contains(s.run("drains", "get", id), "cancelled by admin@", "fan")
	s.contains(s.exits(exitRefused, "host", "off", "host-0", "--if-empty").stderr, "2 tasks")

	s.run("drain", "host-0", "--request-id", "again")
	s.contains(s.run("host", "list", "--name", "host-0"), "cordoned,safe")
	s.contains(s.run("uncordon", "host-0"), `stays cordoned for "fan"`)
	s.run("uncordon", "host-0", "--reason", "fan")
	s.contains(s.exits(exitAborted, "drain", "host-0", "--request-id", "again").stdout, "do not switch it off")
	s.streamsFlow()
}

func TestStatusNamesADrainThatHasNoTarget(t *testing.T) {
	s := up(t)
	s.run("task", "create", "--host", "host-0", "--count", "2")
	id := s.run("drain", "--rack", "rack-0", "--paused", "--detach")
	s.run("cordon", "--rack", "rack-1")
	s.run("drains", "resume", id)
	s.awaitStatus("drain " + id + " is held up with 2 tasks: there is no target")
	s.exits(exitFailed, "status")
	s.run("uncordon", "--rack", "rack-1")
	s.run("drains", "follow", id)
	s.awaitHealth()
}

func TestADeadRackIsStatedOffAndRestartedInTwoCommands(t *testing.T) {
	s := upBusy(t)
	tasks := s.create(2, "host-0")
	tasks = append(tasks, s.create(2, "host-1")...)
	s.contains(s.exits(exitRefused, "host", "off", "--rack", "rack-0", "--if-silent").stderr, "not known to be silent")
	s.contains(s.run("host", "off", "--rack", "rack-0", "--request-id", "power-cut"), "4 tasks lost")
	s.eventually("the leader has logged it", func() bool {
		return slices.ContainsFunc(s.role("replica"), func(n node) bool { return strings.Contains(s.log(n), "request=power-cut") })
	})
	restart := []string{"task", "restart", "--host", "host-2"}
	for _, id := range tasks {
		restart = append(restart, id.String())
	}
	s.contains(s.run(restart...), "4 tasks")
	s.talkTo(tasks...)
	s.streamsFlow()
}
