package containers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// hold has a program of the machine's wait once it has made a call with some words, until release. reached waits for that.
func (m *machine) hold(program, words string) (reached, release func()) {
	m.install(program, `
		case "$*" in *%q*) ;; *) exec %[2]q "$@";; esac
		%[2]q "$@"; code=$?; %[3]s; exit $code`, words, must(exec.LookPath(program)), m.waiting())
	return m.beginHold(program + " has been called")
}

// CRIU gives these notices in the freeze, as a dump or a restore ends.
const dumpedNotice, restoredNotice = "post-dump", "post-resume"

// holdCRIU is hold for one of CRIU's notices.
func (m *machine) holdCRIU(notice string) (reached, release func()) {
	m.onNotice(notice, m.waiting())
	return m.beginHold("CRIU has reached " + notice)
}

// onNotice has CRIU run some commands at one.
func (m *machine) onNotice(notice, commands string) {
	m.install("on-notice", `[ "$CRTOOLS_SCRIPT_ACTION" = %s ] || exit 0; %s`, notice, commands)
	m.install("criu", `exec %q --action-script %q "$@"`, must(exec.LookPath("criu")), m.path("bin/on-notice"))
}

func (m *machine) waiting() string {
	return fmt.Sprintf(": >%s/held; while [ -e %[1]s/holding ]; do /bin/sleep 0.02; done", m.Disk)
}

func (m *machine) beginHold(what string) (reached, release func()) {
	m.write("holding", "")
	m.check(os.RemoveAll(m.path("held")))
	return func() {
			m.Helper()
			m.eventually(what, func() bool { return must(filepath.Glob(m.path("held"))) != nil })
		}, func() {
			m.check(os.Remove(m.path("holding")))
		}
}

// beginMove returns a function that waits for the move's result.
func (s *site) beginMove(id addr.ID, to *machine) func() error {
	result := make(chan error, 1)
	go func() { result <- s.moveFirmly(id, to) }()
	return func() error { return <-result }
}

func (m *machine) restartAgent() {
	m.kill(agentWords)
	m.startAgent()
	m.awaitAgent()
}

func TestATargetThatLosesPowerNeverStartsItsEmptyCopy(t *testing.T) {
	s := newPodmanSite(t)
	id := s.a.podmanRun("--restart", "always")
	sh := s.dial(id, 7)
	sh.tally()
	created, release := s.b.hold("podman", "container restore")
	result := s.beginMove(id, s.b)
	created()
	s.b.cutPower()
	release()
	s.b.bootWithoutAgent()
	_, err := s.b.try("podman", "start", "web") // as Podman's own unit does
	s.refused(err, "stopped in mid-move")

	s.b.startAgent()
	s.aborted(result())
	s.b.awaitAgent()
	s.move(id, s.b)
	s.move(id, s.a)
	s.b.awaitEmpty()
	sh.tally()
	s.equal("its starts", sh.ask("$(cat /data/life)"), "start")
}

func TestASourceThatLosesPowerKeepsTheOnlyCopy(t *testing.T) {
	s := newPodmanSite(t, withCRIU)
	id := s.a.podmanRun()
	s.dial(id, 7).tally()
	dumped, release := s.a.holdCRIU(dumpedNotice)
	s.beginMove(id, s.b)
	dumped()
	s.a.cutPower()
	release()
	s.a.bootWithoutAgent()
	_, err := s.a.try("podman", "start", "web")
	s.refused(err, "stopped in mid-move")

	s.a.startAgent()
	s.awaitState(id, client.TaskLost)
	s.a.run("rm", regexp.MustCompile(`/var/lib/\S+\.json`).FindString(err.Error()))
	s.a.run("podman", "start", "web")
	s.equal("its files", s.dial(s.a.addressOf("web"), 7).ask("$(cat /tally /data/tally)"), "1 1")
}

func TestAContainerOutlivesWhateverDiesAtItsTarget(t *testing.T) {
	s := newContainerdSite(t, withCRIU)
	id := s.a.attach()
	s.a.ctrRun("web", server(7))
	sh := s.dial(id, 7)
	for _, crash := range []func(){s.b.restartAgent, func() { s.b.kill("perch supervise") }, func() { s.b.kill(standInWords) }} {
		restored, release := s.b.holdCRIU(restoredNotice)
		result := s.beginMove(id, s.b)
		restored()
		crash()
		release()
		s.aborted(result())
		sh.tally()
		s.b.awaitEmpty()
	}
}

