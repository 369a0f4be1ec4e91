package namespaces

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/mover"
	"perch.example/perch/tests/internal/binary"
)

// A recorder is a move program that notes each call with its container, and then runs the test's commands for it.
type recorder struct{ carrier }

func newRecorder(t *testing.T) recorder {
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ncd '%s'\necho \"$1:${PERCH_NAMESPACE_DIR##*-}:$PERCH_CONTAINER\" >>calls\n[ ! -e after-$1 ] || . ./after-$1\n", dir)
	must(0, os.WriteFile(filepath.Join(dir, "record"), []byte(script), 0o700))
	return recorder{carrier{dir: dir, script: filepath.Join(dir, "record")}}
}

// expect waits for calls, each as VERB:MACHINE:CONTAINER, and forgets them.
func (r recorder) expect(s *site, want ...string) {
	s.Helper()
	var got []string
	s.eventually(fmt.Sprint("the program gets ", want), func() bool {
		calls, _ := os.ReadFile(filepath.Join(r.dir, "calls"))
		got = strings.Fields(string(calls))
		return len(got) >= len(want)
	})
	s.check(os.Remove(filepath.Join(r.dir, "calls")))
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		s.Fatalf("the program got %v, want %v", got, want)
	}
}

func (s *site) aborts(err error, cause string) {
	s.Helper()
	if client.OutcomeOf(err) != client.Aborted || !strings.Contains(err.Error(), cause) {
		s.Fatalf("the move gave %v, want it aborted for %q", err, cause)
	}
}

func TestEveryStepGetsItsEnding(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	here, there := s.containerRuntime(0), s.containerRuntime(1)
	first := here.add("first")
	move := func() <-chan error { return s.beginMove(first.id, 1) }

	r.after("restore", "echo no room >&2; exit 1") // before it has attached anything
	s.aborts(<-move(), "no room")
	r.expect(s, "checkpoint:0:first", "restore:1:", "discard:1:", "resume:0:first")

	// A container that waits at the target outlasts a move that never reaches it.
	second := there.add("second", first.id.String())
	r.after("checkpoint", "exit 1")
	s.aborts(<-move(), "checkpoint")
	r.expect(s, "checkpoint:0:first", "resume:0:first")
	s.check(there.CheckNetworkList(s.ctx, there.network, second.conf))

	// The runtime's DEL comes first, and the source's agent dies in mid-discard.
	r.after("checkpoint", "until [ -e deleted ]; do sleep 0.01; done")
	r.after("restore", "")
	r.after("discard", "until [ -e restarted ]; do sleep 0.01; done")
	ended := move()
	r.expect(s, "checkpoint:0:first")
	here.del(first)
	s.check(os.WriteFile(filepath.Join(r.dir, "deleted"), nil, 0o600))
	s.check(<-ended)
	r.expect(s, "restore:1:second", "resume:1:second", "discard:0:first")
	s.Hosts[0].Kill()
	s.startHost(0)
	s.check(os.WriteFile(filepath.Join(r.dir, "restarted"), nil, 0o600))
	r.expect(s, "discard:0:first")
}

func TestFailedResumeReachesTheCaller(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	c := s.containerRuntime(0).add("first")
	s.containerRuntime(1).add("second", c.id.String())
	r.after("resume", "echo it stays stopped >&2; exit 1")

	// A program that cannot handle a task has not stopped it.
	r.after("checkpoint", "exit 1")
	s.aborts(s.tryMove(c.id, 1), "checkpoint")
	r.after("checkpoint", "")

	if err := s.tryMove(c.id, 1); err == nil || !strings.Contains(err.Error(), "it stays stopped") {
		t.Errorf("the move gave %v", err)
	}
	s.eventually("the task is lost", func() bool { return must(s.store.GetTask(s.ctx, c.id)).State == client.TaskLost })
}

func TestFailedResumeAfterAFailedCheckpointReachesTheCaller(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	service := s.run(0, "sh", "-c", "echo $$; exec sleep 3600")
	s.prints(service.process, "\n")
	r.after("resume", "echo cannot resume >&2; exit 1")

	r.after("checkpoint", "echo cannot dump >&2; exit 1")
	err := s.tryMove(service.id, 1)
	s.aborts(err, "cannot dump")
	s.aborts(err, "cannot resume")

	pid := strings.TrimSpace(service.stdout.String())
	r.after("checkpoint", fmt.Sprintf("kill -STOP %[1]s; until grep -q ') T ' /proc/%[1]s/stat; do :; done; exit 1", pid))
	if err := s.tryMove(service.id, 1); err == nil || !strings.Contains(err.Error(), "cannot resume") {
		t.Errorf("the move gave %v", err)
	}
	s.eventually("the task is lost", func() bool { return must(s.store.GetTask(s.ctx, service.id)).State == client.TaskLost })
}

