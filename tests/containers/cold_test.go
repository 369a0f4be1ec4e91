package containers

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/runtime/runc"
)

// runcRun starts the container "web" with no engine, from a bundle that both machines share.
func (m *machine) runcRun(annotations map[string]string) addr.ID {
	id, bundle := m.attach(), filepath.Join(m.dir, "bundle")
	m.write("layer", "%s", layer())
	m.run("sh", "-ec", `mkdir -p "$0/rootfs"; tar -xf "$1" -C "$0/rootfs"; runc spec --bundle "$0"`, bundle, m.path("layer"))
	config := must(runc.ReadConfig(bundle))
	config.Process.Terminal, config.Process.Args, config.Root.Readonly, config.Annotations = false, m.command(), false, annotations
	runc.JoinNetwork(config, "/run/netns/web")
	m.check(runc.WriteConfig(bundle, config))
	m.spawn("web.log", "sh", "-c", `: | perch-runc run --bundle "$0" web 2>&1 | cat`, bundle)
	return id
}

// runtimes start a container whose stop signal is USR2. One that Podman restarts by its policy has USR1 blocked.
var runtimes = map[string]func(*testing.T, ...func(*machine)) (*site, addr.ID){
	"podman": func(t *testing.T, options ...func(*machine)) (*site, addr.ID) {
		s := newPodmanSite(t, options...)
		s.a.run("mkdir", s.dir+"/shared", "/var/lib/own")
		return s, s.a.podmanRun("--stop-signal", "USR2", "--stop-timeout", "100", "--restart", "always",
			"--volume", s.dir+"/shared:/tmp/shared", "--volume", "/var/lib/own:/tmp/shared/own")
	},
	"containerd": func(t *testing.T, options ...func(*machine)) (*site, addr.ID) {
		s := newContainerdSite(t, options...)
		s.a.run("mkdir", "/var/lib/data")
		id := s.a.ctrRunWithCNI("--label", "perch.example/stop-timeout=100s", "--mount", "type=bind,src=/var/lib/data,dst=/data,options=rbind:rw")
		s.a.run("ctr", "container", "label", "web", "io.containerd.image.config.stop-signal=SIGUSR2")
		return s, id
	},
	"runc": func(t *testing.T, options ...func(*machine)) (*site, addr.ID) {
		s := newSite(t, options...)
		return s, s.a.runcRun(map[string]string{"org.opencontainers.image.stopSignal": "USR2", "perch.example/stop-timeout": "100s"})
	},
}

func TestAColdMoveStartsAContainerOnceWhereverItEnds(t *testing.T) {
	t.Parallel()
	for name, start := range runtimes {
		t.Run(name, func(t *testing.T) {
			s, id := start(t)
			s.dial(id, 7).do("echo root >/file; mkdir -p /tmp/shared/own; echo nested >/tmp/shared/own/file; : >/tmp/linger", "")
			const life = "$(cat /file /tmp/shared/own/file /data/life)"
			s.abortColdMove(id)
			s.equal("its files after the abort", s.dial(id, 7).ask(life), "root nested start USR2 start")
			s.move(id, s.b)
			s.equal("its files after the move", s.dial(id, 7).ask(life), "root nested start USR2 start USR2 start")
		})
	}
}

func TestAPruneSparesAContainerUntilItsAbortedColdMoveHasStartedIt(t *testing.T) {
	s := newPodmanSite(t)
	id := s.a.podmanRun("--stop-signal", "USR2", "--stop-timeout", "100")
	s.dial(id, 7).do("echo root >/file; : >/tmp/linger", "")
	s.a.install("podman", `[ "$1" != start ] || %[1]q container prune --force; exec %[1]q "$@"`, must(exec.LookPath("podman")))
	s.abortColdMove(id)
	s.a.awaitSettled()
	s.equal("the source's containers", s.a.run("podman", "ps", "--format", "{{.Names}}"), "web")
	s.equal("its file", s.dial(id, 7).ask("$(cat /file)"), "root")
}

