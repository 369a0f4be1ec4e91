package namespaces

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/internal/supervisor"
	"perch.example/perch/mover"
	"perch.example/perch/tests/internal/binary"
)

// newMovableSite runs programs as if its machine had the CRIU mover. The test gives their movers the steps.
func newMovableSite(t *testing.T) *site {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	s.check(os.Mkdir(filepath.Join(s.machines[0].Dir(), "criu"), 0o700))
	return s
}

// steps returns a mover like the agent's, and the site's only task.
func (s *site) steps() (mover.Mover, mover.Task) {
	t := must(mover.Tasks(s.machines[0].Dir()))[0]
	return must(supervisor.NewMover(t.Dir, s.TempDir(), s.home.ClusterDir(), slog.New(slog.DiscardHandler))), t
}

// holdCopy begins a checkpoint, which fails before it needs CRIU, and leaves its ending open.
func (s *site) holdCopy() {
	s.Helper()
	if steps, task := s.steps(); steps.Checkpoint(s.ctx, task, io.Discard) == nil {
		s.Fatal("a checkpoint succeeded with no preparation")
	}
}

const saver = `trap "sleep 0.1; echo saved; exit" TERM; echo ready; while :; do sleep 0.01; done`

func TestADeletedMovableProgramGetsToSave(t *testing.T) {
	s := newMovableSite(t)
	for name, program := range map[string][]string{"alone": {"sh", "-c", saver}, "behind a wrapper": {"sh", "-c", `sh -c "$0"; true`, saver}} {
		service := s.run(0, program...)
		s.prints(service.process, "ready")
		steps, task := s.steps()
		s.check(steps.Discard(s.ctx, task))
		s.eventually("perch run ends", service.ended)
		if !strings.Contains(service.stdout.String(), "saved") {
			t.Errorf("%s, it printed %q", name, service.stdout.String())
		}
	}
}

func TestOutputOutlastsTheCopyThatWroteIt(t *testing.T) {
	s := newMovableSite(t)
	const size = 100_000 // more than the reader's pipe holds
	written := filepath.Join(t.TempDir(), "written")
	from, to, err := os.Pipe()
	s.check(err)
	defer from.Close()
	cmd := exec.Command(binary.Path, "run", "--cluster", s.home.ClusterDir(), "--namespace-dir", s.machines[0].Dir(),
		"sh", "-c", fmt.Sprintf("head -c %d /dev/zero; : >%s; exec sleep 3600", size, written))
	cmd.Stdout = to
	s.start(cmd)
	s.check(to.Close())
	s.eventually("the program has written", func() bool { return syscall.Access(written, 0) == nil })
	s.holdCopy()
	steps, task := s.steps()
	s.check(steps.Discard(s.ctx, task))
	time.Sleep(200 * time.Millisecond) // the reader is behind
	if got := must(io.Copy(io.Discard, from)); got != size {
		t.Errorf("%d bytes of %d arrived", got, size)
	}
}

func TestSignalsWaitForAHeldCopyAndKeepItHere(t *testing.T) {
	s := newMovableSite(t)
	service := s.run(0, "sh", "-c", `trap "echo USR1" USR1; trap "echo TERM" TERM; echo ready; while :; do sleep 0.01; done`)
	s.prints(service.process, "ready")
	steps, task := s.steps()
	s.holdCopy()
	s.check(service.Process.Signal(syscall.SIGUSR1))
	s.eventually("a checkpoint is refused", func() bool {
		return strings.Contains(steps.Checkpoint(s.ctx, task, io.Discard).Error(), "was sent SIGUSR1")
	})
	s.check(steps.Resume(s.ctx, task))
	s.prints(service.process, "USR1")
	s.check(service.Process.Signal(syscall.SIGTERM))
	s.prints(service.process, "TERM")
	if err := steps.PrepareCheckpoint(s.ctx, task, io.Discard); err == nil || !strings.Contains(err.Error(), "is ending") {
		t.Errorf("a program that is being stopped was prepared for a move: %v", err)
	}
}

func TestAFrozenTaskIsKeptOnRequest(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	c, release := s.containerRuntime(0).add("first"), r.hold("restore", "")
	defer release()
	s.check(s.machines[0].Keep(c.id)) // which does nothing outside a freeze
	ended := s.beginMove(c.id, 1)
	r.expect(s, "checkpoint:0:first", "restore:1:")
	s.check(s.machines[0].Keep(c.id))
	s.aborts(<-ended, "signalled")
	c.echo(7)
	s.flow(s.run(1).dial(c.at(7)), 1).flows()
}

