package namespaces

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/task/records"
)

func (s *site) stillRuns(id addr.ID) {
	s.Helper()
	if got := must(s.store.GetTask(s.ctx, id)).State; got != client.TaskRunning {
		s.Fatalf("the task is %v", got)
	}
}

func TestLateDelSparesABorrowersTask(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	here := s.containerRuntime(0)
	first := here.add("first")
	s.check(s.machines[0].Remove(must(s.machines[0].Find(first.id))))
	here.add("second", first.id.String())
	here.del(first)
	s.stillRuns(first.id)
}

func TestLostTasksDeletionSparesItsContainersNextTask(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	here := s.containerRuntime(0)
	old, release := here.add("c"), r.hold("checkpoint", "exit 1")
	ended := s.beginMove(old.id, 1)
	r.expect(s, "checkpoint:0:c")
	here.del(old)
	next := here.add("c")
	s.check(s.machines[0].Forget(netns.Attachment{ID: next.id, Token: must(s.machines[0].Find(next.id)).Token})) // as before ADD writes it
	release()
	t.Log("the move gave ", <-ended)
	s.becomes(old.id, client.TaskDeleted)
	s.stillRuns(next.id)
}

// expectNoDiscard stops the agent, which first gives the endings that it has begun.
func (r recorder) expectNoDiscard(s *site, container string) {
	s.Helper()
	s.Hosts[0].Stop()
	if calls, _ := os.ReadFile(filepath.Join(r.dir, "calls")); strings.Contains(string(calls), "discard:0:"+container) {
		s.Errorf("the mover got:\n%s", calls)
	}
}

func TestDelNeedsNoDiscardThoughTheStoresOrderComesFirst(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0)
	m, c := s.machines[0], s.containerRuntime(0).add("old")
	ctx := stalled{s.ctx, sync.OnceFunc(func() {
		s.delete(c.id)
		s.eventually("the agent removes the record", func() bool { return len(must(m.Attachments())) == 0 })
	})}
	s.check(ownership.On(m).Detach(ctx, s.Keys, must(m.Find(c.id))))
	r.expectNoDiscard(s, "old")
}

func TestOwedDiscardSparesTheNextContainerWithItsID(t *testing.T) {
	t.Parallel()
	need(t)
	r, s := newRecorder(t), newSite(t, "", 0)
	h, runtime := s.Hosts[0], s.containerRuntime(0)
	command := h.Command
	restart := func(flags ...string) {
		h.Stop()
		h.Command = slices.Concat(command, flags)
		s.startHost(0)
	}
	restart("--mover", "/nonexistent/mover")
	old := runtime.add("restarted")
	s.delete(old.id)
	s.eventually("the agent removes the record", func() bool { return len(must(s.machines[0].Attachments())) == 0 })
	runtime.del(old)
	runtime.add("restarted")
	restart("--move-program", r.script)
	s.eventually("nothing is owed", func() bool {
		return len(must(records.NotesOf[struct{}](s.machines[0], h.Locator, records.EndingNotes).Load())) == 0
	})
	r.expectNoDiscard(s, "restarted")
}

func TestDelInACancelledCheckpointLeavesTheTaskToResume(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	here, gate := s.containerRuntime(0), filepath.Join(r.dir, "gate")
	c, resume := here.add("first"), r.hold("resume", "")
	r.after("checkpoint", "trap '' TERM; : >began; until [ -e gate ]; do sleep 0.01; done")
	ended := s.beginMove(c.id, 1)
	s.eventually("the checkpoint begins", func() bool { _, err := os.Stat(filepath.Join(r.dir, "began")); return err == nil })
	r.expect(s, "checkpoint:0:first")
	s.Hosts[1].Kill()
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: s.Hosts[1].Name}))
	t.Log("the move gave ", <-ended)
	here.del(c)
	s.stillRuns(c.id)
	s.check(os.WriteFile(gate, nil, 0o600))
	r.expect(s, "resume:0:first")
	here.add("again", c.id.String())
	resume()
	s.awaitNoIntents(0)
	s.stillRuns(c.id)
}

func TestProgramThatDiedWaitingDoesNotLoseTheTask(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, newRecorder(t).script, 0, 1)
	m := s.machines[0]
	id := must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: netns.Kind, Host: s.Hosts[1].Name}}})).First
	waiter := s.containerRuntime(0).add("waiter", id.String())
	s.check(m.End(waiter.id, must(m.Find(id)).Token, "killed"))
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: s.Hosts[1].Name}))
	must(s.store.RestartTask(s.ctx, client.RestartRequest{ID: id, Host: s.Hosts[0].Name}))
	s.eventually("the record is removed, or the task lost", func() bool {
		return len(must(m.Attachments())) == 0 || must(s.store.GetTask(s.ctx, id)).State == client.TaskLost
	})
	s.containerRuntime(0).add("next", id.String())
	s.stillRuns(id)
	if reply := must(m.Call(s.Hosts[0].Locator, agentsock.Request{Op: agentsock.OpConnect, ID: id})); reply.Attachment == nil {
		t.Error("the agent no longer runs the task")
	}
}

func TestAddRefusesATaskThatTakesNoNamespace(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	id := must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo"}}})).First
	if _, err := s.containerRuntime(0).tryAdd("c", id.String()); err == nil || !strings.Contains(err.Error(), `kind "echo"`) {
		t.Errorf("ADD gave %v", err)
	}
}

func TestARefusedDelLeavesALaterDiscardDue(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0)
	m, c := s.machines[0], s.containerRuntime(0).add("kept")
	ctx, cancel := context.WithCancel(s.ctx) // so that the store is never asked
	cancel()
	if err := ownership.On(m).Detach(ctx, s.Keys, must(m.Find(c.id))); client.OutcomeOf(err) != client.Refused {
		t.Fatalf("the deletion gave %v", err)
	}
	s.delete(c.id)
	r.expect(s, "discard:0:kept")
}

func TestAKilledAddWithholdsNoLaterDiscard(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0)
	runtime := s.containerRuntime(0)
	m, first := s.machines[0], runtime.add("again")
	a := must(m.Find(first.id))
	runtime.del(first)

	// An ADD's intent is put back as it was when the store was first called.
	var path string
	var intent []byte
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	_, _ = ownership.On(m).Allocate(stalled{ctx, sync.OnceFunc(func() {
		path = must(filepath.Glob(filepath.Join(m.Dir(), "intended", "*")))[0]
		intent = must(os.ReadFile(path))
		cancel()
	})}, s.Keys, "", netns.Attachment{Namespace: a.Namespace, Device: a.Device, Network: a.Network, Container: a.Container})
	s.check(os.WriteFile(path, intent, 0o600))

	s.delete(runtime.add("again").id)
	r.expect(s, "discard:0:again")
}
