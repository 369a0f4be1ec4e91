package client

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/testkit/testnet"
)

// soon repeats a move, with this long for each, until one commits. Pings would find a dead leader after 10 s.
func soon(t *testing.T, c *Client, each time.Duration) {
	t.Helper()
	var err error
	for range int(8 * time.Second / each) {
		ctx, cancel := context.WithTimeout(t.Context(), each)
		_, err = c.Move(ctx, MoveRequest{ID: 1})
		if cancel(); err == nil {
			return
		}
	}
	t.Fatal("the client never found the leader:", err)
}

func TestShortDeadlinesFindTheNewLeader(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.acquainted(patient)
	f.failOver(2)
	soon(t, c, schedulerPace*3/4)
}

func TestALeaderOfALowerTermIsFoundOnceTheOldOneIsGone(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.term = 7
	c := f.acquainted(patient)
	f.servers[0].Close()
	f.mu.Lock()
	f.term = 3
	f.mu.Unlock()
	f.elect(2)
	soon(t, c, time.Second/2)
}

func TestARunningClientTakesUpNewlyListedReplicas(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	before, after := filepath.Join(t.TempDir(), "keys"), filepath.Join(t.TempDir(), "keys")
	if f.cluster.WithReplicas(testnet.Locators(1)).Write(before) != nil || f.cluster.Write(after) != nil {
		t.Fatal("cannot write the cluster")
	}
	c := must(New(Config{Cluster: must(cluster.Load(before)), Patience: patient}))
	defer c.Close()
	if err := os.Rename(filepath.Join(after, "cluster.yaml"), filepath.Join(before, "cluster.yaml")); err != nil {
		t.Fatal(err)
	}
	soon(t, c, 8*time.Second)
}

func TestARemovedReplicaDoesNotReplaceTheMembers(t *testing.T) {
	f := newFakeStore(t)
	c, at := f.client("", patient), f.cluster.Replicas
	list := func(members ...addr.Locator) string { return strings.Join(each(members, addr.Locator.String), ",") }
	c.leaders.hearMembers(at[3], list(at[3], at[4]))
	c.leaders.hearMembers(at[0], list(at[0], at[1]))
	if got := c.Replicas(); !slices.Equal(got, at[3:]) {
		t.Fatalf("the members are %v, want %v", got, at[3:])
	}
	c.leaders.observe(at[0].String(), 9) // as after a restore there
	c.leaders.hearMembers(at[0], list(at[0], at[1]))
	if got := c.Replicas(); !slices.Equal(got, at[:2]) {
		t.Fatalf("by the leader's word the members are %v, want %v", got, at[:2])
	}
}

func TestTextThatCannotBeSentIsRefused(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.acquainted(impatient)
	_, err := c.Move(t.Context(), MoveRequest{ID: 1, To: "caf\xe9", RequestID: "mine"})
	want(t, err, Refused, Invalid)
	_, err = c.Drain(t.Context(), DrainRequest{Rack: "caf\xe9"}, nil)
	want(t, err, Refused, Invalid)
	_, err = f.client(cluster.Host, impatient).RegisterHost(t.Context(), RegisterHostRequest{Name: "caf\xe9"})
	want(t, err, Refused, Invalid)
}

func TestACallerThatLeavesBreaksNoOtherCall(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.client("", patient)
	follower := must(c.leaders.replica(f.cluster.Replicas[1]))
	if err := follower.conn.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.silent[1].Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := c.Status(ctx, follower.locator); OutcomeOf(err) != Refused || !follower.conn.Connected() {
		t.Errorf("the read gave %v, and the connection is open: %v", err, follower.conn.Connected())
	}
}

func TestAStoreThatIsNotWholeIsNotTakenForAMissingMajority(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.move = func(context.Context, int) (*perchv1.Result, error) { return nil, rpc.Overloaded("not whole") }
	_, err := f.acquainted(impatient).Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Refused, Overloaded)
}

func TestAHostsCallFindsALeaderThatIsElectedWithinItsPatience(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := must(New(Config{Cluster: f.cluster.WithReplicas(f.cluster.Replicas[1:2]), Role: cluster.Host, Network: f, Patience: 2*hostPace - schedulerPace}))
	defer c.Close()
	f.silent[0].Store(true)
	defer time.AfterFunc(300*time.Millisecond, func() { f.elect(2) }).Stop() // by when the follower has named the old one
	if _, err := c.DeleteTasks(t.Context(), DeleteRequest{IDs: []addr.ID{1}}); err != nil {
		t.Error(err)
	}
}

func (r fakeReplica) DeleteTasks(_ context.Context, request *connect.Request[perchv1.DeleteTasksRequest]) (*connect.Response[perchv1.DeleteTasksResponse], error) {
	_, err := r.admit(request.Msg.RequestId)
	return connect.NewResponse(&perchv1.DeleteTasksResponse{Result: committed}), err
}
