package namespaces

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/records"
)

func (s *site) bareTask(host int) addr.ID {
	return must(s.store.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: netns.Kind, Host: s.Hosts[host].Name}}})).First
}

func (s *site) delete(id addr.ID) {
	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: id}}}))
}

func TestRenamedDeviceIsStillTheTasks(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	s, server, f := serving(t)
	server.sh("sh", "-ec", "ip link set perch0 down; ip link set perch0 name lan0 alias uplink up")
	s.Hosts[0].Stop()
	s.startHost(0)
	f.flows()
	s.delete(server.id)
	s.exits(server.process, 1)
}

func TestMoverIsNotGivenAnotherNamespaceAtTheSamePath(t *testing.T) {
	t.Parallel()
	need(t)
	r := newRecorder(t)
	s := newSite(t, r.script, 0, 1)
	name := filepath.Join(t.TempDir(), "netns")
	s.check(os.Symlink(s.namespace().namespace, name))
	if out, code := s.plugin("ADD", name, ""); code != 0 {
		t.Fatal(out)
	}
	id := must(s.machines[0].Attachments())[0].ID
	s.check(os.Remove(name))
	s.check(os.Symlink(s.namespace().namespace, name))

	for _, verb := range []string{"checkpoint", "resume", "discard"} {
		r.after(verb, `echo "$PERCH_NETNS" >>given; [ $1 != checkpoint ]`)
	}
	s.aborts(s.tryMove(id, 1), "checkpoint")
	r.expect(s, "checkpoint:0:", "resume:0:")
	s.delete(id)
	r.expect(s, "discard:0:")
	s.Hosts[0].Stop() // which waits for the call
	if given := string(must(os.ReadFile(filepath.Join(r.dir, "given")))); given != "\n\n\n" {
		t.Errorf("the program was given %q", given)
	}
}

func TestAgentThatWasGivenUpLeavesANewContainerAlone(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 0)
	id, stale := s.bareTask(0), s.Hosts[0]
	here := s.containerRuntime(0)
	here.del(here.add("old", id.String()))
	stale.Kill()
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: stale.Name}))
	c := here.add("new", id.String())

	// It comes back while the store is away, so that nothing fences it.
	for _, replica := range s.Replicas {
		replica.Kill()
	}
	for _, router := range s.Routers {
		router.Kill()
	}
	s.startHost(0)
	reply := must(s.machines[0].Call(stale.Locator, agentsock.Request{Op: agentsock.OpConnect, ID: id}))
	if !reply.HasTask || reply.Attachment != nil {
		t.Fatalf("the old agent answered %+v", reply)
	}
	s.check(here.CheckNetworkList(s.ctx, here.network, c.conf))
}

func TestWaitingNamespacesEndWithTheirTask(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 1)
	there, ids := s.containerRuntime(1), []addr.ID{s.bareTask(0), s.bareTask(0), s.bareTask(0)}
	kept, c := there.add("kept", ids[0].String()), there.add("c", ids[1].String())
	p := s.perchRun(1, "--address", ids[2].String(), "--", "sh", "-c", "echo started; exec sleep 3600")
	s.eventually("the program runs", func() bool { return p.stdout.String() != "" })
	s.delete(ids[1])
	s.delete(ids[2])
	s.exits(p, 1)
	s.eventually("CHECK fails", func() bool { return there.CheckNetworkList(s.ctx, there.network, c.conf) != nil })
	s.check(there.CheckNetworkList(s.ctx, there.network, kept.conf))
}

func TestAgentFindsANamespaceThatItWasNotToldOf(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 1)
	server, elsewhere := s.namespace(), must(records.Open(filepath.Join(t.TempDir(), "machine")))
	server.id = s.bareTask(0)
	peer := s.run(0) // whose start follows the other's
	must(elsewhere.Attach(netns.Attachment{ID: server.id, Namespace: server.namespace, Device: "eth0"}))
	record := fmt.Sprintf("attached/%x", uint64(server.id))
	s.check(os.Rename(filepath.Join(elsewhere.Dir(), record), filepath.Join(s.machines[0].Dir(), record)))
	server.echo(7)
	s.flow(peer.dial(server.at(7)), 1).flows()
}

func TestCNIGivesOnlyAddressesThatWork(t *testing.T) {
	t.Parallel()
	need(t, "ip")
	s := newSite(t, "", 0)
	c := s.namespace()
	c.sh("sh", "-ec", "ip link set lo down; echo 1 >/proc/sys/net/ipv6/conf/all/disable_ipv6")
	result, code := s.plugin("ADD", c.namespace, "")
	if code != 0 {
		t.Fatal(result)
	}
	c.id = must(s.machines[0].Attachments())[0].ID
	c.echo(7)
	s.flow(c.dial(c.at(7)), 1).flows()

	second := s.pluginCommand("ADD", c.namespace, "")
	second.Env = append(second.Env, "CNI_IFNAME=net2")
	if out, err := second.Output(); err == nil || !strings.Contains(string(out), "can have only one") {
		t.Errorf("a second ADD gave %v: %s", err, out)
	}
	if out, code := s.plugin("CHECK", c.namespace, `, "prevResult": `+result); code != 0 {
		t.Error(out)
	}
	c.sh("sh", "-c", "echo 1 >/proc/sys/net/ipv6/conf/lo/disable_ipv6")
	if _, code := s.plugin("CHECK", c.namespace, `, "prevResult": `+result); code == 0 {
		t.Error("CHECK passed without IPv6 on the loopback device")
	}
}
