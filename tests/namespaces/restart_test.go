package namespaces

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/internal/task/agentsock"
)

func TestField10AgentsRestartWithTheStoreDown(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 0, 0)
	server, peer := s.run(0), s.run(2)
	server.echo(7)
	f := s.flow(peer.dial(server.at(7)), 30)
	s.move(server.id, 1)
	echo := must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo", Host: s.Hosts[1].Name}}})).First
	before := must(s.store.GetTask(s.ctx, server.id))

	for _, replica := range s.Replicas {
		replica.Kill()
	}
	for _, end := range []func(*local.Node){(*local.Node).Kill, (*local.Node).Stop} {
		for _, host := range []int{1, 2} {
			end(s.Hosts[host])
			s.startHost(host)
			f.flows()
		}
		s.Routers[0].Kill()
		s.check(s.Routers[0].Start())
	}
	s.flow(peer.dial(server.at(7)), 1)
	_, stall := f.read()
	t.Logf("the longest stall was %v", stall)
	impatient := must(client.New(client.Config{Cluster: s.Keys, Patience: 200 * time.Millisecond}))
	defer impatient.Close()
	if _, err := impatient.Move(s.ctx, client.MoveRequest{ID: server.id}); client.OutcomeOf(err) != client.Refused {
		t.Errorf("without the store a move gave %v, want it refused", err)
	}

	for _, replica := range s.Replicas {
		s.check(replica.Start())
	}
	if after := must(s.store.GetTask(s.ctx, server.id)); after.Mapping != before.Mapping {
		t.Errorf("the task was %v and is %v", before, after)
	}
	s.eventually("the task that lived in the agent is lost", func() bool { return must(s.store.GetTask(s.ctx, echo)).State == client.TaskLost })
	s.move(server.id, 0)
	f.flows()
}

func TestAgentsKilledInMidMove(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 0, 0)
	server, peer := s.run(0), s.run(2)
	server.echo(7)
	f := s.flow(peer.dial(server.at(7)), 30)
	random, outcomes := rand.New(rand.NewPCG(3, 4)), map[client.Outcome]int{}
	began := time.Now()
	s.move(server.id, 1)
	usual := time.Since(began)
	for range 30 {
		ended := make(chan error)
		go func(to int) { ended <- s.tryMove(server.id, to) }(1 - s.hostOf(server.id))
		time.Sleep(time.Duration(random.Float64() * float64(usual)))
		victims := [][]int{{0}, {1}, {0, 1}}[random.IntN(3)]
		for _, host := range victims {
			s.Hosts[host].Kill()
		}
		for _, host := range victims {
			s.startHost(host)
		}
		err := <-ended
		outcome := client.OutcomeOf(err)
		if outcomes[outcome]++; outcome != client.Committed && outcome != client.Aborted {
			t.Fatal(err)
		}
		f.flows()
	}
	t.Log(outcomes)
}

func TestField03ReplacedAgentFencesItsNamespaces(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 1)
	old, peer := s.run(0), s.run(1)
	s.Hosts[0].Kill()
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: s.Hosts[0].Name}))
	must(s.store.RestartTask(s.ctx, client.RestartRequest{ID: old.id, Host: s.Hosts[1].Name}))
	s.perchRun(1, "--address", old.id.String(), "sleep", "3600")
	fresh := &task{site: s, id: old.id}
	s.eventually("the new copy is attached", func() bool {
		a, _ := s.machines[1].Find(old.id)
		fresh.namespace = a.Namespace
		return a.Epoch == 2
	})
	fresh.echo(7)
	f := s.flow(peer.dial(fresh.at(7)), 1)

	s.check(s.Hosts[0].Start())
	s.exits(old.process, 1)
	s.eventually("the agent has given up", func() bool { return s.Hosts[0].Signal(syscall.Signal(0)) != nil })
	f.flows()
	s.startHost(0)
	s.run(0)
}

// The source dies just as it lends the device, and keeps the task when it returns. Only the store would tell the target.
func TestSourceGetsItsDeviceBackWithoutTheStore(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 0, 1)
	server, source, machine := s.run(0), s.Hosts[0], s.machines[0]
	server.echo(7)
	f := s.flow(s.run(2).dial(server.at(7)), 1)
	aside := source.Locator + 1
	s.check(os.Mkdir(machine.AgentDir(aside), 0o700))
	for lent := false; !lent; { // the agent may replace its socket before the call comes
		s.check(os.Rename(filepath.Join(machine.AgentDir(source.Locator), "socket"), filepath.Join(machine.AgentDir(aside), "socket")))
		killed := make(chan struct{})
		between, err := machine.Serve(source.Locator, func(request agentsock.Request) agentsock.Reply {
			reply, _ := machine.Call(aside, request)
			if reply.Device != nil {
				for _, node := range append([]*local.Node{source}, s.Replicas...) {
					node.Kill()
				}
				close(killed)
			}
			return reply
		})
		if err != nil {
			continue
		}
		select {
		case <-killed:
			lent = true
		case err := <-s.beginMove(server.id, 1):
			if err == nil {
				s.move(server.id, 0)
			}
		}
		s.check(between.Close())
	}
	s.startHost(0)
	f.flows()
}