// abortColdMove has a move to b fail once it has stopped the container, which lingers until the target's supervisor has
// ended.
func (s *site) abortColdMove(id addr.ID) {
	s.cold = true
	result := s.beginMove(id, s.b)
	var root string
	s.eventually("the container has its signal", func() bool {
		root = s.a.rootWith("/tmp/signalled")
		return root != ""
	})
	s.b.kill("perch supervise")
	s.check(os.Remove(root + "/tmp/linger"))
	s.aborted(result())
}

// rootWith returns the root of one of the machine's containers that has a file, if there is one.
func (m *machine) rootWith(file string) string {
	for _, p := range must(procfs.AllProcs()) {
		root := fmt.Sprintf("/proc/%d/root", p.PID)
		cgroups, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", p.PID))
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		if !bytes.Contains(cgroups, []byte(filepath.Base(m.Cgroups[0].Path))) || !firstProcess.Match(status) {
			continue
		} else if _, err := os.Stat(root + file); err == nil {
			return root
		}
	}
	return ""
}

var firstProcess = regexp.MustCompile(`NSpid:.*\t1\n`)

func TestContainersMoveThereAndBackUnderUnifiedCgroups(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"containerd", "runc"} {
		t.Run(name, func(t *testing.T) {
			s, id := runtimes[name](t, withUnifiedCgroups)
			sh := s.dial(id, 7)
			const cgroup = "$(busybox grep ^0: /proc/self/cgroup)"
			before := sh.ask(cgroup)
			for _, to := range []*machine{s.b, s.a, s.b} {
				sh.tally()
				s.move(id, to)
				s.equal("its cgroup, as it sees that", sh.ask(cgroup), before)
			}
			if sh.tally(); name == "runc" {
				s.equal("exec", s.b.run("runc", "exec", "web", "cat", "/data/life"), "start")
			}
		})
	}
}

func TestARemovalThatMeetsAColdMoveFailsIfTheContainerLeaves(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ runtime, flags, command string }{
		"podman":                {"podman", "", "podman rm --force web"},
		"with a restart policy": {"podman", "--restart always", "podman rm --force web"},
		"containerd":            {"containerd", "", "ctr task delete --force web"},
	} {
		t.Run(name, func(t *testing.T) {
			var s *site
			var id addr.ID
			if c.runtime == "podman" {
				s = newPodmanSite(t, withKillableMovers)
				id = s.a.podmanRun(strings.Fields(c.flags)...)
			} else {
				s, id = runtimes[c.runtime](t, withKillableMovers)
			}
			s.dial(id, 7)
			s.cold = true
			received, release := s.b.holdAt("target: received")
			moved := s.beginMove(id, s.b)
			received()
			deleteWaits := func() bool { return must(filepath.Glob(s.a.inside("/run/perch-runc/containers/*/deleting"))) != nil }
			removalWaits := deleteWaits
			if c.flags != "" { // The removal queues behind the policy's own delete.
				s.eventually("the restart waits", deleteWaits)
				removalWaits = func() bool { return slices.ContainsFunc(s.a.processes(c.command), isBlockedOnSharedLock) }
			}
			answer := s.a.begin(strings.Fields(c.command)...)
			s.eventually("the removal waits", removalWaits)
			release()
			s.check(moved())
			s.refused(<-answer, "runs on another machine")
			s.dial(id, 7).ask("up")
			s.a.awaitEmpty()
		})
	}
}

// isBlockedOnSharedLock reports whether a Podman waits for a container's lock. No other wait of its is on a shared futex.
func isBlockedOnSharedLock(p procfs.Proc) bool {
	return slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", p.PID))), func(path string) bool {
		call, _ := os.ReadFile(path) // The thread may have ended.
		words := strings.Fields(string(call))
		return len(words) > 2 && words[0] == fmt.Sprint(unix.SYS_FUTEX) && words[2] == "0x0"
	})
}

