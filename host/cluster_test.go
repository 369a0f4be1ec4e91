package host_test

import (
	"context"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/testkit/testcluster"
)

// testCluster is one replica and one router in this process. Examples share it, so it panics on errors.
type testCluster struct {
	*cluster.Cluster
	ctx       context.Context
	scheduler *client.Client
	startHost func(host.Config) *host.Agent
	address   func() addr.Locator
	stop      func()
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
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	c := testcluster.Start(ctx, testcluster.Config{Shards: 1})
	return &testCluster{c.Keys, ctx, c.Scheduler, c.StartHost, c.Locator, func() { c.Close(); cancel() }}
}

func (c *testCluster) create(kind string, on *host.Agent) addr.ID {
	return must(c.scheduler.CreateTasks(c.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: kind, Host: on.Name()}}})).First
}

func (c *testCluster) move(id addr.ID, to *host.Agent) error {
	_, err := c.scheduler.Move(c.ctx, client.MoveRequest{ID: id, To: to.Name()})
	return err
}
