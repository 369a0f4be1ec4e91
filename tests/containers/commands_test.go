package containers

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/known"
)

// These tests give Podman commands in mid-move, and check each answer against the copy that lives.

// begin starts a command. Its result is ready once the command has ended.
func (m *machine) begin(args ...string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := m.try(args...)
		result <- err
	}()
	return result
}

// awaitHeld returns once a command has ended, or waits for a move: at the gate, or for the lease that holds a copy back.
func (m *machine) awaitHeld(result <-chan error) {
	m.Helper()
	m.eventually("the command waits", func() bool {
		for _, p := range m.processes("bin/perch-runc") {
			if name, _ := p.Comm(); name == "perch-runc" {
				return true
			}
		}
		return slices.ContainsFunc(m.processes("podman "), isBlockedOnLease) || len(result) > 0
	})
}

func isBlockedOnLease(p procfs.Proc) bool {
	return slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/wchan", p.PID))), func(thread string) bool {
		place, _ := os.ReadFile(thread) // The thread may have ended.
		return strings.Contains(string(place), "lease")
	})
}

// restartsWell ends a test, since a runtime reads much of a container's record only at a start.
func (m *machine) restartsWell() {
	m.Helper()
	m.awaitSettled()
	m.run("podman", "restart", "--time", "0", "web")
	m.equal("its volume after a restart", m.dial(m.addressOf("web"), 7).do("echo again >/data/probe", "$(cat /data/probe)"), "again")
}

func TestACommandInTheFreezeFailsIfTheContainerLeaves(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	id := s.a.podmanRun("--memory", "100m")
	sh, from := s.dial(id, 7), s.a
	for _, command := range []string{
		"kill web", "update --memory 200m --memory-swap 400m web", "exec web busybox touch /tmp/late",
		"cp /etc/containers/policy.json web:/tmp/late", "cp /etc/containers/policy.json web:/data/late",
	} {
		to := s.other(from)
		restored, release := to.holdAt("target: completed")
		moved := s.beginMove(id, to)
		restored()
		answer := from.begin(strings.Fields("podman " + command)...)
		from.awaitHeld(answer)
		release()
		s.check(moved())
		if <-answer == nil {
			t.Fatalf("podman %s succeeded for the copy that was thrown away", command)
		}
		sh.tally()
		from.awaitEmpty()
		from = to
	}
	from.restartsWell()
}

func TestAnOpenConfigurationIsNoCopyAndLetsNoCopyThrough(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	id := s.a.podmanRun()
	sh := s.dial(id, 7)
	const service = "unix:///run/podman.sock"
	s.a.spawn("service.log", "podman", "system", "service", "--time", "0", service)
	s.a.prints("web", "podman", "--url", service, "inspect", "web")
	// The service leaves that file open only until its next garbage collection.
	s.a.spawn("holder.log", "sh", "-c", `exec <"$0"; : >/run/held; exec sleep 9999`, s.a.inspect("web", "{{.OCIConfigPath}}"))
	s.a.prints("held", "ls", "/run")
	restored, release := s.b.holdAt("target: completed")
	moved := s.beginMove(id, s.b)
	restored()
	answer := s.a.begin("podman", "--url", service, "cp", "/etc/containers/policy.json", "web:/tmp/late")
	s.a.awaitHeld(answer)
	release()
	s.check(moved())
	if <-answer == nil {
		t.Fatal("podman cp succeeded for the copy that was thrown away")
	}
	sh.tally()
	s.a.awaitEmpty()
}

func TestACommandInTheFreezeTakesEffectIfTheContainerStays(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	id := s.a.podmanRun("--health-cmd", "true", "--health-interval", "disable", "--health-timeout", "1h", "--health-retries", "1", "--health-on-failure", "kill")
	sh := s.dial(id, 7)
	for _, command := range []string{"healthcheck run web", "cp /etc/containers/policy.json web:/data/late"} {
		restored, release := s.b.holdAt("target: completed")
		moved := s.beginMove(id, s.b)
		restored()
		answer := s.a.begin(strings.Fields("podman " + command)...)
		s.a.awaitHeld(answer)
		s.cancelMove(id)
		s.check(<-answer)
		release()
		s.aborted(moved())
		sh.tally()
		s.b.awaitEmpty()
	}
	s.equal("the copied file", sh.ask("$(ls /data/late)"), "/data/late")
	s.a.restartsWell()
}

func TestAStopInTheFreezeAbortsTheMove(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	id := s.a.podmanRun()
	s.dial(id, 7).tally()
	restored, release := s.b.holdAt("target: completed")
	moved := s.beginMove(id, s.b)
	restored()
	s.a.run("podman", "stop", "--time", "100", "web")
	release()
	s.aborted(moved())
	s.equal("its exit code", s.a.inspect("web", "{{.State.ExitCode}}"), "7")
	s.b.awaitEmpty()
	s.a.restartsWell()
}

