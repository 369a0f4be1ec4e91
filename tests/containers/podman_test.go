package containers

import (
	"fmt"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/sandbox"
)

// hasCNI is true before Podman 5.
var hasCNI = sync.OnceValue(func() bool {
	return strings.Contains(string(must(exec.Command("podman", "--version").Output())), "version 4.")
})

func (m *machine) configurePodman() {
	backend := "netavark"
	if hasCNI() {
		backend = "cni"
		m.write("etc/net/perch.conflist", `{"cniVersion": "1.0.0", "name": "perch", "plugins": [%s]}`, m.plugin())
	}
	m.write("etc/policy.json", `{"default": [{"type": "insecureAcceptAnything"}]}`)
	m.write("etc/registries.conf", "[[registry]]\nlocation = %q\ninsecure = true\n", path.Dir(m.image))
	m.write("etc/storage.conf", "[storage]\ndriver = 'overlay'\nrunroot = '/run/containers/storage'\ngraphroot = '/var/lib/containers/storage'\n")
	m.write("etc/containers.conf", `
		[containers]
		default_ulimits = ["nofile=1024:1024", "nproc=1024:1024"]
		log_driver = "k8s-file"
		[engine]
		runtime = "runc"
		cgroup_manager = "cgroupfs"
		events_logger = "none"
		[engine.runtimes]
		runc = [%q]
		plain = [%q]
		[network]
		network_backend = %q
		network_config_dir = "/etc/containers/net"
		cni_plugin_dirs = [%q]
		netavark_plugin_dirs = [%[4]q]
		`, m.path("bin/perch-runc"), m.path("bin/runc"), backend, m.path("bin"))
}

func (m *machine) plugin() string { return sandbox.Plugin(m.keys) }

func newPodmanSite(t *testing.T, options ...func(*machine)) *site {
	s := newSite(t, options...)
	s.createPodmanNetworks()
	return s
}

func (s *site) createPodmanNetworks() {
	for _, m := range []*machine{s.a, s.b} {
		if !hasCNI() {
			m.run("podman", "network", "create", "--driver", "perch-netavark", "--opt", "cluster="+s.keys, "--opt", "namespaceDir="+namespaceDir, "perch")
		}
	}
}

func (m *machine) inspect(name, format string) string {
	m.Helper()
	return m.run("podman", "inspect", "--format", format, name)
}

func (m *machine) addressOf(name string) addr.ID {
	m.Helper()
	return must(addr.ParseID(m.inspect(name, "{{.NetworkSettings.Networks.perch.GlobalIPv6Address}}")))
}

// podmanRun starts the container "web", with the volume "data".
func (m *machine) podmanRun(flags ...string) addr.ID {
	m.Helper()
	m.run(slices.Concat(strings.Fields("podman run --detach --name web --network perch --volume data:/data"), flags, []string{m.image}, m.command())...)
	return m.addressOf("web")
}

