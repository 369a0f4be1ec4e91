package containers

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// inMidMove calls f once the source has listed a task's containers, and before it stops any. It returns the move's result.
func (s *site) inMidMove(id addr.ID, f func()) error {
	s.b.install("podman", `[ "$2" != restore ] || until [ -e %[2]q/go ]; do : >%[2]q/waiting; sleep 0.05; done; exec %[1]q "$@"`, must(exec.LookPath("podman")), s.dir)
	result := s.beginMove(id, s.b)
	s.a.prints("waiting", "ls", s.dir)
	f()
	s.check(os.WriteFile(s.dir+"/go", nil, 0o600))
	return result()
}

func TestAJobThatFinishesInAColdMoveIsNotStartedAgain(t *testing.T) {
	s := newPodmanSite(t)
	id := s.a.podmanRun()
	s.dial(id, 7)
	s.cold = true
	pid := s.a.inspect("web", "{{.State.Pid}}")
	if s.inMidMove(id, func() {
		s.a.run("sh", "-c", "kill "+pid)
		s.a.prints("ended", "sh", "-c", "[ -e /proc/"+pid+" ] || echo ended")
	}) == nil {
		t.Fatal("the move committed")
	}
	s.a.awaitSettled()
	s.awaitState(id, client.TaskDeleted)
	s.equal("what runs", s.a.run("podman", "ps", "--quiet"), "")
	s.equal("its life", s.a.run("cat", "/var/lib/containers/storage/volumes/data/_data/life"), "start\nTERM")
}

// The machines have no systemd, so this shows only what that is asked for.
func TestAMovedContainerKeepsItsHealthChecksAndItsVolumesOwner(t *testing.T) {
	s := newPodmanSite(t)
	id := s.a.podmanRun("--health-cmd", "ls", "--health-interval", "7s")
	s.dial(id, 7).do("busybox chown 999:998 /data; busybox chmod 700 /data", "")
	s.b.install("systemd-run", `echo "$@" >>%q/timers`, s.dir)
	s.b.install("systemctl", `cat %q/timers 2>/dev/null || :`, s.dir)
	s.b.run("mkdir", "-p", "/run/systemd/system")
	s.move(id, s.b)
	s.b.awaitSettled()
	container, timers := s.b.inspect("web", "{{.Id}}"), s.b.run("cat", s.dir+"/timers")
	for _, want := range []string{"--unit=" + container, "--on-unit-inactive=7s", "healthcheck run " + container} {
		if strings.Count(timers, want) != 1 {
			t.Errorf("the timers %q do not have %q once", timers, want)
		}
	}
	s.b.run("rmdir", "/run/systemd/system")
	s.b.run("podman", "restart", "--time", "0", "web")
	s.equal("its volume", s.b.run("podman", "exec", "web", "busybox", "stat", "-c", "%u:%g %a", "/data"), "999:998 700")
}