func TestAnAgentThatDiesAsTheFreezeBeginsKeepsNoCommandFromItsContainer(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	id := s.a.podmanRun()
	s.dial(id, 7).tally()
	pausing, _ := s.a.holdAt("source: pause")
	s.beginMove(id, s.b)
	pausing()
	s.a.kill(agentWords)
	s.a.run("podman", "exec", "web", "ls")
	s.a.run("podman", "rm", "--force", "--time", "0", "web")
}

func (s *site) cancelMove(id addr.ID) {
	s.Helper()
	s.check(s.store.CancelMove(s.Context(), client.CancelMoveRequest{ID: id, MoveID: s.task(id).Move.MoveID}))
}

func TestCommandsDuringTheCopy(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers, withStandbysOfTrees) // Only a standby has a step during the copy.
	id := s.a.podmanRun("--stop-signal", "WINCH")                  // which the container ignores
	sh := s.dial(id, 7)
	during := func(command func()) error {
		created, release := s.b.holdAt("target: created")
		moved := s.beginMove(id, s.b)
		created()
		command()
		release()
		return moved()
	}
	s.refused(during(func() { s.a.run("podman", "kill", "--signal", "WINCH", "web") }), "told to stop")
	s.b.awaitEmpty()
	s.check(during(func() {
		_, err := s.b.try("podman", "kill", "--signal", "HUP", "web")
		s.refused(err, "has yet to arrive")
	}))
	sh.tally()
	s.b.restartsWell()
}

func TestACopyInAColdMoveFailsOrIsKept(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	s.cold = true
	id := s.a.podmanRun()
	s.dial(id, 7)
	from := s.a
	for _, path := range []string{"/tmp/late", "/data/late"} {
		received, release := s.other(from).holdAt("target: received")
		moved := s.beginMove(id, s.other(from))
		received()
		_, uncopied := from.try("podman", "cp", "/etc/containers/policy.json", "web:"+path)
		release()
		if moved() == nil {
			from = s.other(from)
		}
		if uncopied == nil {
			s.equal("the file that was copied", s.dial(id, 7).ask("$(ls "+path+")"), path)
		}
		s.other(from).awaitEmpty()
		from.awaitSettled()
	}

	received, release := s.other(from).holdAt("target: received")
	moved := s.beginMove(id, s.other(from))
	received()
	from.prints("_data ro,", "cat", "/proc/self/mountinfo")
	s.cancelMove(id)
	release()
	s.aborted(moved())
	s.equal("what it writes after an abort", s.dial(id, 7).do("echo a >/tmp/a; echo b >/data/b", "$(cat /tmp/a /data/b)"), "a b")
	from.restartsWell()
}

func TestACopyIntoAMountedDirectoryFailsOrIsKept(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	s.a.run("mkdir", "/var/lib/mounted")
	id := s.a.podmanRun("--volume", "/var/lib/mounted:/mounted")
	s.dial(id, 7)
	from := s.a
	copyAt := func(step, path string) {
		to := s.other(from)
		reached, release := to.holdAt(step)
		moved := s.beginMove(id, to)
		reached()
		answer := from.begin("podman", "cp", "/etc/containers/policy.json", "web:"+path)
		from.awaitHeld(answer)
		release()
		if moved() == nil {
			from = to
		}
		if <-answer == nil {
			s.equal("the file that was copied", s.dial(id, 7).ask("$(ls "+path+")"), path)
		}
		s.other(from).awaitEmpty()
		from.awaitSettled()
		for _, m := range []*machine{s.a, s.b} {
			if mounts := m.run("cat", "/proc/self/mountinfo"); strings.Contains(mounts, "/var/lib/mounted ") {
				t.Fatalf("%s still covers the directory:\n%s", m.name, mounts)
			}
		}
	}
	copyAt("target: completed", "/mounted/live")
	s.cold = true
	copyAt("target: received", "/mounted/cold")

	received, release := s.other(from).holdAt("target: received")
	moved := s.beginMove(id, s.other(from))
	received()
	from.prints("/var/lib/mounted ro,", "cat", "/proc/self/mountinfo")
	s.cancelMove(id)
	release()
	s.aborted(moved())
	s.equal("what it writes after an abort", s.dial(id, 7).do("echo a >/mounted/a", "$(cat /mounted/a)"), "a")
	from.restartsWell()
}