func TestUnreadableRecordAbortsTheMove(t *testing.T) {
	s, _, server, flows := carried(t)
	s.check(os.WriteFile(filepath.Join(s.machines[0].Dir(), "attached", fmt.Sprintf("%x", uint64(server.id))), []byte("damaged"), 0o600))
	s.aborts(s.tryMove(server.id, 1), "corrupt")
	flows()
	s.move(server.id, 1) // the agent has written it again
	flows()
}

func (s *site) useMover() (socket string) {
	dir := must(os.MkdirTemp("", "")) // a socket's path is short
	s.Cleanup(func() { _ = os.RemoveAll(dir) })
	socket = filepath.Join(dir, "mover")
	for i, h := range s.Hosts {
		h.Stop()
		h.Command = append(h.Command, "--mover", socket)
		s.startHost(i)
	}
	return socket
}

func TestResidentMoverCarriesBothEndsAndRestarts(t *testing.T) {
	need(t)
	c, s := newCarrier(t), newSite(t, "", 0, 1, 2, 2)
	socket := s.useMover()
	start := func() *process {
		cmd := exec.Command(c.example, "mover", socket)
		cmd.Env = append(os.Environ(), "PERCH_CLUSTER="+s.home.ClusterDir(), "PATH="+filepath.Dir(binary.Path))
		p := s.start(cmd)
		s.eventually("the mover listens", func() bool {
			return !errors.Is(mover.Socket(socket).Discard(s.ctx, mover.Task{ID: 1 << 40}), mover.ErrUnreachable)
		})
		return p
	}
	server, peer := s.run(0, c.example, "serve"), s.run(2)
	server.awaitListening(7)
	f := s.flow(peer.dial(server.at(7)), 300)
	s.aborts(s.tryMove(server.id, 1), "does not answer")
	resident := start()
	for i := range 10 {
		var moves sync.WaitGroup
		moves.Go(func() { _ = s.tryMove(peer.id, 3-i%2) })
		s.move(server.id, 1-i%2)
		moves.Wait()
		s.flow(peer.dial(server.at(7)), 1)
		if f.flows(); i%4 == 0 {
			s.check(resident.Process.Kill())
			<-resident.done
			resident = start()
		}
	}
}

// An idleMover carries a namespace with nothing in it, and tells the test of each step.
type idleMover struct {
	steps      chan string
	namespaces sync.Map
}

func (m *idleMover) note(step string, t mover.Task) error {
	m.steps <- step + ":" + t.Dir[len(t.Dir)-1:]
	return nil
}

func (m *idleMover) PrepareCheckpoint(_ context.Context, _ mover.Task, preface io.Writer) error {
	_, err := io.WriteString(preface, "early")
	return err
}

func (m *idleMover) PrepareRestore(_ context.Context, t mover.Task, preface io.Reader) error {
	ns, err := mover.NewNamespace(t.Dir, t.ID)
	m.namespaces.Store(t.Dir, ns)
	return errors.Join(err, m.note(string(must(io.ReadAll(preface))), t))
}

// bigState is more than a state that is held in memory may be.
const bigState = 300 << 20

func (m *idleMover) Checkpoint(_ context.Context, t mover.Task, state io.Writer) error {
	zeros := must(os.Open("/dev/zero"))
	defer zeros.Close()
	err := m.note("checkpoint", t)
	if err == nil {
		_, err = io.CopyN(state, zeros, bigState)
	}
	return err
}

func (m *idleMover) Restore(_ context.Context, t mover.Task, state io.Reader) error {
	n, err := io.Copy(io.Discard, state)
	return errors.Join(err, m.note(fmt.Sprint(n), t))
}

func (m *idleMover) Resume(_ context.Context, t mover.Task) error { return m.note("resume", t) }

func (m *idleMover) Discard(_ context.Context, t mover.Task) error {
	if ns, ok := m.namespaces.LoadAndDelete(t.Dir); ok {
		return ns.(*mover.Namespace).Close()
	}
	return nil
}

