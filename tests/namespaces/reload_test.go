package namespaces

import (
	"testing"

	"perch.example/perch/client"
)

func TestAReloadedContainerKeepsItsTaskAndStillOwnsIt(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	here := s.containerRuntime(0)
	c := here.add("c")
	program := s.occupy(c.namespace)
	c.conf.CapabilityArgs["ips"] = []string{c.id.String()}
	here.del(c)
	must(here.AddNetworkList(s.ctx, here.network, c.conf))
	s.awaitNoIntents(0)
	c.echo(7)
	s.flow(s.run(0).dial(c.at(7)), 1).flows()

	last := here.add("last")
	other := s.occupy(last.namespace)
	last.conf.CapabilityArgs["ips"] = []string{last.id.String()}
	here.del(last)
	must(here.AddNetworkList(s.ctx, here.network, last.conf))
	here.del(last)
	s.check(other.Process.Kill())
	if s.becomes(last.id, client.TaskDeleted); program.ended() {
		t.Error("the reload ended the container's program")
	}
}
