package store_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

// A countingNetwork counts the connections that are made to one address.
type countingNetwork struct {
	transport.Network
	to, dials atomic.Uint64
}

func (n *countingNetwork) Dial(ctx context.Context, l addr.Locator) (net.Conn, error) {
	if uint64(l) == n.to.Load() {
		n.dials.Add(1)
	}
	return n.Network.Dial(ctx, l)
}

// register starts a host that knows of one replica.
func (c *testCluster) register(replica int, name string, at addr.Locator) (client.Registration, error) {
	host := must(client.New(client.Config{
		Cluster: c.cluster.WithReplicas(c.cluster.Replicas[replica:][:1]), Role: cluster.Host, From: at, Patience: client.Forever, Network: c.configs[replica].Network,
	}))
	defer host.Close()
	return host.RegisterHost(c.ctx, client.RegisterHostRequest{Name: name, Locator: at})
}

// followedLeader waits until every replica names the leader. Before that, the last one to start can only send hosts away.
func (c *testCluster) followedLeader() int {
	var leader int
	c.eventually(func() bool {
		leader = c.leader()
		return !slices.ContainsFunc(c.cluster.Replicas, func(at addr.Locator) bool {
			return must(c.Status(c.ctx, at)).Replica.Leader != c.cluster.Replicas[leader]
		})
	})
	return leader
}

func TestAHerdAtAFollowerMakesNoConnectionsToTheLeader(t *testing.T) {
	const hosts = 100
	// It carries the hosts and the replicas. The router is left out, since it opens feeds whenever one is slow.
	network := &countingNetwork{Network: transport.OS}
	c, places := newCluster(t, 3, 0, func(cfg *store.Config) { cfg.Network = network }), testnet.Locators(hosts)
	// A starved machine can cost the store its leader, and hosts then rightly try other replicas. Such a herd shows nothing.
	for !t.Failed() {
		leader := c.followedLeader()
		follower := (leader + 1) % 3
		leaderLapsed, followerLapsed := c.stores[leader].Lapsed(), c.stores[follower].Lapsed()
		if c.followedLeader() != leader {
			continue
		}
		network.to.Store(uint64(c.cluster.Replicas[leader]))
		network.dials.Store(0)
		var herd sync.WaitGroup
		for i, at := range places {
			herd.Go(func() {
				first, err := c.register(follower, fmt.Sprint("h", i), at)
				if again, errAgain := c.register(follower, fmt.Sprint("h", i), at); err != nil || errAgain != nil || again.Incarnation <= first.Incarnation || len(again.Routers) != 1 {
					t.Errorf("registered as %+v (%v), and then %+v (%v)", first, err, again, errAgain)
				}
			})
		}
		herd.Wait()
		if !leaderLapsed() && !followerLapsed() {
			if n := network.dials.Load(); n > hosts/10 {
				t.Errorf("the leader took %d connections", n)
			}
			return
		}
	}
}

func TestTheRelayFollowsTheLeader(t *testing.T) {
	c := newCluster(t, 3, 0)
	leader, at := c.leader(), testnet.Locators(1)[0]
	first := must(c.register((leader+1)%3, "h", at))
	check(t, c.stores[leader].Close())
	for _, survivor := range []int{(leader + 1) % 3, (leader + 2) % 3} {
		if next := must(c.register(survivor, "h", at)); next.Incarnation <= first.Incarnation {
			t.Errorf("incarnation %d follows %d", next.Incarnation, first.Incarnation)
		}
	}
}

func TestAFollowerRejectsAMalformedRegistration(t *testing.T) {
	c := newCluster(t, 3, 0)
	conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: c.cluster, As: cluster.Host, To: cluster.Replica, Server: c.cluster.Replicas[(c.leader()+1)%3]}))
	defer conn.Close()
	_, err := perchv1.NewStoreServiceClient(conn, conn.URL()).RegisterHost(c.ctx, connect.NewRequest(&perchv1.RegisterHostRequest{Name: "h", Locator: "nowhere"}))
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("got %v", err)
	}
}

func TestOnlyReplicasPassRegistrationsOnAndOnlyForHostsAndAdmins(t *testing.T) {
	c := newCluster(t, 3, 0)
	at := testnet.Locators(1)[0]
	leader, request := c.followedLeader(), &perchv1.RegisterHostRequest{Name: "h", Locator: at.String()}
	denied := func(role cluster.Role, replica int, path string) bool {
		conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: c.cluster, As: role, From: at, To: cluster.Replica, Server: c.cluster.Replicas[replica]}))
		defer conn.Close()
		_, err := connect.NewClient[perchv1.RegisterHostRequest, perchv1.RegisterHostResponse](conn, conn.URL()+path).CallUnary(c.ctx, connect.NewRequest(request))
		if err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%s as %s: %v", path, role, err)
		}
		return err != nil
	}
	for _, role := range cluster.Roles() {
		if got := denied(role, leader, "/perch.replica/RegisterHost"); got != (role != cluster.Replica) {
			t.Errorf("the leader denied the relay to %s: %v", role, got)
		}
		if got := denied(role, (leader+1)%3, perchv1.StoreServiceRegisterHostProcedure); got != (role != cluster.Host && role != cluster.Admin) {
			t.Errorf("a follower denied a registration to %s: %v", role, got)
		}
	}
}
