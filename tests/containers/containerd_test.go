package containers

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/mover"
)

func newContainerdSite(t *testing.T, options ...func(*machine)) *site {
	return newSite(t, append(options, func(m *machine) { m.daemon = true })...)
}

// attach makes the network namespace /run/netns/web a task.
func (m *machine) attach() addr.ID {
	m.Helper()
	id, err := m.Attach(m.Context(), m.keys, "web")
	m.check(err)
	return id
}

// ctrRun starts a container in that namespace.
func (m *machine) ctrRun(name string, command []string, flags ...string) {
	m.Helper()
	m.ctrRunAnywhere(name, command, append(flags, "--with-ns", "network:/run/netns/web"))
}

func (m *machine) ctrRunAnywhere(name string, command, flags []string) {
	m.Helper()
	m.run("ctr", "image", "pull", "--plain-http", "--local", m.image)
	m.run(slices.Concat(strings.Fields("ctr run --detach --cpu-shares 0 --runc-binary perch-runc"), flags, []string{m.image, name}, command)...)
}

// ctrRunWithCNI starts the container "web" in a namespace that only its processes keep.
func (m *machine) ctrRunWithCNI(flags ...string) addr.ID {
	m.Helper()
	m.run("sh", "-ec", `for dir in /etc /opt; do # where ctr looks
			mkdir -p /var$dir/upper /var$dir/work; mount -t overlay -o lowerdir=$dir,upperdir=/var$dir/upper,workdir=/var$dir/work none $dir
		done
		mkdir -p /etc/cni/net.d /opt/cni/bin; mount -t tmpfs tmpfs /etc/cni/net.d; ln -sf "$1" /opt/cni/bin/perch
		echo "$0" >/etc/cni/net.d/perch.conf`, m.plugin(), m.path("bin/perch"))
	m.ctrRunAnywhere("web", m.command(), append(flags, "--cni"))
	return must(mover.Tasks(m.inside(namespaceDir)))[0].ID
}

func (m *machine) ctrExec(name string, command ...string) string {
	m.Helper()
	return m.run(append([]string{"ctr", "task", "exec", "--exec-id", rand.Text(), name}, command...)...)
}

func TestAMovedContainerIsAnOrdinaryOneOfContainerds(t *testing.T) {
	s := newContainerdSite(t)
	a, b, id := s.a, s.b, s.a.attach()
	a.ctrRun("web", server(7), "--memory-limit", fmt.Sprint(64<<20), "--label", "team=blue", "--log-uri", "file:///var/log/web")
	a.ctrRun("proxy", strings.Fields("nc -ll -p 8 -e nc ::1 7"))
	s.dial(id, 7)
	sh := s.dial(id, 8)
	sh.tally()
	sh.do("rm /etc/original", "")

	s.perch("drain", a.name, "--dry-run")
	s.perch("drain", a.name) // and b pulls the image
	sh.tally()
	a.run("ip", "netns", "delete", "web")
	a.awaitEmpty()
	s.equal("the source's containers", a.run("ctr", "container", "list", "--quiet"), "")
	s.perch("uncordon", a.name)
	for _, to := range []*machine{a, b} {
		s.move(id, to)
		sh.tally()
	}

	s.equal("its label", b.run("ctr", "container", "list", "--quiet", `labels.team==blue`), "web")
	b.prints("RUNNING", "ctr", "task", "list")
	b.ctrExec("web", "sh", "-c", "ls /etc/original || cat /data/life >/proc/1/fd/1")
	b.prints("start", "cat", "/var/log/web")
	b.run("sh", "-c", "ctr image remove --sync $(ctr image list --quiet)")
	sh.do("dd if=/dev/zero of=/dev/shm/fill bs=1M count=20 2>/dev/null", "")
	metrics := b.run("ctr", "task", "metrics", "web")
	if !regexp.MustCompile(`memory.usage(_in_bytes)? +[23]\d{7}\s`).MatchString(metrics) || !strings.Contains(metrics, fmt.Sprint(64<<20)) {
		t.Errorf("a container with 20 MiB of its 64 has these metrics:\n%s", metrics)
	}
	b.run("ctr", "task", "pause", "web")
	b.run("ctr", "task", "resume", "web")
	sh.tally()

	b.run("ctr", "task", "kill", "web")
	b.prints("STOPPED", "ctr", "task", "list")
	_, _ = b.try("ctr", "task", "delete", "web") // which exits as the container did
	b.run("ctr", "task", "start", "--detach", "--null-io", "web")
	s.equal("after a restart", s.dial(id, 7).ask("$(cat /data/life; wc -l </tally)"), "start TERM start 5")
	_, _ = b.try("ctr", "task", "delete", "--force", "web", "proxy")
	b.run("ctr", "container", "delete", "web", "proxy")
	s.awaitState(id, client.TaskDeleted)
	a.awaitEmpty()
	b.awaitEmpty()
}
