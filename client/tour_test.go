package client

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/rpc"
)

func (f *fakeStore) register() {
	must(f.client(cluster.Host, Forever).RegisterHost(f.tb.Context(), RegisterHostRequest{Name: "h", Locator: 1}))
}

func TestASlowStoreCostsAHostOneConnection(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	var attempts atomic.Int64
	f.relay = func(ctx context.Context) *perchv1.Result {
		switch attempts.Add(1) {
		case 1:
			wait.For(ctx, 3*hostPace/2) // any other call would now poll for a new leader
			return unknown
		case 2:
			return refusal(perchv1.Reason_REASON_OVERLOADED)
		}
		return committed
	}
	f.register()
	if sum := f.total(); sum.Connections != 1 || sum.Requests != 3 {
		t.Errorf("three attempts took %+v", sum)
	}
}

func TestAHostIsSentToTheLeaderByAReplicaThatDoesNotRelay(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	for range 20 {
		before := f.total().Connections
		f.register()
		if n := f.total().Connections - before; n > 2 {
			t.Fatalf("a host made %d connections", n)
		}
	}
}

func TestAHostFindsTheOneReplicaThatAnswers(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	for _, s := range f.servers[2:] {
		s.Close()
	}
	f.silent[1].Store(true)
	f.register()
}

// A frozen replica's kernel still accepts connections.
func TestFrozenReplicasCostAHostOnlyTheirSilence(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.client(cluster.Host, Forever)
	c.leaders.configured = []addr.Locator{f.cluster.Replicas[1], f.cluster.Replicas[2], f.cluster.Replicas[0]}
	f.silent[1].Store(true)
	f.silent[2].Store(true)
	var failures []error
	k := c.newRead()
	route := &tour{tracker: c.leaders, report: func(err error) { failures = append(failures, err) }}
	k.route = pauseless{route, t}
	if _, err := unary(t.Context(), k, getLeader, &perchv1.GetLeaderRequest{}); err != nil || len(failures) != 2 {
		t.Fatalf("%v, after %v", err, failures)
	}
	for _, err := range failures {
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the host waited out the whole handshake: %v", err)
		}
	}
}

// pauseless fails a test if a tour pauses after a failure.
type pauseless struct {
	*tour
	t *testing.T
}

func (p pauseless) failed(failure *Error) {
	if p.tour.failed(failure); p.visit.ctx.Err() == nil {
		p.t.Errorf("the host pauses after: %v", failure)
	}
}

func TestAHostLeavesAReplicaThatNeverKnowsTheOutcome(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.relay = func(context.Context) *perchv1.Result {
		if f.total().Connections == 1 {
			return unknown
		}
		return committed
	}
	must(f.client(cluster.Host, 10*time.Second).RegisterHost(t.Context(), RegisterHostRequest{Name: "h", Locator: 1}))
	if sum := f.total(); sum.Connections != 2 || sum.Requests != maxDoubts+1 {
		t.Errorf("it took %+v", sum)
	}
}

// visits returns where a tour goes, if each replica refuses and names the leader that named gives.
func (f *fakeStore) visits(n int, named func(at addr.Locator) addr.Locator) (visits []addr.Locator) {
	route := &tour{tracker: f.client(cluster.Host, Forever).leaders}
	defer route.stop()
	for range n {
		at := route.view().leader.locator
		visits = append(visits, at)
		route.failed(&Error{Outcome: Refused, Reason: NoMajority, Err: rpc.NotLeader(named(at), 1)})
	}
	return visits
}

func TestAHostGoesBackToALeaderThatTurnedItAway(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	leader := f.cluster.Replicas[0]
	visits := f.visits(20, func(at addr.Locator) addr.Locator {
		if at == leader {
			return 0
		}
		return leader
	})
	for i, at := range visits[1:] {
		if at != leader && visits[i] != leader {
			t.Fatalf("it asked two followers in a row for %v: %v", leader, visits)
		}
	}
}

func TestTwoReplicasThatNameEachOtherDoNotKeepAHost(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	all := f.cluster.Replicas
	visits := f.visits(3*len(all), func(at addr.Locator) addr.Locator {
		if at == all[0] {
			return all[1]
		}
		return all[0]
	})
	for _, at := range all {
		if !slices.Contains(visits, at) {
			t.Errorf("it never asked %v: %v", at, visits)
		}
	}
}
