package containers

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/move/criu"
)

// withStandbys has a machine move tasks by standbys, and start containers that those can carry.
func withStandbys(m *machine) {
	withStandbysOfTrees(m)
	m.oneProcess = true
}

// withStandbysOfTrees is withStandbys for the usual containers, which have several processes.
func withStandbysOfTrees(m *machine) {
	m.agent = append([]string{"env", criu.EngineVariable + "=standby"}, m.agent...)
	m.byStandby = true
}

// withCRIU has a machine move every task by CRIU.
func withCRIU(m *machine) {
	m.agent = append([]string{"env", criu.EngineVariable + "=criu"}, m.agent...)
}

// command returns that of the container "web". With one process, that is the shell of its first connection.
func (s *site) command() []string {
	if s.oneProcess {
		return []string{"sh", "-c", "echo start >>/data/life; exec nc -l -p 7 -e sh"}
	}
	return server(7)
}

// lastChanges returns the task's latest, oldest first.
func (s *site) lastChanges(id addr.ID, n int) []client.Change {
	changes := must(s.store.TaskHistory(s.Context(), id)).Changes
	return changes[len(changes)-n:]
}

// moveBy fails the test unless an engine carries the task. It returns why that was not the standby.
func (s *site) moveBy(engine client.Engine, id addr.ID, to *machine) (notStandby string) {
	s.Helper()
	s.move(id, to)
	last := s.lastChanges(id, 1)[0]
	if last.Engine != engine {
		s.Fatalf("the move's engine is %q (%s), want %q; before that came %+v", last.Engine, last.NotStandby, engine, s.lastChanges(id, 3))
	}
	return last.NotStandby
}

// runInside runs a command of the machine's in some of the namespaces of the container "web".
func (m *machine) runInside(namespaces string, command ...string) {
	m.Helper()
	m.run(append([]string{"sh", "-ec", `exec nsenter --target "$(runc --root /run/containerd/runc/default ps --format json web | tr -d '[]')" "$@"`, "sh", namespaces}, command...)...)
}

func (m *machine) makeInnerCgroup() {
	m.Helper()
	state := m.run("cat", "/run/containerd/runc/default/web/state.json")
	dir := regexp.MustCompile(`"(?:pids)?":"(/sys/fs/cgroup/[^"]+)"`).FindStringSubmatch(state)
	if dir == nil {
		m.Fatalf("runc's state names no cgroup: %s", state)
	}
	m.run("mkdir", dir[1]+"/inner")
}

func TestAStandbyCarriesAContainerAndItsSurroundings(t *testing.T) {
	for name, start := range runtimes {
		t.Run(name, func(t *testing.T) {
			s, id := start(t, withStandbys)
			sh := s.dial(id, 7)
			sh.tally()
			sh.do("mkdir -m 3751 /dev/shm/dir; ln -s ../nowhere /dev/shm/dir/link; echo one >/dev/one; rm /dev/full; busybox touch -d @12345 /dev/one", "")
			const look = `$(hostname; busybox find /dev -xdev | busybox sort | busybox xargs busybox stat -c '%N %F %a %u %g %t %T'; ` +
				`busybox stat -c %Y /dev/one; cat /dev/one; awk '{print $2, $3}' /proc/mounts | busybox sort)`
			before := sh.ask(look)
			for _, to := range []*machine{s.b, s.a, s.b} {
				s.moveBy(client.Standby, id, to)
				sh.tally()
				s.equal("its surroundings", sh.ask(look), before)
			}
			s.equal("its starts", sh.ask("$(cat /data/life)"), "start")
		})
	}
}

func TestTheEnginesTakeTurnsWithOneContainer(t *testing.T) {
	s, id := runtimes["containerd"](t, withStandbys)
	sh := s.dial(id, 7)
	sh.tally()
	s.moveBy(client.Standby, id, s.b)
	s.equal("what an exec reads", s.b.ctrExec("web", "cat", "/tally"), "1")
	s.b.run("ctr", "task", "pause", "web")
	s.b.run("ctr", "task", "resume", "web")

	sh.do("sleep 3600 </dev/null >/dev/null 2>&1 & :", "")
	s.moveBy(client.Standby, id, s.a)
	s.moveBy(client.Standby, id, s.b)

	sh.do("kill $!; wait", "")
	sh.do("sleep 3600 </dev/ptmx >/dev/null 2>&1 & :", "")
	forecast := must(s.store.CheckDrain(s.Context(), client.DrainRequest{Hosts: []string{s.b.name}})).Tasks[0]
	s.equal("the dry run's engine", string(forecast.Engine), string(client.CRIU))
	s.equal("why CRIU has carried it", s.moveBy(client.CRIU, id, s.a), forecast.NotStandby)
	sh.do("kill $!; wait", "")
	sh.tally()
	s.moveBy(client.Standby, id, s.b)
	sh.tally()
}

