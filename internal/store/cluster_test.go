package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testkit/testnet"
)

// A testCluster is real replicas, a router and hosts in one process. Host i is "h<i>" in rack "r<i/2>".
type testCluster struct {
	*client.Client
	tb      testing.TB
	ctx     context.Context
	cluster *cluster.Cluster
	configs []store.Config
	stores  []*store.Store
	router  *router.Router
	hosts   []*host.Agent
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func newCluster(tb testing.TB, replicas, hosts int, adjust ...func(*store.Config)) *testCluster {
	ctx, cancel := context.WithTimeout(tb.Context(), 5*time.Minute)
	tb.Cleanup(cancel)
	at := testnet.Locators(replicas + hosts + 1)
	c := &testCluster{tb: tb, ctx: ctx, cluster: must(cluster.Generate(at[:replicas])), stores: make([]*store.Store, replicas)}
	for i, l := range at[:replicas] {
		cfg := store.Config{Cluster: c.cluster, Listen: l, DataDir: tb.TempDir(), RuntimeDir: tb.TempDir()}
		for _, f := range adjust {
			f(&cfg)
		}
		c.configs = append(c.configs, cfg)
		check(tb, store.Init(cfg))
		c.start(i)
	}
	c.Client = c.newClient(client.Forever)
	c.router = must(router.Start(ctx, router.Config{Cluster: c.cluster, Listen: at[replicas]}))
	tb.Cleanup(func() { _ = c.router.Close() })
	check(tb, c.router.WaitReady(ctx))
	for i, l := range at[replicas+1:] {
		a := must(host.Start(ctx, host.Config{Cluster: c.cluster, Listen: l, Name: fmt.Sprint("h", i), Rack: fmt.Sprint("r", i/2)}))
		tb.Cleanup(func() { _ = a.Close() })
		c.hosts = append(c.hosts, a)
	}
	return c
}

func (c *testCluster) newClient(patience time.Duration) *client.Client {
	cl := must(client.New(client.Config{Cluster: c.cluster, Role: cluster.Admin, Patience: patience}))
	c.tb.Cleanup(cl.Close)
	return cl
}

func (c *testCluster) start(i int) {
	s := must(store.Start(c.ctx, c.configs[i]))
	c.stores[i] = s
	c.tb.Cleanup(func() { _ = s.Close() })
}

func (c *testCluster) leader() int {
	return slices.Index(c.cluster.Replicas, must(c.Leader(c.ctx)))
}

func echoes(n int, on string) client.CreateRequest {
	return client.CreateRequest{Groups: []client.TaskGroup{{Kind: host.EchoKind, Count: n, Host: on}}}
}

func (c *testCluster) create(n int, on string) addr.ID {
	return must(c.CreateTasks(c.ctx, echoes(n, on))).First
}

func (c *testCluster) eventually(ok func() bool) {
	c.tb.Helper()
	for ; !ok(); time.Sleep(5 * time.Millisecond) {
		check(c.tb, c.ctx.Err())
	}
}
