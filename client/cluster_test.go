package client_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// startCluster runs a replica, a router and the hosts a and b in this process.
func startCluster() (keys *cluster.Cluster, stop func()) {
	ctx, at, dir := context.Background(), testnet.Locators(4), must(os.MkdirTemp("", "perch-client-test"))
	keys = must(cluster.Generate(at[:1]))
	disk := store.Config{Cluster: keys, Listen: at[0], DataDir: filepath.Join(dir, "data"), RuntimeDir: filepath.Join(dir, "run")}
	must(disk, store.Init(disk))
	replica := must(store.Start(ctx, disk))
	r := must(router.Start(ctx, router.Config{Cluster: keys, Listen: at[1]}))
	must(r, r.WaitReady(ctx))
	a := must(host.Start(ctx, host.Config{Cluster: keys, Name: "a", Rack: "r1", Listen: at[2]}))
	b := must(host.Start(ctx, host.Config{Cluster: keys, Name: "b", Rack: "r2", Listen: at[3]}))
	return keys, func() {
		a.Close()
		b.Close()
		r.Close()
		replica.Close()
		_ = os.RemoveAll(dir)
	}
}

func TestListsSpanPagesAndAgreeWithCreation(t *testing.T) {
	keys, stop := startCluster()
	defer stop()
	c := must(client.New(client.Config{Cluster: keys, Patience: client.Forever}))
	defer c.Close()
	groups := []client.TaskGroup{{Kind: "echo", Count: 50_001}, {Kind: "echo", Rack: "r2"}}
	want := slices.Collect(must(c.CreateTasks(t.Context(), client.CreateRequest{Groups: groups})).Tasks())
	must(c.DeleteTasks(t.Context(), client.DeleteRequest{IDs: []addr.ID{want[0].ID}}))
	want = want[1:]

	var tasks []client.Task
	for task, err := range c.ListTasks(t.Context(), client.TaskFilter{}) {
		tasks = append(tasks, must(task, err))
	}
	var mappings []addr.Mapping
	for m, err := range c.ListMappings(t.Context(), client.TaskFilter{}) {
		mappings = append(mappings, must(m, err))
	}
	if !slices.Equal(tasks, want) || !slices.EqualFunc(mappings, want, func(m addr.Mapping, t client.Task) bool { return m == t.Mapping }) {
		t.Fatalf("%d tasks and %d mappings differ from the %d created", len(tasks), len(mappings), len(want))
	}
}
