package ownership

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/records"
)

func TestADeletionIsOwedWhileAnAgentHasATaskThatTheStoreLacks(t *testing.T) {
	const here, elsewhere addr.Locator = 0x0a000001_1cfc, 0x0a000002_1cfc
	m := On(records.At(t.TempDir()))
	agent, err := m.Serve(here, func(r agentsock.Request) agentsock.Reply { return agentsock.Reply{Host: "missed", HasTask: r.ID == 1} })
	if err != nil {
		t.Fatal(err)
	}
	defer agent.Close()
	task := func(state client.TaskState, at addr.Locator, epoch uint32) client.Task {
		return client.Task{State: state, Mapping: addr.Mapping{Locator: at, Epoch: epoch}}
	}
	for answer, owed := range map[client.Task]bool{
		{}:                                     true, // not found
		task(client.TaskLost, 0, 1):            true,
		task(client.TaskRunning, elsewhere, 1): true,
		task(client.TaskRunning, here, 1):      false,
		task(client.TaskLost, 0, 2):            false,
		task(client.TaskRunning, elsewhere, 2): false,
		task(client.TaskMoving, elsewhere, 1):  false,
	} {
		if err := m.checkAccounted(netns.Attachment{ID: 1}, answer); errors.Is(err, errUnsettled) != owed {
			t.Errorf("%+v gives %v", answer, err)
		}
		if err := m.checkAccounted(netns.Attachment{ID: 2}, answer); err != nil {
			t.Errorf("for a task that no agent has, %+v gives %v", answer, err)
		}
	}
}

func TestADeletionWaitsForPacketsThatAreParked(t *testing.T) {
	m := On(records.At(t.TempDir()))
	var asked atomic.Int32
	agent, err := m.Serve(0x0a000001_1cfc, func(agentsock.Request) agentsock.Reply { return agentsock.Reply{Host: "h", Parked: asked.Add(1) < 3} })
	if err != nil {
		t.Fatal(err)
	}
	defer agent.Close()
	began := time.Now()
	m.awaitParked(t.Context(), 1)
	if n := asked.Load(); n > 3 || n < 3 && time.Since(began) < parkedPatience {
		t.Errorf("it went on after %d answers, of which the third says that nothing waits", n)
	}
}

func TestNeitherAnEpochNorATokenGivesAnotherTenantsAddress(t *testing.T) {
	h := records.Host{Reply: agentsock.Reply{Epoch: 3, Moving: "token", Tenant: "acme"}}
	for _, a := range []netns.Attachment{{LeastEpoch: 3}, {Copy: "token"}} {
		for tenant, want := range map[addr.Tenant]bool{"": true, "acme": true, "zenith": false, "default": false} {
			if a.Tenant = tenant; vouches(h, a) != want {
				t.Errorf("%+v gives %v", a, !want)
			}
		}
	}
}

func TestANewTaskWaitsOnlyForAnAgentThatIsStarting(t *testing.T) {
	machine, err := records.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	m, starting := On(machine), t.TempDir()
	if _, err := m.awaitHosts(t.Context(), "", starting+"/absent"); !errors.Is(err, records.ErrNoAgent) {
		t.Errorf("with no agent on its way it gave %v", err)
	}
	var asked atomic.Int32
	agent, err := m.Serve(0x0a000001_1cfc, func(agentsock.Request) (reply agentsock.Reply) {
		if asked.Add(1) > 2 {
			reply.Host = "late"
		}
		return reply
	})
	if err != nil {
		t.Fatal(err)
	}
	defer agent.Close()
	if hosts, err := m.awaitHosts(t.Context(), "", starting); err != nil || hosts[0].Host != "late" {
		t.Errorf("it gave %v and %v", hosts, err)
	}
}
