package store_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

// sourceCheck is one node's network, which notes a connection that leaves from another address than its own.
type sourceCheck struct {
	transport.Network
	self  addr.Locator
	dials atomic.Int64
	wrong atomic.Pointer[string]
}

func (n *sourceCheck) Dial(ctx context.Context, l addr.Locator) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, l)
	if err == nil {
		if n.dials.Add(1); conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap() != n.self.AddrPort().Addr() {
			n.wrong.Store(new(conn.LocalAddr().String()))
		}
	}
	return conn, err
}

// Left to its routes, the machine would use 127.0.0.1.
func TestReplicasAndRoutersDialFromTheirOwnAddresses(t *testing.T) {
	var nodes []*sourceCheck
	network := func(at addr.Locator) transport.Network {
		nodes = append(nodes, &sourceCheck{Network: transport.OS, self: at})
		return nodes[len(nodes)-1]
	}
	c, at := newCluster(t, 3, 0, func(cfg *store.Config) { cfg.Network = network(cfg.Listen) }), testnet.Locators(2)
	r := must(router.Start(c.ctx, router.Config{Cluster: c.cluster, Listen: at[0], Network: network(at[0])}))
	defer r.Close()
	check(t, r.WaitReady(c.ctx))
	c.eventually(func() bool { return nodes[3].dials.Load() >= 2 }) // a feed, and its registration

	follower := c.cluster.WithReplicas(c.cluster.Replicas[(c.followedLeader()+1)%3:][:1])
	host := must(client.New(client.Config{Cluster: follower, Role: cluster.Host, From: at[1], Patience: time.Minute}))
	defer host.Close()
	must(host.RegisterHost(c.ctx, client.RegisterHostRequest{Name: "relayed", Locator: at[1]}))
	for _, n := range nodes {
		if from := n.wrong.Load(); from != nil {
			t.Errorf("%v dialed from %s", n.self, *from)
		}
	}
}