func TestAMovedContainerIsAnOrdinaryOneOfPodmans(t *testing.T) {
	s := newPodmanSite(t)
	a, b := s.a, s.b
	id := a.podmanRun("--restart", "always", "--memory", "64m", "--cpus", "2", "--shm-size", "16m", "--label", "team=blue", "--env", "KEY=value", "--cap-drop", "CHOWN", "--volume", "/anonymous")
	const settings = "{{.Id}} {{.Config.Labels}} {{json .HostConfig}} {{len .Mounts}}"
	before, sh := a.inspect("web", settings), s.dial(id, 7)
	sh.tally()
	sh.do("rm /etc/original; echo mine >>/etc/hosts; echo kept >/anonymous/file", "")

	s.perch("drain", a.name) // and b pulls the image
	sh.tally()
	a.awaitEmpty()
	s.equal("the source's containers", a.run("podman", "ps", "--all", "--quiet"), "")
	s.perch("uncordon", a.name)
	for _, to := range []*machine{a, b} {
		s.move(id, to)
		sh.tally()
	}
	b.awaitSettled()

	s.equal("its settings", b.inspect("web", settings), before)
	s.equal("ps", b.run("podman", "ps", "--format", "{{.Names}}"), "web")
	s.equal("exec", b.run("podman", "exec", "web", "sh", "-c", "echo $KEY $(cat /data/life)"), "value start")
	sh.do("echo later >/proc/1/fd/1", "")
	b.prints("serving\nlater", "podman", "logs", "web")
	b.prints("nc -ll", "podman", "top", "web")
	b.write("var/copied", "copied")
	b.run("podman", "cp", "/var/copied", "web:/tmp/copied")
	b.run("podman", "image", "prune", "--all", "--force")
	b.run("podman", "volume", "prune", "--force")
	s.equal("its files", sh.ask("$(ls /etc/original 2>/dev/null; tail -n 1 /etc/hosts; cat /anonymous/file /tmp/copied)"), "mine kept copied")
	s.equal("its limit", sh.ask("$(cat /sys/fs/cgroup/memory/memory.limit_in_bytes /sys/fs/cgroup/memory.max 2>/dev/null)"), fmt.Sprint(64<<20))
	s.equal("its quota", sh.ask("$(cat /sys/fs/cgroup/cpu/cpu.cfs_quota_us /sys/fs/cgroup/cpu.max 2>/dev/null | awk '{print $1}')"), "200000")
	sh.do("dd if=/dev/zero of=/dev/shm/fill bs=1M count=40 2>/dev/null", "")
	var used int
	must(fmt.Sscan(b.run("podman", "stats", "--no-stream", "--format", "{{.ContainerStats.MemUsage}}", "web"), &used))
	if used < 15<<20 || used > 39<<20 {
		t.Errorf("stats counts %d bytes, for a container that has filled 16 MiB of /dev/shm", used)
	}
	b.run("podman", "pause", "web")
	b.run("podman", "unpause", "web")

	b.run("podman", "stop", "--time", "100", "web")
	s.equal("its exit code", b.inspect("web", "{{.State.ExitCode}}"), "7")
	s.awaitState(id, client.TaskDeleted)
	b.run("podman", "start", "web")
	s.equal("after a restart", s.dial(b.addressOf("web"), 7).ask("$(cat /data/life; wc -l </tally)"), "start TERM start 4")
	b.run("podman", "rm", "--force", "--volumes", "--time", "0", "web")
	b.run("podman", "volume", "rm", "data")
	a.awaitEmpty()
	b.awaitEmpty()
}

func (m *machine) awaitSettled() {
	m.Helper()
	m.eventually("the move has left no note", func() bool { return must(filepath.Glob(m.path("var/lib/perch-runc/*.json"))) == nil })
}

// The second container talks to the first over loopback, on one connection.
func TestAllOfANetworkNamespaceMovesUnderPodman(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*machine) (addr.ID, []string){
		"pod": func(m *machine) (addr.ID, []string) {
			m.run("podman", "pod", "create", "--name", "p", "--network", "perch", "--label", "team=blue", "--add-host", "db:192.0.2.1", "--infra-image", m.image, "--infra-command", "sleep 9999")
			m.run(append([]string{"podman", "run", "--detach", "--name", "web", "--pod", "p", "--volume", "data:/data", m.image}, server(7)...)...)
			return m.addressOf("web"), []string{"--pod", "p"}
		},
		"sidecar": func(m *machine) (addr.ID, []string) {
			return m.podmanRun("--rm"), []string{"--network", "container:web"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPodmanSite(t)
			id, flags := start(s.a)
			s.a.run(slices.Concat([]string{"podman", "run", "--detach", "--name", "proxy", "--volume", "data:/data"}, flags, []string{s.image}, strings.Fields("nc -ll -p 8 -e nc ::1 7"))...)
			s.dial(id, 7)
			sh := s.dial(id, 8)
			sh.tally()
			for _, to := range []*machine{s.b, s.a} {
				s.move(id, to)
				sh.tally()
				s.equal("the volume, as the second sees it", to.run("podman", "exec", "proxy", "tail", "-n", "1", "/data/tally"), fmt.Sprint(sh.count))
			}
			s.b.awaitEmpty()
			s.equal("the pods left behind", s.b.run("podman", "pod", "ps", "--quiet"), "")
		})
	}
}

func TestALogAtAChosenPathMovesAndOverwritesNothing(t *testing.T) {
	s := newPodmanSite(t)
	s.b.run("sh", "-c", "echo anothers >/var/lib/web.log")
	id := s.a.podmanRun("--log-opt", "path=/var/lib/web.log")
	sh := s.dial(id, 7)
	s.a.prints("serving", "podman", "logs", "web")
	s.move(id, s.b)
	sh.do("echo later >/proc/1/fd/1", "")
	s.b.prints("later", "podman", "logs", "web")
	s.equal("its log", s.b.run("podman", "logs", "web"), "serving\nlater")
	s.a.awaitEmpty()
	s.equal("the target's file at that path", s.b.run("cat", "/var/lib/web.log"), "anothers")
	s.equal("the lines in the source's", s.a.run("grep", "-c", "serving", "/var/lib/web.log"), "1")
}
