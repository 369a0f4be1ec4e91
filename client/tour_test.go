package client

import (
	"context"
	"sync/atomic"
	"testing"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/wait"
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
