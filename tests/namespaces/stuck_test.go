package namespaces

import (
	"testing"

	"perch.example/perch/client"
)

func TestATaskIsStuckUntilItsMoverResumesIt(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	c := s.containerRuntime(0).add("c")
	r.after("resume", "exit 1")

	r.after("checkpoint", "exit 100")
	if s.aborts(s.tryMove(c.id, 1), "checkpoint"); must(s.machines[0].Find(c.id)).Stuck {
		t.Fatal("it is stuck, though its mover touched nothing")
	}

	r.after("checkpoint", "exit 1")
	s.aborts(s.tryMove(c.id, 1), "stuck")
	s.eventually("it is listed as stuck", func() bool {
		for task, err := range s.store.ListTasks(s.ctx, client.TaskFilter{State: client.TaskStuck}) {
			return err == nil && task.State == client.TaskStuck
		}
		return false
	})

	s.Hosts[0].Kill()
	s.becomes(c.id, client.TaskRunning) // as is every task of a silent host
	s.startHost(0)
	s.becomes(c.id, client.TaskStuck)
	r.after("resume", "")
	s.becomes(c.id, client.TaskRunning)
}
