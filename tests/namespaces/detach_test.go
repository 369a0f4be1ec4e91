package namespaces

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/task/ownership"
)

func (s *site) becomes(id addr.ID, want client.TaskState) {
	s.Helper()
	s.eventually("the task is "+string(want), func() bool { return must(s.store.GetTask(s.ctx, id)).State == want })
}

// hold makes a step wait until the result is called, and then run some commands.
func (r recorder) hold(verb, then string) (release func()) {
	gate := filepath.Join(r.dir, "let-"+verb)
	_ = os.Remove(gate)
	r.after(verb, "until [ -e "+gate+" ]; do sleep 0.01; done; "+then)
	return func() { must(0, os.WriteFile(gate, nil, 0o600)) }
}

func (s *site) beginMove(id addr.ID, to int) <-chan error {
	ended := make(chan error, 1)
	go func() { ended <- s.tryMove(id, to) }()
	return ended
}

func (s *site) awaitNoIntents(host int) {
	s.Helper()
	s.eventually("no deletion is owed", func() bool { return len(must(s.machines[host].Intents())) == 0 })
}

func TestDelAfterTheFreezeAndAnAbortIsReportedAsALoss(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	here := s.containerRuntime(0)
	c, release := here.add("first"), r.hold("restore", "exit 1")
	ended := s.beginMove(c.id, 1)
	r.expect(s, "checkpoint:0:first", "restore:1:")
	here.del(c)
	release()
	if <-ended == nil {
		t.Fatal("the move committed")
	}
	s.becomes(c.id, client.TaskLost)
	s.awaitNoIntents(0)
	if got := must(s.store.GetTask(s.ctx, c.id)).State; got != client.TaskLost {
		t.Errorf("the loss was hidden: the task is %v", got)
	}
}

func TestResumeMayReplaceADeletedContainer(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	here := s.containerRuntime(0)
	c, fail, resume := here.add("first"), r.hold("restore", "exit 1"), r.hold("resume", "")
	ended := s.beginMove(c.id, 1)
	r.expect(s, "checkpoint:0:first", "restore:1:")
	here.del(c)
	fail()
	r.expect(s, "discard:1:", "resume:0:first")
	again := here.add("again", c.id.String())
	resume()
	s.aborts(<-ended, "")
	s.awaitNoIntents(0)
	again.echo(7)
	s.flow(s.run(1).dial(again.at(7)), 1).flows()
}

// A stalled context runs a function when it is first used.
type stalled struct {
	context.Context
	meanwhile func()
}

func (c stalled) Deadline() (time.Time, bool) { c.meanwhile(); return c.Context.Deadline() }
func (c stalled) Done() <-chan struct{}       { c.meanwhile(); return c.Context.Done() }

// The first container's DEL has read its record, and reaches the store only after the task has left and come back.
func TestLateDelSparesATaskThatCameBack(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, newRecorder(t).script, 0, 1)
	here := s.containerRuntime(0)
	first := here.add("first")
	calling, back, deleted := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	ctx := stalled{s.ctx, sync.OnceFunc(func() { close(calling); <-back })}
	go func() { deleted <- ownership.On(s.machines[0]).Detach(ctx, s.Keys, must(s.machines[0].Find(first.id))) }()
	<-calling

	s.containerRuntime(1).add("second", first.id.String())
	s.move(first.id, 1)
	s.eventually("the source has let go", func() bool { return len(must(s.machines[0].Attachments())) == 0 })
	third := here.add("third", first.id.String())
	s.move(first.id, 0)
	close(back)
	s.check(<-deleted)
	if got := must(s.store.GetTask(s.ctx, first.id)).State; got != client.TaskRunning {
		t.Fatalf("the task is %v", got)
	}
	s.check(here.CheckNetworkList(s.ctx, here.network, third.conf))
}

func TestContainerThatStopsInMidMoveTakesItsTaskAlong(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	here := s.containerRuntime(0)
	c, release := here.add("first"), r.hold("checkpoint", "exit 1")
	ended := s.beginMove(c.id, 1)
	r.expect(s, "checkpoint:0:first")
	here.del(c)
	release()
	if <-ended == nil {
		t.Fatal("the move committed")
	}
	s.becomes(c.id, client.TaskDeleted)
	s.awaitNoIntents(0)
}

func TestProgramThatEndsInMidMoveTakesItsTaskAlong(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 0)
	job := s.run(0)
	s.check(s.Hosts[0].Signal(syscall.SIGSTOP)) // so the move stays open
	ended := s.beginMove(job.id, 1)
	s.becomes(job.id, client.TaskMoving)
	s.check(job.Process.Signal(syscall.SIGTERM))
	s.eventually("the deletion is owed", func() bool { return len(must(s.machines[0].Intents())) > 0 })
	s.check(s.Hosts[0].Signal(syscall.SIGCONT))
	t.Log("the move gave ", <-ended)
	s.becomes(job.id, client.TaskDeleted)
}

func TestTaskOfAProgramThatEndsWithoutTheStoreIsDeletedLater(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	job := s.run(0)
	for _, replica := range s.Replicas {
		replica.Kill()
	}
	s.check(job.Process.Signal(syscall.SIGTERM))
	s.exits(job.process, 128+int(syscall.SIGTERM))
	for _, replica := range s.Replicas {
		s.check(replica.Start())
	}
	s.becomes(job.id, client.TaskDeleted)
}
