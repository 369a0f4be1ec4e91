package containers

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/harness/sandbox"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/tests/internal/binary"
)

// A machine runs an agent, and a runtime.
type machine struct {
	*site
	*sandbox.Machine
	name   string
	agent  []string
	daemon bool // it runs containerd
}

func withUnifiedCgroups(m *machine) { m.Unified = true }

const namespaceDir = sandbox.NamespaceDir

func (s *site) newMachine(name string, agent []string, options []func(*machine)) *machine {
	m := &machine{site: s, name: name, Machine: must(sandbox.New(s.dir, name, binary.Path))}
	m.agent = append(slices.Clone(agent), "--namespaces", "--namespace-dir", namespaceDir, "--mover", "criu")
	for _, option := range options {
		option(m)
	}
	m.configurePodman()
	s.Cleanup(func() {
		m.cutPower()
		if log, _ := os.ReadFile(m.path("agent.log")); s.Failed() {
			s.Logf("%s:\n%s", name, log[max(0, len(log)-3000):])
		}
	})
	m.bootWithoutAgent()
	m.startAgent()
	return m
}

func (m *machine) path(name string) string   { return m.Path(name) }
func (m *machine) inside(path string) string { return m.Inside(path) }

func (m *machine) write(name, format string, args ...any) {
	m.check(os.WriteFile(m.path(name), fmt.Appendf(nil, format, args...), 0o644))
}

// patiently fails the test unless a step succeeds before it seems hung.
func (m *machine) patiently(step func(context.Context) error) {
	m.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), hung)
	defer cancel()
	m.check(step(ctx))
}

func (m *machine) bootWithoutAgent() {
	if m.check(m.Boot()); m.daemon {
		m.startContainerd()
	}
}

func (m *machine) cutPower() { m.patiently(m.CutPower) }

func (m *machine) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(m.Context(), hung)
	defer cancel()
	return m.Run(ctx, args...)
}

func (m *machine) run(args ...string) string {
	m.Helper()
	out, err := m.try(args...)
	m.check(err)
	return out
}

// prints waits until a command's output has some text.
func (m *machine) prints(want string, args ...string) {
	m.Helper()
	m.eventually(fmt.Sprintf("%q prints %q on %s", args, want, m.name), func() bool {
		out, err := m.try(args...)
		return err == nil && strings.Contains(out, want)
	})
}

func (m *machine) spawn(log string, args ...string) { m.check(m.Spawn(log, args...)) }

func (m *machine) processes(words string) []procfs.Proc { return must(m.Processes(words)) }

// kill ends such processes, and reports whether there were any. One loses its command line before it lets go of its ports.
func (m *machine) kill(words string) (any bool) {
	var dying []unix.PollFd
	m.eventually(words+" has ended", func() bool {
		found := m.processes(words)
		for _, p := range found {
			if process, err := unix.PidfdOpen(p.PID, 0); err == nil {
				dying = append(dying, unix.PollFd{Fd: int32(process), Events: unix.POLLIN})
			}
			_, any = unix.Kill(p.PID, unix.SIGKILL), true
		}
		ended, _ := unix.Poll(dying, 0)
		return found == nil && ended == len(dying)
	})
	for _, process := range dying {
		_ = unix.Close(int(process.Fd))
	}
	return any
}

const agentWords, containerdWords, standInWords = "perch host", "containerd --config", "perch-runc stand-in"

func (m *machine) startAgent() { m.spawn("agent.log", m.agent...) }

func (m *machine) awaitAgent() {
	m.Helper()
	m.eventually("the agent answers", func() bool {
		_, err := must(records.Open(m.inside(namespaceDir))).Hosts("")
		return err == nil
	})
}

func (m *machine) startContainerd() {
	m.daemon = true
	m.patiently(m.StartContainerd)
}

// leftovers lists what the machine has of any container.
func (m *machine) leftovers() (found []string) {
	for _, pattern := range []string{
		"/var/lib/perch-runc/*", "/run/perch-runc/*/*", "/run/netns/*", "/run/runc/*", "/run/containerd/runc/*/*", namespaceDir + "/attached/*",
		"/var/lib/containers/storage/volumes/*/_data", "/var/lib/containers/storage/overlay-containers/*/userdata",
		"/run/containerd/io.containerd.runtime.v2.task/*/*",
	} {
		found = append(found, must(filepath.Glob(m.inside(pattern)))...)
	}
	for _, words := range []string{standInWords, "perch supervise"} {
		if m.processes(words) != nil {
			found = append(found, words)
		}
	}
	return found
}

func (m *machine) awaitEmpty() {
	m.Helper()
	var found []string
	defer func() {
		if found != nil {
			m.Log("left:", found)
		}
	}()
	m.eventually(m.name+" has nothing left", func() bool {
		found = m.leftovers()
		return found == nil
	})
}
