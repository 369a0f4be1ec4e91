package store_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/node/rpc"
)

// batch sends writes to one replica, and returns the answers by index.
func (c *testCluster) batch(replica int, writes ...*perchv1.BatchWrite) ([]*perchv1.BatchAnswer, error) {
	conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: c.cluster, As: cluster.Scheduler, To: cluster.Replica, Server: c.cluster.Replicas[replica]}))
	defer conn.Close()
	stream := must(perchv1.NewStoreServiceClient(conn, conn.URL(), rpc.ClientOptions()).Batch(c.ctx, connect.NewRequest(&perchv1.BatchRequest{Writes: writes})))
	defer stream.Close()
	answers := make([]*perchv1.BatchAnswer, len(writes))
	for stream.Receive() {
		for _, a := range stream.Msg().Answers {
			answers[a.Index] = a
		}
	}
	return answers, stream.Err()
}

func creation(requestID, kind string, args int) *perchv1.BatchWrite {
	return &perchv1.BatchWrite{Request: &perchv1.BatchWrite_Create{Create: &perchv1.CreateTasksRequest{
		RequestId: requestID, Groups: []*perchv1.TaskGroup{{Kind: kind, Args: make([]byte, args)}},
	}}}
}

func TestWritesInABatchEndAsTheyWouldAlone(t *testing.T) {
	c := newCluster(t, 3, 1)
	leader, good := c.leader(), creation("once", host.EchoKind, 0)
	deletion := &perchv1.BatchWrite{Request: &perchv1.BatchWrite_Delete{Delete: &perchv1.DeleteTasksRequest{Ids: []uint64{99}}}}
	a := must(c.batch(leader, good, creation("", "", 0), good, deletion, new(perchv1.BatchWrite)))
	if a[0].GetCreate().GetFirstId() != 1 || a[2].GetCreate().GetFirstId() != 1 ||
		a[3].GetDelete().GetResult().GetReason() != perchv1.Reason_REASON_NOT_FOUND ||
		a[1].GetError().GetCode() != uint32(connect.CodeInvalidArgument) || a[4].GetError().GetCode() != uint32(connect.CodeInvalidArgument) {
		t.Fatalf("the answers are %v", a)
	}
	if a = must(c.batch((leader+1)%3, good)); rpc.AsNotLeader(rpc.FromBatchError(a[0].GetError())) == nil {
		t.Fatalf("a follower answered %v", a)
	}
	for name, writes := range map[string][]*perchv1.BatchWrite{
		"too many":  slices.Repeat([]*perchv1.BatchWrite{creation("", host.EchoKind, 0)}, rpc.MaxBatchWrites+1),
		"too large": slices.Repeat([]*perchv1.BatchWrite{creation("", host.EchoKind, 1024)}, rpc.MaxBatchBytes/1024),
	} {
		if _, err := c.batch(leader, writes...); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%s: %v", name, err)
		}
	}
	if next := c.create(1, ""); next != 2 {
		t.Fatalf("the next task is number %d", uint64(next))
	}
}

func TestEachMoveInABatchGetsItsOwnAnswer(t *testing.T) {
	c := newCluster(t, 3, 2)
	first := c.create(2, "h0")
	move := func(id addr.ID, to string) *perchv1.BatchWrite {
		return &perchv1.BatchWrite{Request: &perchv1.BatchWrite_Move{Move: &perchv1.MoveRequest{Address: id.String(), To: to}}}
	}
	a := must(c.batch(c.leader(), move(first, "h0"), move(first+1, "h1")))
	if moved := a[1].GetMove(); a[0].GetMove().GetResult().GetReason() != perchv1.Reason_REASON_NO_TARGET ||
		moved.GetResult().GetOutcome() != perchv1.Outcome_OUTCOME_COMMITTED || moved.GetTask().GetHost() != "h1" {
		t.Fatalf("the answers are %v", a)
	}
}

func TestACrowdOfWritesTakesEffectOnceAcrossALeadersDeath(t *testing.T) {
	const callers, rounds = 200, 10
	c := newCluster(t, 3, 4)
	leader := c.stores[c.leader()]
	ids := make([]addr.ID, callers*rounds)
	var crowd sync.WaitGroup
	for caller := range callers {
		crowd.Go(func() {
			for round := range rounds {
				if caller == 0 && round == rounds/2 {
					_ = leader.Close()
				}
				on := fmt.Sprint("h", (caller+round)%4)
				created, err := c.CreateTasks(c.ctx, echoes(1, on))
				if tasks := slices.Collect(created.Tasks()); err != nil || len(tasks) != 1 || tasks[0].Host != on {
					t.Errorf("a creation on %s gave %v, %v", on, tasks, err)
					return
				}
				ids[caller*rounds+round] = created.First
				if _, err := c.DeleteTasks(c.ctx, client.DeleteRequest{IDs: []addr.ID{created.First}}); err != nil {
					t.Error(err)
				}
				if _, err := c.CreateTasks(c.ctx, echoes(1, "\x00")); client.ReasonOf(err) != client.Invalid {
					t.Errorf("a malformed creation gave %v", err)
				}
			}
		})
	}
	crowd.Wait()
	if slices.Sort(ids); len(slices.Compact(ids)) != callers*rounds || c.create(1, "") != callers*rounds+1 {
		t.Fatal("an identifier was given twice, or a creation took effect twice")
	}
}
