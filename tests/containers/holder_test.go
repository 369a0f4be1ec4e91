package containers

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/move/criu"
)

// newHolder starts testdata/holder.c with some kinds of state. Its /shared is one directory on both machines.
func newHolder(t *testing.T, engine client.Engine, kinds []string, flags ...string) *traveller {
	s := newContainerdSite(t, withKillableMovers, func(m *machine) {
		m.agent = append([]string{"env", criu.EngineVariable + "=" + string(engine)}, m.agent...)
	})
	shared := filepath.Join(s.dir, "shared")
	s.check(os.Mkdir(shared, 0o755))
	if out, err := exec.Command("gcc", "-O1", "-static", "-pthread", "-o", shared+"/holder", "testdata/holder.c").CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	id := s.a.attach()
	s.a.ctrRun("web", append([]string{"/shared/holder"}, kinds...), append(flags, "--mount", "type=bind,options=rbind,dst=/shared,src="+shared)...)
	v := &traveller{site: s, id: id, at: s.a, sh: s.dial(id, 7007)}
	v.expectKept("at its start")
	return v
}

// expectKept asks a holder, once the other machine's copy has ended.
func (v *traveller) expectKept(when string) {
	v.Helper()
	other := v.other(v.at)
	v.eventually("the other copy has ended", func() bool { return !other.runs("/shared/holder") && !other.runs(moverWords) })
	v.equal("its state "+when, v.sh.ask(""), "kept")
}

func (v *traveller) moveHolder(engine client.Engine) {
	v.Helper()
	v.moveBy(engine, v.id, v.other(v.at))
	v.at = v.other(v.at)
	v.expectKept("after a move")
}

func TestEachEngineCarriesWhatOrdinaryProgramsHave(t *testing.T) {
	t.Parallel()
	for _, engine := range []client.Engine{client.Standby, client.CRIU} {
		t.Run(string(engine), func(t *testing.T) {
			v := newHolder(t, engine, []string{"numa_policy", "robust_mutex", "asynchronous_reads", "mapped_memfd", "growing_memfd"})
			v.b.killAt("mover: restored") // So the finished copy is killed.
			v.aborted(v.moveFirmly(v.id, v.b))
			v.expectKept("after an aborted move")
			v.moveHolder(engine)
			_, _ = v.a.try("ip", "netns", "delete", "web")
			v.a.awaitEmpty()
			v.moveHolder(engine)
		})
	}
}

func TestEachEngineKeepsTheDeadlinesOfWaits(t *testing.T) {
	t.Parallel()
	for _, engine := range []client.Engine{client.Standby, client.CRIU} {
		t.Run(string(engine), func(t *testing.T) {
			v := newHolder(t, engine, []string{"timed_waits", "counted_freeze"})
			reached, release := v.b.holdAt("mover: restored")
			result := v.beginMove(v.id, v.b)
			reached()
			time.Sleep(5 * time.Second) // The finished copy waits that long for its commit.
			v.check(os.WriteFile(filepath.Join(v.dir, "shared", "held"), nil, 0o644))
			release()
			v.check(result())
			v.equal("the engine", string(v.lastChanges(v.id, 1)[0].Engine), string(engine))
			v.at = v.b
			v.expectKept("after a slow move")

			_, _ = v.a.try("ip", "netns", "delete", "web")
			v.a.awaitEmpty()
			v.a.killAt("mover: restored")
			v.aborted(v.moveFirmly(v.id, v.a))
			v.expectKept("after an aborted move")
		})
	}
}

func TestCRIUCarriesATimerOfAContainersFirstThread(t *testing.T) {
	newHolder(t, client.CRIU, []string{"timed_waits", "first_threads_timer"}).moveHolder(client.CRIU)
}

// CRIU cannot carry it without CAP_SYS_RESOURCE, which must not stop a standby.
func TestAStandbyCarriesAContainerThatIsNotRoots(t *testing.T) {
	newHolder(t, client.Standby, nil, "--user", "1000:1000").moveHolder(client.Standby)
}

func TestAWatchOnASymbolicLinkStopsCRIU(t *testing.T) {
	v := newHolder(t, client.CRIU, []string{"watched_link"})
	v.refused(v.moveFirmly(v.id, v.b), "symbolic link /link")
	v.expectKept("after the refusal")
}

func TestAContainerKeepsItsTerminalAndItsZombies(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	id := s.a.podmanRun("--tty")
	sh := s.dial(id, 7)
	sh.do("busybox stty -F /dev/console rows 31 cols 97 -echo intr ^G; sh -c '(exit 200) & exec sleep 3600' </dev/null >/dev/null 2>&1 & :", "")
	hasZombie := func(m *machine) bool {
		return m.run("sh", "-c", `cat /proc/[0-9]*/stat 2>/dev/null | awk '$3 == "Z" && $NF == 200 * 256'`) != ""
	}
	s.eventually("the child has ended", func() bool { return hasZombie(s.a) })
	const look = `$(busybox stty -F /dev/console -g; busybox stty -F /dev/console size; awk '{print $7, $8}' /proc/1/stat)`
	before := sh.ask(look)
	s.b.killAt("criu: post-setup-namespaces") // The stand-in is then left waiting for the terminal.
	s.aborted(s.moveFirmly(id, s.b))
	s.b.awaitEmpty()
	for _, to := range []*machine{s.b, s.a} {
		s.move(id, to)
		s.equal("its terminal", sh.do("echo on "+to.name+" >/proc/1/fd/1", look), before)
		if !hasZombie(to) {
			t.Error("its zombie has lost its exit code")
		}
		to.prints("on "+to.name, "podman", "logs", "web")
		s.other(to).awaitEmpty()
	}
}

func TestCRIUCarriesTheBytesOfANamedPipeThatHasNoReader(t *testing.T) {
	newHolder(t, client.CRIU, []string{"between_readers"}).moveHolder(client.CRIU)
}
