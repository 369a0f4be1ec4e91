// Package testcluster runs replicas, routers and hosts inside a test's own process. Examples use it too, and
// have no testing.T, so it panics on errors.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

// maxNodes is how many addresses a cluster has.
const maxNodes = 32

// Config describes a cluster. The zero Config is one replica and one router.
type Config struct {
	Replicas, Routers int
	Shards            int               // of each router
	Network           transport.Network // of every node
}

// A Cluster's nodes run until Close.
type Cluster struct {
	Keys     *cluster.Cluster
	Replicas []*store.Store
	Routers  []*router.Router
	// RouterLocators is in the order of Routers.
	RouterLocators []addr.Locator
	// Scheduler retries for as long as a call's context lasts.
	Scheduler *client.Client

	ctx     context.Context
	network transport.Network
	free    []addr.Locator
	closers []func() error
}

// Start returns once every router is ready. The context also bounds StartHost.
func Start(ctx context.Context, cfg Config) *Cluster {
	c := &Cluster{ctx: ctx, network: cfg.Network, free: testnet.Locators(maxNodes)}
	dir := must(os.MkdirTemp("", "perch-test"))
	c.closers = append(c.closers, func() error { return os.RemoveAll(dir) })

	replicas := make([]addr.Locator, cmp.Or(cfg.Replicas, 1))
	for i := range replicas {
		replicas[i] = c.Locator()
	}
	c.Keys = must(cluster.Generate(replicas))
	for i, at := range replicas {
		disk := filepath.Join(dir, fmt.Sprint(i))
		config := store.Config{
			Cluster: c.Keys, Listen: at, Network: cfg.Network,
			DataDir: filepath.Join(disk, "data"), RuntimeDir: filepath.Join(disk, "run"),
		}
		check(store.Init(config))
		replica := must(store.Start(ctx, config))
		c.Replicas, c.closers = append(c.Replicas, replica), append(c.closers, replica.Close)
	}
	for range cmp.Or(cfg.Routers, 1) {
		at := c.Locator()
		r := must(router.Start(ctx, router.Config{Cluster: c.Keys, Listen: at, Network: cfg.Network, Shards: cfg.Shards}))
		c.Routers, c.RouterLocators, c.closers = append(c.Routers, r), append(c.RouterLocators, at), append(c.closers, r.Close)
		check(r.WaitReady(ctx))
	}
	c.Scheduler = must(client.New(client.Config{Cluster: c.Keys, Patience: client.Forever}))
	return c
}

// Locator returns an address that no node has.
func (c *Cluster) Locator() (l addr.Locator) {
	l, c.free = c.free[0], c.free[1:]
	return l
}

// StartHost fills in the keys, address and network, and starts a host.
func (c *Cluster) StartHost(cfg host.Config) *host.Agent {
	cfg.Cluster, cfg.Listen = c.Keys, c.Locator()
	if cfg.Network == nil {
		cfg.Network = c.network
	}
	a := must(host.Start(c.ctx, cfg))
	c.closers = append(c.closers, a.Close)
	return a
}

// Close stops the nodes, the latest first, and removes their disks.
func (c *Cluster) Close() {
	c.Scheduler.Close()
	for _, closer := range slices.Backward(c.closers) {
		check(closer())
	}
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