func TestAnAbortedColdMoveForgetsTheHealthChecksThatItsStopFailed(t *testing.T) {
	s := newPodmanSite(t)
	id := s.a.podmanRun("--stop-signal", "USR2", "--stop-timeout", "1000", "--health-cmd", "[ ! -e /tmp/signalled ]", "--health-interval", "disable",
		"--health-timeout", "1h", "--health-retries", "2", "--health-on-failure", "kill")
	s.dial(id, 7).do(": >/tmp/linger", "")
	s.cold = true
	moved := s.beginMove(id, s.b)
	s.a.prints("signalled", "podman", "exec", "web", "ls", "/tmp")
	failCheck := func() {
		_, err := s.a.try("podman", "healthcheck", "run", "web")
		s.refused(err, "exit status 1")
	}
	failCheck()
	s.cancelMove(id)
	s.check(os.Remove(s.a.rootWith("/tmp/linger") + "/tmp/linger"))
	s.aborted(moved())
	s.a.awaitSettled()
	failCheck()
	s.equal("its state", s.a.inspect("web", "{{.State.Status}} {{.State.Health.FailingStreak}}"), "running 1")
}

func TestAColdMoveTellsAHealthChecksSignalFromAnOwnersInPodmansService(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"kill", "restart"} {
		t.Run(action, func(t *testing.T) {
			s := newPodmanSite(t)
			s.cold = true
			id := s.a.podmanRun("--stop-signal", "USR2", "--stop-timeout", "1000", "--health-cmd", "[ ! -e /tmp/signalled ]", "--health-interval", "disable",
				"--health-timeout", "1h", "--health-retries", "2", "--health-on-failure", action)
			const service = "unix:///run/podman.sock"
			s.a.spawn("service.log", "podman", "system", "service", "--time", "0", service)
			s.a.prints("web", "podman", "--url", service, "ps")
			s.dial(id, 7).do(": >/tmp/linger", "")
			moved := s.beginMove(id, s.b)
			s.a.prints("signalled", "podman", "exec", "web", "ls", "/tmp")
			root := s.a.rootWith("/tmp/linger")
			_, _ = s.a.try("podman", "--url", service, "healthcheck", "run", "web") // This failure is within the retries.
			check := s.a.begin("podman", "--url", service, "healthcheck", "run", "web")
			s.eventually("the check's signal has come", func() bool {
				return len(check) > 0 || must(filepath.Glob(s.a.inside("/run/perch-runc/containers/*/health-actions/*"))) != nil
			})
			if action == "kill" {
				s.refused(<-check, "turned unhealthy")
				s.equal("its state after the check", s.a.inspect("web", "{{.State.Status}}"), "running")
				_, _ = s.a.try("podman", "--url", service, "kill", "web") // It may give up waiting for the cleanup, which the move holds back.
				s.refused(moved(), "told to stop")
				return
			}
			s.check(os.Remove(root + "/tmp/linger"))
			s.check(moved())
			s.dial(id, 7).ask("up")
			s.a.awaitEmpty()
		})
	}
}

func TestATaskDeleteFailsIfAnAbortedColdMoveStartsTheContainerAgain(t *testing.T) {
	s, id := runtimes["containerd"](t, withKillableMovers)
	s.dial(id, 7)
	s.cold = true
	received, release := s.b.holdAt("target: received")
	moved := s.beginMove(id, s.b)
	received()
	answer := s.a.begin("ctr", "task", "delete", "--force", "web")
	s.eventually("the delete waits", func() bool { return must(filepath.Glob(s.a.inside("/run/perch-runc/containers/*/deleting"))) != nil })
	s.cancelMove(id)
	release()
	s.aborted(moved())
	s.refused(<-answer, "about to start again")
	s.equal("its life", s.dial(id, 7).ask("$(cat /data/life)"), "start USR2 start")
	s.eventually("the move has ended", func() bool { return must(filepath.Glob(s.a.path("var/lib/perch-runc/*.records"))) == nil })
	_, _ = s.a.try("ctr", "task", "delete", "--force", "web") // which exits as the container did
	s.equal("the tasks after a later delete", s.a.run("ctr", "task", "list", "--quiet"), "")
}