// shell runs a script in which $RUN runs a program as a task, and returns all that it prints.
func (s *site) shell(script string) string {
	cmd := exec.CommandContext(s.ctx, "sh", "-c", script)
	cmd.Dir = s.TempDir()
	cmd.Env = append(os.Environ(), fmt.Sprintf("RUN=%s run --cluster %s --namespace-dir %s", binary.Path, s.home.ClusterDir(), s.machines[0].Dir()))
	out, _ := cmd.CombinedOutput() // the script prints what matters
	return string(out)
}

func TestOutputThatCannotBeWrittenKillsNobodyAndIsReported(t *testing.T) {
	s := newMovableSite(t)
	out := s.shell(`$RUN sh -c 'head -c 1000000 /dev/zero && echo lives >&2' >/dev/full; echo "exit $?"`)
	for _, want := range []string{"lives\n", "output is lost", "no space left", "exit 1\n"} {
		if strings.Count(out, want) != 1 {
			t.Errorf("%q is not once in %q", want, out)
		}
	}
}

func TestInputThatCannotBeReadIsReported(t *testing.T) {
	s := newMovableSite(t)
	if out := s.shell(`$RUN cat <.; echo "exit $?"`); !strings.Contains(out, "cut short") || !strings.Contains(out, "exit 1") {
		t.Error(out)
	}
	if out := s.shell(`$RUN sleep 0.1 0>written; echo "exit $?"`); !strings.Contains(out, "exit 0") {
		t.Errorf("with the input that nohup leaves: %s", out)
	}
}

func TestOutputWaitsForAPipeThatHasBeenMadeNonBlocking(t *testing.T) {
	s := newMovableSite(t)
	const size = 1_000_000
	from, to, err := os.Pipe()
	s.check(err)
	defer from.Close()
	cmd := exec.Command(binary.Path, "run", "--cluster", s.home.ClusterDir(), "--namespace-dir", s.machines[0].Dir(),
		"sh", "-c", fmt.Sprintf("echo; read x; head -c %d /dev/zero", size))
	cmd.Stdout = to
	input := must(cmd.StdinPipe())
	s.start(cmd)
	must(from.Read([]byte{0}))
	s.check(syscall.SetNonblock(int(to.Fd()), true))
	s.check(to.Close())
	s.check(input.Close())
	time.Sleep(200 * time.Millisecond) // the reader is behind
	if got := must(io.Copy(io.Discard, from)); got != size {
		t.Errorf("%d bytes of %d arrived", got, size)
	}
}

func TestAMovableProgramsLinesKeepTheirOrder(t *testing.T) {
	s := newMovableSite(t)
	out := s.shell(`$RUN sh -c 'for i in $(seq 1 2 2000); do echo $i; echo $((i+1)) >&2; done' 2>&1 | grep -v perch | sort -nc && echo sorted`)
	if out != "sorted\n" {
		t.Error(out)
	}
}

func TestAMovableProgramTakesOnlyTheInputThatItReads(t *testing.T) {
	s := newMovableSite(t)
	const twice = `{ $RUN sh -c 'read x; sleep 0.1; echo $x' 2>/dev/null; head -n 1; }`
	for _, script := range []string{"seq 100000 | " + twice, "seq 100000 >big; " + twice + " <big", "seq 3 >small; " + twice + " <small"} {
		if out := s.shell(script); out != "1\n2\n" {
			t.Errorf("%s printed %q", script, out)
		}
	}
	const beside = `seq 3 >list; mkfifo began; { $RUN sh -c 'sleep 0.1; echo >began; read x <began' 2>/dev/null <&3 & read x <began; cat; echo >began; wait; } 3<list <&3`
	if out := s.shell(beside); out != "1\n2\n3\n" {
		t.Errorf("beside a program that reads nothing, the script read %q", out)
	}
}

func TestAMovableProgramTakesOnlyWhatItReadsOfANamedPipe(t *testing.T) {
	if out := newMovableSite(t).shell(`mkfifo in; echo left >in & { $RUN sleep 1 2>/dev/null; cat; } <in`); out != "left\n" {
		t.Errorf("the next reader got %q", out)
	}
}

func TestAMovableProgramReadsItsTerminalOnlyInTheForeground(t *testing.T) {
	need(t, "script", "bash")
	s := newMovableSite(t)
	const job = `set -m; $RUN --stdin sh -c 'echo >began; read x; echo program got $x' & until [ -e began ]; do sleep 0.01; done; sleep 0.1; jobs -s; read x; echo shell got $x; fg`
	out := s.shell(`cat >job <<'END'` + "\n" + job + "\nEND\n" + `{ until [ -e began ]; do sleep 0.01; done; printf 'one\ntwo\n'; until [ -e over ]; do sleep 0.01; done; } | script -qec 'bash job; : >over' /dev/null`)
	if !strings.Contains(out, "shell got one") || !strings.Contains(out, "program got two") || strings.Contains(out, "Stopped") {
		t.Error(out)
	}
}