func TestAContainerThatIsKilledAsAColdMoveStopsItStaysStopped(t *testing.T) {
	s := newPodmanSite(t)
	s.cold = true
	id := s.a.podmanRun("--stop-signal", "USR2", "--stop-timeout", "1000")
	s.dial(id, 7).do(": >/tmp/linger", "")
	moved := s.beginMove(id, s.b)
	s.a.prints("signalled", "podman", "exec", "web", "ls", "/tmp")
	_, _ = s.a.try("podman", "kill", "web") // It may give up waiting for the cleanup, which the move holds back.
	s.refused(moved(), "told to stop")
	s.a.awaitSettled()
	s.b.awaitEmpty()
	s.equal("the containers that run", s.a.run("podman", "ps", "--quiet"), "")
	s.a.restartsWell()
}

func TestAMoveWaitsForConmonToLog(t *testing.T) {
	s := newPodmanSite(t)
	id := s.a.podmanRun()
	sh := s.dial(id, 7)
	conmon := s.a.inspect("web", "{{.State.ConmonPid}}") // in the machine's own PID namespace
	s.a.run("sh", "-c", "kill -STOP "+conmon)
	s.a.prints("(stopped)", "cat", "/proc/"+conmon+"/status")
	sh.do("echo unlogged >/proc/1/fd/1", "")
	err := s.moveFirmly(id, s.b)
	s.a.run("sh", "-c", "kill -CONT "+conmon)
	s.refused(err, "conmon has yet to log")
	s.b.awaitEmpty()
	s.move(id, s.b)
	s.equal("its log", s.b.run("podman", "logs", "web"), "serving\nunlogged")
	s.b.restartsWell()
}

func TestAStandInStaysOutOfTheMemoryCgroupOfVersion1(t *testing.T) {
	s := newPodmanSite(t)
	id := s.a.podmanRun("--memory", "64m")
	s.move(id, s.b)
	s.b.awaitSettled()
	container := s.b.inspect("web", "{{.Id}}")
	for _, group := range must(s.b.processes(standInWords)[0].Cgroups()) {
		if slices.Contains(group.Controllers, "memory") && strings.Contains(group.Path, "libpod-"+container) {
			t.Errorf("the stand-in is in %s", group.Path)
		}
	}
	s.b.restartsWell()
}

func TestACopyIntoAnyCopiedMountFailsOrIsKept(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	s.cold = true
	for _, m := range []*machine{s.a, s.b} {
		m.run("sh", "-ec", `mount --make-shared "$(findmnt --noheadings --output TARGET --target /var/lib | tail -n 1)"
			mkdir -p /var/lib/mounted/below /var/lib/device
			mount -t tmpfs -o mode=755 tmpfs /var/lib/mounted/below`)
		m.run("podman", "volume", "create", "--opt", "type=none", "--opt", "o=bind", "--opt", "device=/var/lib/device", "device")
	}
	id := s.a.podmanRun("--volume", "/var/lib/mounted:/mounted", "--volume", "device:/device")
	s.dial(id, 7)
	dirs := []string{"/mounted", "/mounted/below", "/device"}
	hasOwnMounts := func(m *machine) {
		m.Helper()
		s.equal("the mounts of "+m.name, m.run("sh", "-c", "grep -o ' /var/lib/mounted[^ ]* r.' /proc/self/mountinfo | xargs"), "/var/lib/mounted/below rw")
	}

	received, release := s.b.holdAt("target: received")
	moved := s.beginMove(id, s.b)
	received()
	s.a.prints("/var/lib/mounted ro,", "cat", "/proc/self/mountinfo")
	s.cancelMove(id)
	release()
	s.aborted(moved())
	s.b.awaitSettled()
	s.a.awaitSettled()
	hasOwnMounts(s.a)
	for _, dir := range dirs {
		s.equal("what it writes after an abort", s.dial(id, 7).do("echo a >"+dir+"/a", "$(cat "+dir+"/a)"), "a")
	}

	received, release = s.b.holdAt("target: received")
	moved = s.beginMove(id, s.b)
	received()
	s.a.prints("/var/lib/mounted ro,", "cat", "/proc/self/mountinfo")
	var copied []string
	for _, dir := range dirs {
		if _, err := s.a.try("podman", "cp", "/etc/containers/policy.json", "web:"+dir+"/late"); err == nil {
			copied = append(copied, dir+"/late")
		}
	}
	release()
	holder := s.a
	if moved() == nil {
		holder = s.b
	}
	for _, path := range copied {
		s.equal("the file that was copied", s.dial(id, 7).ask("$(ls "+path+")"), path)
	}
	s.a.awaitSettled()
	s.b.awaitSettled()
	hasOwnMounts(s.a)
	holder.restartsWell()
}

