package mover

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/node/sched"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, check func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !check(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// resident serves a mover, and returns it as an agent sees it.
func resident(t *testing.T, m Mover) Mover {
	dir := must(os.MkdirTemp("", "")) // a socket's path is short
	path := filepath.Join(dir, "mover")
	l, stopped := must(Listen(path)), make(chan struct{})
	go func() {
		defer close(stopped)
		Serve(t.Context(), l, m)
	}()
	t.Cleanup(func() {
		<-stopped
		_ = os.RemoveAll(dir)
	})
	return Socket(path)
}

// script returns a move program that runs in the task's directory.
func script(t *testing.T, body string) (Mover, Task) {
	task := Task{ID: 1, Dir: t.TempDir()}
	syscall.ForkLock.RLock() // a child of another test must not hold it open for writing
	must(0, os.WriteFile(filepath.Join(task.Dir, "move"), []byte("#!/bin/sh\ncd \"$PERCH_NAMESPACE_DIR\"\n"+body), 0o700))
	syscall.ForkLock.RUnlock()
	return must(Program(filepath.Join(task.Dir, "move"))), task
}

func read(task Task, name string) string {
	text, _ := os.ReadFile(filepath.Join(task.Dir, name))
	return strings.Join(strings.Fields(string(text)), " ")
}

func TestStateStreamsBothWays(t *testing.T) {
	want := Task{ID: 7, Dir: "d", Agent: must(addr.ParseLocator("127.0.0.1:1")), Token: "t", Container: "c"}
	state := func() io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), 20<<20) }
	sum := func(fill func(io.Writer) error) []byte {
		h := sha256.New()
		must(0, fill(h))
		return h.Sum(nil)
	}
	copyOf := func(r io.Reader) func(io.Writer) error {
		return func(w io.Writer) error { _, err := io.Copy(w, r); return err }
	}
	right := sum(copyOf(state()))
	m := resident(t, stepper(func(_ context.Context, s step, got Task, in io.Reader, out io.Writer) error {
		switch {
		case got != want:
			return errors.New("another task")
		case s == checkpoint:
			return copyOf(state())(out)
		case s == restore && !bytes.Equal(sum(copyOf(in)), right):
			return errors.New("another state")
		}
		return nil
	}))
	if !bytes.Equal(sum(func(w io.Writer) error { return m.Checkpoint(t.Context(), want, w) }), right) {
		t.Error("the checkpoint changed on its way")
	}
	// The last leaves its input unread.
	if err := errors.Join(m.Restore(t.Context(), want, state()), m.PrepareRestore(t.Context(), want, state())); err != nil {
		t.Error(err)
	}
	if err := m.Resume(t.Context(), Task{ID: 8}); err == nil || errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "another task") {
		t.Errorf("a failed step gave %v", err)
	}
	if err := Socket("/no/such/mover").Resume(t.Context(), want); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a mover that is down gave %v", err)
	}
}

func TestNextStepWaitsForACancelledOne(t *testing.T) {
	events, undo := make(chan string, 9), make(chan struct{})
	m := resident(t, stepper(func(ctx context.Context, s step, task Task, _ io.Reader, _ io.Writer) error {
		if events <- string(s); s == checkpoint {
			<-ctx.Done()
			events <- "told"
			<-undo
			events <- "undone"
		}
		return ctx.Err()
	}))
	expect := func(want string) {
		t.Helper()
		if got := <-events; got != want {
			t.Fatalf("%s came in the place of %s", got, want)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error, 2)
	go func() { results <- m.Checkpoint(ctx, Task{ID: 1}, io.Discard) }()
	expect("checkpoint")
	cancel()
	expect("told")
	go func() { results <- m.Resume(t.Context(), Task{ID: 1}) }()
	time.Sleep(20 * time.Millisecond)
	must(0, m.Discard(t.Context(), Task{ID: 2}))
	expect("discard")
	close(undo)
	expect("undone")
	expect("resume")
	if a, b := <-results, <-results; !errors.Is(errors.Join(a, b), context.Canceled) || a != nil && b != nil {
		t.Errorf("the steps gave %v and %v", a, b)
	}
}

func TestStateThatIsCutShortFailsTheStep(t *testing.T) {
	program, task := script(t, "cat >/dev/null")
	trusting := resident(t, stepper(func(_ context.Context, _ step, _ Task, in io.Reader, _ io.Writer) error {
		_, err := io.Copy(io.Discard, in)
		return err
	}))
	for _, m := range []Mover{program, trusting} {
		if err := m.Restore(t.Context(), task, iotest.ErrReader(io.ErrClosedPipe)); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("got %v", err)
		}
	}
}

func TestProgramFailures(t *testing.T) {
	if _, err := Program("/no/such/program"); err == nil {
		t.Error("a program that does not exist was taken")
	}
	m, task := script(t, `[ $1 = checkpoint ] && { sleep 3 & exit; }; echo "no $1 for $PERCH_CONTAINER" >&2; exit 3`)
	task.Namespace, task.Container = "n", "c"
	if err := m.Resume(t.Context(), task); err == nil || !strings.Contains(err.Error(), "no resume for c") {
		t.Errorf("a failure gave %v", err)
	}
	if err := m.Checkpoint(t.Context(), task, io.Discard); err == nil || !strings.Contains(err.Error(), "output open") {
		t.Errorf("a stray process gave %v", err)
	}
	if task.Untouched = true; m.Discard(t.Context(), task) != nil {
		t.Error("a program was given the ending of a step that it never had")
	}
}

