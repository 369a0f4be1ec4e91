package namespaces

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/task/netns"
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
	<-ended
	s.becomes(old.id, client.TaskDeleted)
	s.stillRuns(next.id)
}