func TestAnEditOfTheRecordDuringAMoveIsKept(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string]struct{ edit, show string }{
		"podman":     {"podman rename $(podman ps --quiet) $0", "podman ps --format {{.Names}}"},
		"containerd": {"ctr container label web mood=$0", "ctr container info web"},
	} {
		t.Run(name, func(t *testing.T) {
			s, id := runtimes[name](t, withKillableMovers)
			s.dial(id, 7)
			for _, value := range []string{"live", "cold"} {
				s.cold = value == "cold"
				from := s.a
				if s.cold {
					from = s.b
				}
				to := s.other(from)
				preparing, release := from.holdAt("mover: prepare the checkpoint")
				moved := s.beginMove(id, to)
				preparing()
				from.run("sh", "-c", commands.edit, "edited-"+value)
				release()
				s.refused(moved(), "name or labels changed")
				to.awaitEmpty()
				s.move(id, to)
				to.prints("edited-"+value, strings.Fields(commands.show)...)
				from.awaitEmpty()
			}
		})
	}
}

func TestARenameAfterTheLastRoundFailsOrIsKept(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	id := s.a.podmanRun()
	s.dial(id, 7)
	restored, release := s.b.holdAt("target: completed")
	moved := s.beginMove(id, s.b)
	restored()
	_, refusal := s.a.try("podman", "rename", "web", "late")
	release()
	var undone error
	if moved() == nil && refusal == nil && s.b.run("podman", "ps", "--format", "{{.Names}}") != "late" {
		undone = errors.New("the rename succeeded, and the container has its old name")
	}
	known.Fails(t, "move-undoes-a-podman-rename", undone)
}

func TestACopyOnTheTargetFailsOrIsKept(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers, withCRIU)
	id := s.a.podmanRun()
	sh := s.dial(id, 7)
	restored, release := s.b.holdAt("target: completed")
	moved := s.beginMove(id, s.b)
	restored()
	standIn := s.b.processes(standInWords)[0]
	s.eventually("the stand-in has the container's files", func() bool {
		return must(filepath.Glob(fmt.Sprintf("/proc/%d/root/data", standIn.PID))) != nil
	})
	_, refusal := s.b.try("podman", "cp", "/etc/containers/policy.json", "web:/tmp/late")
	s.cancelMove(id)
	release()
	s.aborted(moved())
	var lost error
	if refusal == nil && sh.ask("$(ls /tmp/late 2>/dev/null)") == "" {
		lost = errors.New("the copy succeeded, and the container lacks the file")
	}
	known.Fails(t, "move-can-still-lose-a-podman-cp", lost)
}

func TestNoContainerIsGivenADirectoryThatAMoveHasMadeReadOnly(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	finish := s.coverDirectory()
	runJob := func(mount string) error {
		_, err := s.a.try("podman", "run", "--rm", "--network", "none", "--volume", mount, s.image, "sh", "-c", ":")
		return err
	}
	for _, dir := range []string{"/var/lib/outer", "/var/lib/outer/mounted", "/var/lib/outer/mounted/inner"} {
		s.refused(runJob(dir+":/job"), "try again in a moment")
	}
	s.check(runJob("/var/lib/outer/beside:/job"))
	s.check(runJob("/var/lib/outer/mounted:/job:ro"))
	finish()
	s.check(runJob("/var/lib/outer/mounted:/job"))
}

// coverDirectory holds a cold move once it has made /var/lib/outer/mounted read-only. The result lets that move end.
func (s *site) coverDirectory() (finish func()) {
	s.cold = true
	s.a.run("mkdir", "-p", "/var/lib/outer/mounted/inner", "/var/lib/outer/beside")
	id := s.a.podmanRun("--volume", "/var/lib/outer/mounted:/mounted")
	s.dial(id, 7)
	received, release := s.b.holdAt("target: received")
	moved := s.beginMove(id, s.b)
	received()
	s.a.prints("/var/lib/outer/mounted ro,", "cat", "/proc/self/mountinfo")
	return func() {
		release()
		_ = moved() // On a crowded machine, the hold may have outlasted the source's patience.
		s.a.awaitSettled()
	}
}

func TestACoverGoesThoughADirectoryAboveItIsRenamed(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	finish := s.coverDirectory()
	s.a.run("mv", "/var/lib/outer", "/var/lib/old")
	s.a.run("mkdir", "-p", "/var/lib/outer/mounted") // for an abort to start the container on
	finish()
	s.a.run("rm", "-r", "/var/lib/old")
}

func TestAnothersBindMountIsWritableOnceAMoveHasEnded(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	finish := s.coverDirectory()
	s.a.run("mount", "--bind", "/var/lib/outer/mounted", "/var/lib/outer/beside")
	finish()
	_, err := s.a.try("touch", "/var/lib/outer/beside/file")
	known.Fails(t, "other-runtime-keeps-a-read-only-directory", err)
}