// Its shell dies when it is told, and leaves a child to finish, as a script around criu does.
const slowCheckpoint = `[ $1 = checkpoint ] || { echo $1 >>log; exit; }
trap 'echo undoing >&2; echo told >>log; exit 1' TERM
(touch began; until [ -e go ]; do sleep 0.01; done; sleep 0.1; echo finished >>log) &
wait`

func TestResumeWaitsForAProgramThatWasTold(t *testing.T) {
	if dir := os.Getenv("PERCH_TEST_AGENT"); dir != "" {
		_ = must(Program(filepath.Join(dir, "move"))).Checkpoint(t.Context(), Task{ID: 1, Dir: dir}, io.Discard)
		return
	}
	for _, killed := range []bool{false, true} {
		m, task := script(t, slowCheckpoint)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			if !killed {
				ended <- m.Checkpoint(ctx, task, io.Discard)
				return
			}
			agent := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
			agent.Env = append(os.Environ(), "PERCH_TEST_AGENT="+task.Dir)
			ended <- agent.Run()
		}()
		eventually(t, "the step runs", func() bool {
			_, began := os.Stat(filepath.Join(task.Dir, "began"))
			_, recorded := os.Lstat(string(groupRecordOf(task)))
			return began == nil && recorded == nil
		})
		cancel()
		eventually(t, "it is told", func() bool { return read(task, "log") != "" })
		must(0, os.WriteFile(filepath.Join(task.Dir, "go"), nil, 0o600))
		if <-ended == nil {
			t.Error("the cancelled step succeeded")
		}
		must(0, m.Resume(t.Context(), task))
		got := read(task, "log")
		if killed { // the kernel repeats the signal for each of the dying agent's threads that inherits the program
			got = regexp.MustCompile("^(told )+").ReplaceAllString(got, "told ")
		}
		if got != "told finished resume" {
			t.Errorf("with the agent killed (%v) the order was: %s", killed, got)
		}
	}
}

func TestProgramsAreOrdinary(t *testing.T) {
	const score = "/proc/self/oom_score_adj"
	old := must(os.ReadFile(score))
	must(0, os.WriteFile(score, []byte("900"), 0)) // only a privileged process may go below zero
	defer func() { _ = os.WriteFile(score, old, 0) }()
	must(0, sched.Prompt())
	ours := must(unix.SchedGetAttr(os.Getpid(), 0)) // now, since the step may take this very thread for good
	m, task := script(t, `sleep 10 </dev/null >/dev/null & echo $! >pid; cat /proc/$!/oom_score_adj >score`)
	must(0, m.Resume(t.Context(), task))
	var pid int
	must(fmt.Sscan(read(task, "pid"), &pid))
	defer func() { _ = unix.Kill(pid, unix.SIGKILL) }()
	theirs := must(unix.SchedGetAttr(pid, 0))
	if read(task, "score") == "900" || ours.Runtime != 0 && theirs.Runtime == ours.Runtime {
		t.Errorf("the program has the OOM score %s and a slice of %d ns", read(task, "score"), theirs.Runtime)
	}
}

// The kernel hangs up on a stopped process whose group is orphaned by an exit, unless the group was an orphan all along.
func TestStoppedProcessOutlivesItsStep(t *testing.T) {
	if os.Getenv("PERCH_TEST_AGENT") == "" { // whoever inherits the process must be in another session, as under systemd
		agent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		agent.Env, agent.SysProcAttr = append(os.Environ(), "PERCH_TEST_AGENT=1"), &syscall.SysProcAttr{Setsid: true}
		if out, err := agent.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	m, task := script(t, `sleep 60 </dev/null >/dev/null & echo $! >pid; kill -STOP $!
until grep -q '^State:.T' /proc/$!/status; do sleep 0.01; done`)
	must(0, m.Restore(t.Context(), task, strings.NewReader("")))
	var pid int
	must(fmt.Sscan(read(task, "pid"), &pid))
	defer func() { _ = unix.Kill(pid, unix.SIGKILL) }()
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)); !bytes.Contains(status, []byte("State:\tT")) {
		t.Errorf("the process is no longer stopped: %v %.60q", err, status)
	}
}

// The agent died during resume, which then started the task's server and ended.
func TestNextStepSparesWhatResumeStarted(t *testing.T) {
	m, task := script(t, "")
	last := exec.Command("sh", "-c", "sleep 600 >/dev/null & echo $!; read -r _")
	last.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	in, out := must(last.StdinPipe()), must(last.StdoutPipe())
	must(0, last.Start())
	var server string
	must(fmt.Fscan(out, &server))
	defer func() { _ = unix.Kill(-last.Process.Pid, unix.SIGKILL) }()
	must(0, errors.Join(groupRecordOf(task).write(last.Process.Pid, resume), in.Close()))
	_ = last.Wait()
	if err := m.Resume(t.Context(), task); err != nil || must(readProcess(server)).dead {
		t.Errorf("the next resume gave %v, and the server is %+v", err, must(readProcess(server)))
	}
}