func TestAMoveGoesOnByCRIUAfterALateRefusal(t *testing.T) {
	for _, c := range []struct {
		name, reason string
		// ahead comes before the move, and late once the source has chosen a standby.
		ahead, late func(*machine)
	}{
		{"at the target", "the setting kernel/msgmax=1234", func(m *machine) { m.runInside("--ipc", "sh", "-c", "echo 1234 >/proc/sys/kernel/msgmax") }, nil},
		{"in the freeze", "System V semaphore", nil, func(m *machine) { m.runInside("--ipc", "ipcmk", "--semaphore", "1") }},
		{"at its turn", "a cgroup below", nil, (*machine).makeInnerCgroup},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, id := runtimes["containerd"](t, withStandbys, withKillableMovers)
			sh := s.dial(id, 7)
			sh.tally()
			if c.ahead != nil {
				c.ahead(s.a)
			}
			// The source is held, since a small task can have its turn before its target is ready. A change of its cgroups in the
			// 100 ms after that is not seen.
			copied, release := s.a.holdAt("round of")
			result := s.beginMove(id, s.b)
			copied()
			if c.late != nil {
				c.late(s.a)
			}
			release()
			s.check(result())
			sh.tally()
			changes := s.lastChanges(id, 3)
			s.equal("the earlier attempt's end", string(changes[0].Cause), string(client.Fallback))
			if got := fmt.Sprint(changes[2].Engine, ": ", changes[2].NotStandby); !strings.HasPrefix(got, "criu") || !strings.Contains(got, c.reason) {
				t.Errorf("it was carried by %q, want CRIU because of %q", got, c.reason)
			}
		})
	}
}

func TestAFreezeThatComesLateReadsTheCgroupsAgain(t *testing.T) {
	s, id := runtimes["containerd"](t, withStandbys, withKillableMovers)
	sh := s.dial(id, 7)
	sh.tally()
	stopping, release := s.a.holdAt("source: pause") // which follows the reading at its turn
	result := s.beginMove(id, s.b)
	stopping()
	s.a.makeInnerCgroup()
	time.Sleep(150 * time.Millisecond) // That reading is trusted for 100 ms.
	release()
	s.check(result())
	sh.tally()
	changes := s.lastChanges(id, 3)
	s.equal("the earlier attempt's end", string(changes[0].Cause), string(client.Fallback))
	s.equal("its engine", string(changes[2].Engine), string(client.CRIU))
}

func TestAContainerdContainerOutlivesItsMoverAtEveryStepOfAStandbysMove(t *testing.T) {
	killAtEveryStep(t, runtimes["containerd"], live, withStandbysOfTrees)
}

func TestARuncContainerOutlivesItsMoverAtEveryStepOfAStandbysMove(t *testing.T) {
	killAtEveryStep(t, runtimes["runc"], live, withStandbys)
}

func TestAStandbyGetsALargeTmpfs(t *testing.T) {
	s := newContainerdSite(t, withStandbys)
	id := s.a.attach()
	s.a.ctrRun("web", s.command(), "--mount", "type=tmpfs,src=cache,dst=/cache,options=nosuid:size=9m:nr_inodes=999:mode=750")
	sh := s.dial(id, 7)
	sh.do("for dir in /cache /dev/shm; do dd if=/dev/urandom of=$dir/large bs=1M count=6 2>/dev/null; done; cd /cache; ln large twin; exec 5>>large", "")
	const look = `$(busybox stat -c '%N %a %h' . *; busybox md5sum twin /dev/shm/large; busybox sort /proc/mounts | busybox grep -E " (/cache|/dev/shm) ")`
	for _, to := range []*machine{s.b, s.a} {
		before := sh.do("echo more >&5", look)
		s.moveBy(client.Standby, id, to)
		s.equal("its mounts and their files", sh.ask(look), before)
		if metrics := to.run("ctr", "task", "metrics", "web"); !regexp.MustCompile(`memory.usage(_in_bytes)? +\d{8}`).MatchString(metrics) {
			t.Errorf("its 12 MiB of files are not charged to it:\n%s", metrics)
		}
		_, _ = s.a.try("ip", "netns", "delete", "web") // which only the first source has
		s.other(to).awaitEmpty()
	}
}

func TestAStandbysSourceIsKeptIfItsTargetDiesAfterTheRelease(t *testing.T) {
	s := newContainerdSite(t, withStandbys, withKillableMovers)
	id := s.a.attach()
	s.a.ctrRun("web", []string{"sh", "-c", "export SECRET=$(cat /proc/sys/kernel/random/uuid); echo $SECRET >/note; exec nc -ll -p 7 -e sh"})
	show := func() string {
		sh := s.dial(id, 7)
		defer func() { _ = sh.conn.Close() }()
		return sh.ask("$SECRET $(cat /note)")
	}
	before := show()
	s.eventually("the connection's shell has ended", func() bool {
		return len(strings.Split(strings.TrimSpace(s.a.run("ctr", "task", "ps", "web")), "\n")) == 2
	})
	s.b.killAt("agent: resume")
	result := s.beginMove(id, s.b)
	s.eventually("the target's agent has died", func() bool { return !s.b.runs(agentWords) })
	if !slices.Contains(s.b.takeSteps(), "target: launched") {
		t.Fatal("no standby has been built")
	}
	s.b.cutPower()
	s.perch("host", "off", s.b.name)
	s.refused(result(), "lost")
	s.perch("task", "restart", "--from-checkpoint", id.String())
	s.awaitState(id, client.TaskRunning)
	s.equal("its memory and its file", show(), before)
}
