package containers

import (
	"fmt"
	"strings"
	"testing"

	"perch.example/perch/client"
)

// hoard has a shell keep 38 MiB, and returns a function that fails if they have changed.
func (sh *shell) hoard() (check func()) {
	const sum = `$(echo "$hoard" | md5sum)`
	before := sh.do("hoard=$(seq 5000000)", sum)
	return func() {
		sh.Helper()
		sh.equal("the sum of its memory", sh.ask(sum), before)
	}
}

func TestAContainerInheritsMemoryThatIsChargedToItself(t *testing.T) {
	s := newContainerdSite(t, withCRIU)
	id := s.a.attach()
	s.a.ctrRun("web", server(7), "--seccomp", "--memory-limit", fmt.Sprint(256<<20), "--mount", "type=cgroup,src=cgroup,dst=/sys/fs/cgroup,options=ro")
	sh := s.dial(id, 7)
	check := sh.hoard()
	s.move(id, s.b)
	var inherited, charged int
	must(fmt.Sscan(sh.ask(strings.Join([]string{
		`$(awk '/^Rss/ {size = $2} /^VmFlags.* nr/ {sum += size} END {print sum*1024}' /proc/$$/smaps)`, // only staging gives it that flag
		`$(cat /sys/fs/cgroup/memory.current /sys/fs/cgroup/memory/memory.usage_in_bytes 2>/dev/null)`,
	}, " ")), &inherited, &charged))
	if inherited < 32<<20 || charged < inherited {
		t.Errorf("it has inherited %d MiB, and is charged %d", inherited>>20, charged>>20)
	}
	check()
}

func TestAContainerIsLeftAsItWasByWhateverDiesWhileItIsCopied(t *testing.T) {
	s := newContainerdSite(t)
	id := s.a.attach()
	s.a.ctrRun("web", server(7))
	sh := s.dial(id, 7)
	check := sh.hoard()
	tracked := func() bool { // with no fork, which would share its memory
		return sh.do(`n=; while read l; do case $l in *\ uw*) n=1; esac; done </proc/$$/smaps`, "$n") != ""
	}
	for _, crash := range []func(){func() { s.a.kill("perch supervise") }, s.a.restartAgent, func() { s.b.kill("perch supervise") }} {
		drain := strings.TrimSpace(s.perch("drain", s.a.name, "--bandwidth", "1Mbit", "--detach"))
		s.eventually("its memory is tracked", tracked)
		crash()
		s.perch("drains", "cancel", drain)
		s.eventually("the move has ended", func() bool { return !tracked() && s.task(id).State == client.TaskRunning })
		s.b.awaitEmpty()
	}
	check()
}

func TestNoContainerIsChargedForAllOfItsPodsSharedMemory(t *testing.T) {
	s := newPodmanSite(t)
	s.a.run("podman", "pod", "create", "--name", "p", "--network", "perch", "--infra-image", s.image, "--infra-command", "sleep 9999")
	s.a.run(append([]string{"podman", "run", "--detach", "--name", "web", "--pod", "p", "--volume", "data:/data", s.image}, server(7)...)...)
	s.a.run("podman", "run", "--detach", "--name", "other", "--pod", "p", s.image, "sleep", "9999")
	id := s.a.addressOf("web")
	sh := s.dial(id, 7)
	const each = 24
	for _, name := range []string{"web", "other"} {
		s.a.run("podman", "exec", name, "dd", "if=/dev/urandom", "of=/dev/shm/"+name, "bs=1M", fmt.Sprint("count=", each))
	}
	const sum = "$(busybox md5sum /dev/shm/web /dev/shm/other)"
	before := sh.ask(sum)
	s.move(id, s.b)
	s.equal("the files", sh.ask(sum), before)
	for name := range strings.FieldsSeq(s.b.run("podman", "ps", "--format", "{{.Names}}")) {
		var used int
		must(fmt.Sscan(s.b.run("podman", "stats", "--no-stream", "--format", "{{.ContainerStats.MemUsage}}", name), &used))
		if used > (each+8)<<20 {
			t.Errorf("%s is charged %d MiB", name, used>>20)
		}
	}
}
