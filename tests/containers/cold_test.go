package containers

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/prometheus/procfs"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/task/runc"
)

// runcRun starts the container "web" with no engine, from a bundle that both machines share.
func (m *machine) runcRun(annotations map[string]string) addr.ID {
	id, bundle := m.attach(), filepath.Join(m.dir, "bundle")
	m.write("layer", "%s", layer())
	m.run("sh", "-ec", `mkdir -p "$0/rootfs"; tar -xf "$1" -C "$0/rootfs"; runc spec --bundle "$0"`, bundle, m.path("layer"))
	config := must(runc.ReadConfig(bundle))
	config.Process.Terminal, config.Process.Args, config.Root.Readonly, config.Annotations = false, server(7), false, annotations
	runc.JoinNetwork(config, "/run/netns/web")
	m.check(runc.WriteConfig(bundle, config))
	m.spawn("web.log", "sh", "-c", `: | perch-runc run --bundle "$0" web 2>&1 | cat`, bundle)
	return id
}

// runtimes start a container whose stop signal is USR1.
var runtimes = map[string]func(*testing.T, ...func(*machine)) (*site, addr.ID){
	"podman": func(t *testing.T, options ...func(*machine)) (*site, addr.ID) {
		s := newPodmanSite(t, options...)
		return s, s.a.podmanRun("--stop-signal", "USR1", "--stop-timeout", "100", "--restart", "always")
	},
	"containerd": func(t *testing.T, options ...func(*machine)) (*site, addr.ID) {
		s := newContainerdSite(t, options...)
		id := s.a.attach()
		s.a.run("mkdir", "/var/lib/data")
		s.a.ctrRun("web", server(7), "--label", "perch.example/stop-timeout=100s",
			"--mount", "type=bind,src=/var/lib/data,dst=/data,options=rbind:rw")
		s.a.run("ctr", "container", "label", "web", "io.containerd.image.config.stop-signal=SIGUSR1")
		return s, id
	},
	"runc": func(t *testing.T, options ...func(*machine)) (*site, addr.ID) {
		s := newSite(t, options...)
		return s, s.a.runcRun(map[string]string{"org.opencontainers.image.stopSignal": "USR1", "perch.example/stop-timeout": "100s"})
	},
}

func TestAColdMoveStartsAContainerOnceWhereverItEnds(t *testing.T) {
	t.Parallel()
	for name, start := range runtimes {
		t.Run(name, func(t *testing.T) {
			s, id := start(t)
			s.dial(id, 7).tally()
			life := func() string { return s.dial(id, 7).ask("$(cat /tally /data/life)") }
			whole := regexp.MustCompile(`^1 start( USR1 start)+$`) // a busy machine may abort a try

			s.cold = true
			s.move(id, s.b)
			moved := life()
			if !whole.MatchString(moved) {
				t.Fatal("after the move:", moved)
			}

			// The container does not end until the target's supervisor has, so the move aborts after its stop.
			s.dial(id, 7).do(": >/tmp/linger", "")
			result := s.beginMove(id, s.a)
			var root string
			s.eventually("the container has its signal", func() bool {
				root = s.b.rootWith("/tmp/signalled")
				return root != ""
			})
			s.a.kill("perch supervise")
			s.check(os.Remove(root + "/tmp/linger"))
			if err := result(); err != nil && client.OutcomeOf(err) != client.Aborted {
				t.Fatal(err)
			}
			s.eventually("the container has started again", func() bool { return len(life()) > len(moved) })
			if got := life(); !whole.MatchString(got) {
				t.Fatal("after the abort:", got)
			}
		})
	}
}

// rootWith returns the root of one of the machine's containers that has a file, if there is one.
func (m *machine) rootWith(file string) string {
	for _, p := range must(procfs.AllProcs()) {
		root := fmt.Sprintf("/proc/%d/root", p.PID)
		cgroups, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", p.PID))
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		if !bytes.Contains(cgroups, []byte(filepath.Base(m.cgroups[0].Path))) || !firstProcess.Match(status) {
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
			for _, to := range []*machine{s.b, s.a, s.b} {
				sh.tally()
				s.move(id, to)
			}
			if sh.tally(); name == "runc" {
				s.equal("exec", s.b.run("runc", "exec", "web", "cat", "/data/life"), "start")
			}
		})
	}
}
