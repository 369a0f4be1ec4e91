package containers

import (
	"fmt"
	"strings"
	"testing"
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
	s := newContainerdSite(t)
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