func TestMoverPreparesStreamsAndReportsADeath(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 1)
	m, l := &idleMover{steps: make(chan string, 9)}, must(mover.Listen(s.useMover()))
	go mover.Serve(s.ctx, l, m)
	id := s.run(0).id
	s.check(s.tryMove(id, 1))
	for _, want := range []string{"early:1", "checkpoint:0", fmt.Sprint(bigState, ":1"), "resume:1"} {
		select {
		case got := <-m.steps:
			if got != want {
				t.Fatalf("%s came in the place of %s", got, want)
			}
		case <-time.After(hung):
			t.Fatalf("%s never came", want)
		}
	}

	// The agent is down when the program dies.
	tasks := must(mover.Tasks(s.machines[1].Dir()))
	s.Hosts[1].Kill()
	s.check(mover.Ended(tasks[0], "signal 9"))
	s.startHost(1)
	s.eventually("the task is lost", func() bool { return must(s.store.GetTask(s.ctx, id)).State == client.TaskLost })
}

// A lateMover attaches its namespace only when the test lets it, and forgets it.
type lateMover struct {
	*idleMover
	proceed chan struct{}
}

func (m lateMover) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	m.steps <- "preparing"
	<-m.proceed
	return m.idleMover.PrepareRestore(ctx, t, strings.NewReader("attached"))
}

func (m lateMover) Discard(_ context.Context, t mover.Task) error { return m.note("discard", t) }

func TestRestartedTaskDoesNotGetAnAbandonedMovesNamespace(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 1)
	m := lateMover{&idleMover{steps: make(chan string, 9)}, make(chan struct{})}
	go mover.Serve(s.ctx, must(mover.Listen(s.useMover())), m)
	id := s.run(0).id
	go func() { _ = s.tryMove(id, 1) }()
	<-m.steps
	s.Hosts[0].Kill()
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: s.Hosts[0].Name}))
	s.eventually("the task restarts", func() bool {
		_, err := s.store.RestartTask(s.ctx, client.RestartRequest{ID: id, Host: s.Hosts[1].Name})
		return err == nil
	})
	s.eventually("the target has the new copy", func() bool {
		return must(s.machines[1].Call(s.Hosts[1].Locator, agentsock.Request{Op: agentsock.OpHello, ID: id})).HasTask
	})
	close(m.proceed)
	for step := ""; step != "discard:1"; {
		step = <-m.steps
	}
	s.eventually("the namespace has gone", func() bool { return len(must(s.machines[1].Attachments())) == 0 })
	s.exits(s.perchRun(1, "--address", id.String(), "true"), 0)
}

func TestRunHearsOfAMoveAfterItsAgentDied(t *testing.T) {
	t.Parallel()
	s, _, server, flows := carried(t)
	// The agent hangs as it opens the mark, which is after it has forgotten the task.
	mark := filepath.Join(s.machines[0].Dir(), "moved", must(s.machines[0].Find(server.id)).Token)
	s.check(errors.Join(os.MkdirAll(filepath.Dir(mark), 0o700), syscall.Mkfifo(mark, 0o600)))
	s.move(server.id, 1)
	s.eventually("the agent waits at the mark", func() bool {
		return slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/wchan", s.Hosts[0].PID()))), func(path string) bool {
			where, _ := os.ReadFile(path)
			return string(where) == "wait_for_partner" || string(where) == "fifo_open"
		})
	})
	s.Hosts[0].Kill()
	s.check(os.Remove(mark))
	s.startHost(0)
	s.exits(server.process, 0)
	flows()
}

// A crowdedMover counts the endings that run at once. Each takes a moment, so that a crowd would overlap.
type crowdedMover struct {
	mover.Mover
	mu               sync.Mutex
	open, most, done int
}

func (m *crowdedMover) Resume(context.Context, mover.Task) error {
	m.mu.Lock()
	m.open++
	m.most = max(m.most, m.open)
	m.mu.Unlock()
	time.Sleep(100 * time.Millisecond)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open, m.done = m.open-1, m.done+1
	return nil
}

func (m *crowdedMover) Discard(ctx context.Context, t mover.Task) error { return m.Resume(ctx, t) }

func TestEndingsForAWholeHostTakeTurns(t *testing.T) {
	t.Parallel()
	need(t)
	const tasks = 40
	s, m := newSite(t, "", 0), new(crowdedMover)
	go mover.Serve(s.ctx, must(mover.Listen(s.useMover())), m)
	here := s.containerRuntime(0)
	for i := range tasks {
		here.add(fmt.Sprint("c", i))
	}
	await := func(done, most int) {
		t.Helper()
		s.eventually("every task has had its call", func() bool {
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.most > most {
				t.Fatalf("%d calls ran at once", m.most)
			}
			return m.done == done
		})
	}
	s.Hosts[0].Kill()
	s.startHost(0)
	await(tasks, 4)
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: s.Hosts[0].Name}))
	await(2*tasks, 16)
}
