package host_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testnet"
)

// testCluster is one replica and one router in this process. Examples share it, so it panics on errors.
type testCluster struct {
	*cluster.Cluster
	ctx       context.Context
	scheduler *client.Client
	free      []addr.Locator
	cleanups  []func()
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func startCluster() *testCluster {
	c := &testCluster{free: testnet.Locators(20)}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	dir := must(os.MkdirTemp("", "perch-host-test"))
	c.ctx, c.cleanups = ctx, []func(){cancel, func() { check(os.RemoveAll(dir)) }}
	c.Cluster = must(cluster.Generate([]addr.Locator{c.address()}))

	cfg := store.Config{Cluster: c.Cluster, Listen: c.Replicas[0], DataDir: filepath.Join(dir, "data"), RuntimeDir: filepath.Join(dir, "run")}
	check(store.Init(cfg))
	replica := must(store.Start(ctx, cfg))
	r := must(router.Start(ctx, router.Config{Cluster: c.Cluster, Listen: c.address(), Shards: 1}))
	c.scheduler = must(client.New(client.Config{Cluster: c.Cluster, Patience: client.Forever}))
	c.cleanups = append(c.cleanups, func() { check(replica.Close()) }, func() { check(r.Close()) }, c.scheduler.Close)
	check(r.WaitReady(ctx))
	return c
}

func (c *testCluster) stop() {
	for _, cleanup := range slices.Backward(c.cleanups) {
		cleanup()
	}
}

func (c *testCluster) address() (l addr.Locator) {
	l, c.free = c.free[0], c.free[1:]
	return l
}

func (c *testCluster) startHost(cfg host.Config) *host.Agent {
	cfg.Cluster, cfg.Listen = c.Cluster, c.address()
	a := must(host.Start(c.ctx, cfg))
	c.cleanups = append(c.cleanups, func() { check(a.Close()) })
	return a
}

func (c *testCluster) create(kind string, on *host.Agent) addr.ID {
	return must(c.scheduler.CreateTasks(c.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: kind, Host: on.Name()}}})).First
}

func (c *testCluster) move(id addr.ID, to *host.Agent) error {
	_, err := c.scheduler.Move(c.ctx, client.MoveRequest{ID: id, To: to.Name()})
	return err
}