func TestTheSourceIsClearedOnceItsContainerdIsBack(t *testing.T) {
	s := newContainerdSite(t, withCRIU)
	a, id := s.a, s.a.attach()
	a.ctrRun("web", server(7))
	sh := s.dial(id, 7)
	sh.tally()
	dumped, release := a.holdCRIU(dumpedNotice)
	result := s.beginMove(id, s.b)
	dumped()
	a.kill(containerdWords)
	release()
	s.check(result())
	sh.tally()
	a.kill(agentWords)
	a.startContainerd()
	a.run("ip", "netns", "delete", "web")
	a.run("runc", "--root", "/run/containerd/runc/default", "delete", "--force", "web") // unless the agent came first
	s.eventually("containerd has dropped the task", func() bool {
		_, _ = a.try("ctr", "task", "delete", "--force", "web") // which exits as the container did
		return a.run("ctr", "task", "list", "--quiet") == ""
	})
	_, err := a.try("ctr", "task", "start", "--detach", "--null-io", "web")
	s.refused(err, "task "+id.String())

	a.startAgent()
	a.awaitEmpty()
	s.equal("the source's containers", a.run("ctr", "container", "list", "--quiet"), "")
	sh.tally()
}

func TestNothingOfAnothersIsTakenOrLeftBehind(t *testing.T) {
	s := newPodmanSite(t)
	a, b, id := s.a, s.b, s.a.podmanRun()
	sh := s.dial(id, 7)
	for _, c := range []struct {
		on                   *machine
		create, reason, undo string
	}{
		{b, "volume create data", "already has a volume data", "volume rm data"},
		{b, "create --name web IMAGE sh", "already has a container web", "rm web"},
		{a, "create --name other --volume /var/lib/containers/storage/volumes/data/_data:/v IMAGE sh", "has the volume data too", "rm other"},
		{a, "run --detach --name other --network none --volume data:/v IMAGE sleep 9999", "volumes/data", "rm --force --time 0 other"},
		{a, "create --name other --network container:web IMAGE sh", "would be left without web", "rm other"},
		{a, "--runtime plain run --detach --name other --network container:web IMAGE sleep 9999", "cannot move with it", "rm --force --time 0 other"},
	} {
		c.on.run(strings.Fields("podman " + strings.Replace(c.create, "IMAGE", s.image, 1))...)
		s.refused(s.moveFirmly(id, b), c.reason)
		sh.tally()
		c.on.run(strings.Fields("podman " + c.undo)...)
	}
}

// A containerd that starts removes any task that lists no process.
func TestAStandInLastsThroughARestartOfContainerd(t *testing.T) {
	s := newContainerdSite(t, withCRIU)
	id := s.a.attach()
	s.a.ctrRun("web", server(7))
	sh := s.dial(id, 7)
	dumped, release := s.a.holdCRIU(dumpedNotice)
	result := s.beginMove(id, s.b)
	dumped()
	s.b.killRuntime()
	release()
	if err := result(); strings.Contains(string(must(os.ReadFile(s.b.path("containerd.log")))), "leaked shim") {
		t.Fatal("containerd took the stand-in's task for a leak; the move gave", err)
	}
	sh.tally()
}

// runc has the container's root mounted in its state while CRIU runs, and deleting that state would empty it.
func TestARuncThatIsKilledInARestoreCostsNoFile(t *testing.T) {
	s, id := runtimes["runc"](t, withCRIU)
	sh := s.dial(id, 7)
	sh.tally()
	s.b.onNotice("pre-restore", `pid=$PPID; while read _ name _ parent _ </proc/$pid/stat; [ $name = '(criu)' ]; do pid=$parent; done
		echo $name >`+s.b.path("killed")+`; kill -KILL $pid; exit 1`)
	s.refused(s.moveFirmly(id, s.b), "could not restore")
	s.equal("what was killed", s.b.run("cat", s.b.path("killed")), "(runc)")
	s.b.awaitEmpty()
	sh.tally()
	s.check(os.Remove(s.b.path("bin/criu")))
	s.move(id, s.b)
	sh.tally()
}

// install gives the machine a script in the place of a program.
func (m *machine) install(program, format string, args ...any) {
	m.write("script", "#!/bin/sh\n"+format, args...)
	// A file that this process has written may still be open in another test's fork, and then cannot run.
	m.run("sh", "-ec", `install "$0/script" "$0/next"; mv "$0/next" "$0/bin/$1"`, m.Disk, program)
}
