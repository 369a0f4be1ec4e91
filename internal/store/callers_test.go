package store_test

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/testkit/testnet"
)

// A stuck task's checkpoint waits for its channel to close.
type stuck struct {
	host.Base
	release chan struct{}
}

func (stuck) Message(*host.Stream, []byte) {}
func (s stuck) Checkpoint() ([]byte, error) {
	<-s.release
	return nil, nil
}

func TestOnlyUnansweredWritesCountAgainstTheLimitOnBatches(t *testing.T) {
	c := newCluster(t, 1, 1)
	task := stuck{release: make(chan struct{})}
	build := func(*host.Env, []byte) (host.Task, error) { return task, nil }
	for _, at := range testnet.Locators(2) {
		a := must(host.Start(c.ctx, host.Config{Cluster: c.cluster, Listen: at, Kinds: map[string]host.Kind{"stuck": {New: build, Restore: build}}}))
		t.Cleanup(func() { _ = a.Close() })
	}
	id := must(c.CreateTasks(c.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "stuck"}}})).First
	writes := slices.Repeat([]*perchv1.BatchWrite{creation("", host.EchoKind, 0)}, 100)
	writes[0] = &perchv1.BatchWrite{Request: &perchv1.BatchWrite_Move{Move: &perchv1.MoveRequest{Address: id.String()}}}
	ended := make(chan error, 1)
	go func() { ended <- errorOf(c.batch(0, writes...)) }()
	c.eventually(func() bool { return c.stores[0].Batched() == 1 || len(ended) > 0 })
	if len(ended) > 0 {
		t.Fatal("the answered writes counted for as long as the move was open")
	}
	close(task.release)
	check(t, <-ended)
}

func TestARemovedReplicaSendsCallersOn(t *testing.T) {
	c := newCluster(t, 1, 0)
	old, successor := c.cluster.Replicas[0], testnet.Locators(1)[0]
	c.configs = append(c.configs, store.Config{Cluster: c.cluster, Listen: successor, Join: true, DataDir: t.TempDir(), RuntimeDir: t.TempDir()})
	c.stores = append(c.stores, nil)
	c.start(1)
	admin := must(client.New(client.Config{Cluster: c.cluster.WithReplicas([]addr.Locator{old, successor}), Role: cluster.Admin, Patience: time.Minute}))
	defer admin.Close()
	c.eventually(func() bool {
		return errorOf(admin.ChangeReplicas(c.ctx, client.ReplicaChange{Add: successor, Remove: old})) == nil
	})
	c.eventually(func() bool { return must(admin.Status(c.ctx, old)).Replica.Leader == 0 })
	if leader, err := c.newClient(time.Minute).Leader(c.ctx); leader != successor {
		t.Fatalf("a client that knows only the old replica found %v: %v", leader, err)
	}
}
