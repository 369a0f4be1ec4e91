package store_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/host"
	"perch.example/perch/internal/node/metrics/routernode"
	"perch.example/perch/internal/node/metrics/storenode"
	"perch.example/perch/internal/testkit/testcluster"
	"perch.example/perch/transport"
)

// A firewall drops the datagrams to one node, or those from it, and lets TCP through.
type firewall struct {
	transport.Network
	inbound bool
	node    atomic.Uint64
}

type guardedConn struct {
	transport.PacketConn
	*firewall
	self addr.Locator
}

func (f *firewall) ListenPacket(l addr.Locator) (transport.PacketConn, error) {
	conn, err := f.Network.ListenPacket(l)
	return guardedConn{conn, f, l}, err
}

func (c guardedConn) Send(batch []transport.Datagram) int {
	node := addr.Locator(c.node.Load())
	return c.PacketConn.Send(slices.DeleteFunc(slices.Clone(batch), func(d transport.Datagram) bool {
		return c.inbound && d.To == node || !c.inbound && c.self == node
	}))
}

func TestANodeWhoseDatagramsDoNotPassIsNamedAndGivesUpItsWork(t *testing.T) {
	for _, inbound := range []bool{false, true} {
		t.Run(fmt.Sprint("inbound ", inbound), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c, wall := &testCluster{tb: t, ctx: ctx}, &firewall{Network: transport.OS, inbound: inbound}
			fleet := testcluster.Start(c.ctx, testcluster.Config{Replicas: 3, Routers: 2, Shards: 1, Network: wall})
			defer fleet.Close()
			sound := fleet.StartHost(host.Config{Name: "sound"})
			api := fleet.Scheduler
			status := func() client.Status { return must(api.Status(c.ctx, must(api.Leader(c.ctx)))) }

			leader := must(api.Leader(c.ctx))
			replica := storenode.New(fleet.Replicas[slices.Index(fleet.Keys.Replicas, leader)])
			wall.node.Store(uint64(leader))
			must(api.CreateTasks(c.ctx, echoes(1, "sound")))
			c.eventually(func() bool {
				return replica.Ready() != nil && sound.Stats().Tasks == 1 && must(api.Leader(c.ctx)) != leader
			})
			for _, at := range fleet.Keys.Replicas {
				if s := must(api.Status(c.ctx, at)); s.Replica.DatagramsBlocked != (at == leader) || s.UnreachableHosts > 0 {
					t.Fatalf("with %v blocked: %+v", leader, s)
				}
			}

			wall.node.Store(uint64(fleet.RouterLocators[0]))
			c.eventually(func() bool {
				named := slices.DeleteFunc(status().Routers, func(r client.RouterStatus) bool { return r.Reachable })
				return len(named) == 1 && named[0].Locator == fleet.RouterLocators[0] && routernode.New(fleet.Routers[0]).Ready() != nil &&
					fleet.Routers[1].Stats().Ready && fleet.Routers[1].Stats().Bulletins.Hosts == 1 && replica.Ready() == nil
			})

			at := fleet.Locator()
			wall.node.Store(uint64(at))
			walled := must(host.Start(c.ctx, host.Config{Cluster: fleet.Keys, Name: "walled", Listen: at, Network: wall}))
			defer walled.Close()
			c.eventually(func() bool { return slices.Equal(status().Unreachable, []string{"walled"}) })
			must(api.CreateTasks(c.ctx, echoes(4, "")))
			if c.eventually(func() bool { return sound.Stats().Tasks == 5 && sound.Ready() == nil }); walled.Ready() == nil {
				t.Error("the host is ready")
			}
			wall.node.Store(0)
			c.eventually(func() bool { return walled.Ready() == nil && status().UnreachableHosts == 0 })
		})
	}
}

func TestADrainedHostMayBeSilentUntilItIsUncordoned(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, wall := &testCluster{tb: t, ctx: ctx}, &firewall{Network: transport.OS}
	fleet := testcluster.Start(ctx, testcluster.Config{Replicas: 1, Routers: 1, Shards: 1})
	defer fleet.Close()
	api, at := fleet.Scheduler, fleet.Locator()
	drained := must(host.Start(ctx, host.Config{Cluster: fleet.Keys, Name: "drained", Listen: at, Network: wall}))
	defer drained.Close()
	must(api.Drain(ctx, client.DrainRequest{Hosts: []string{"drained"}}, nil))
	wall.node.Store(uint64(at))
	c.eventually(func() bool { return fleet.Replicas[0].Stats().Counts.UnreachableHosts == 1 })
	if s := must(api.Status(ctx, fleet.Keys.Replicas[0])); s.UnreachableHosts > 0 || len(s.Unreachable) > 0 {
		t.Errorf("during maintenance: %+v", s)
	}
	check(t, api.Uncordon(ctx, client.CordonRequest{Hosts: []string{"drained"}}))
	if s := must(api.Status(ctx, fleet.Keys.Replicas[0])); s.UnreachableHosts != 1 || !slices.Equal(s.Unreachable, []string{"drained"}) {
		t.Errorf("back in service: %+v", s)
	}
}
