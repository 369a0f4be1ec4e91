package client_test

import (
	"context"
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/testkit/testcluster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// startCluster runs a replica, a router and the hosts a and b in this process.
func startCluster() (keys *cluster.Cluster, stop func()) {
	c := testcluster.Start(context.Background(), testcluster.Config{})
	c.StartHost(host.Config{Name: "a", Rack: "r1"})
	c.StartHost(host.Config{Name: "b", Rack: "r2"})
	return c.Keys, c.Close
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
