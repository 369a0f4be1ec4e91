package store

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

func TestTheRelaysLinkLastsUntilTheLeaderChanges(t *testing.T) {
	at := testnet.Locators(3)
	keys, err := cluster.Generate(at)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		s := service{&Store{cfg: Config{Cluster: keys, Listen: at[0]}, stopped: make(chan struct{})}}
		defer close(s.stopped)
		s.view.Store(&view{changed: make(signal)})
		see := func(leader addr.Locator, serving bool) *link {
			close(s.view.Swap(&view{replica.State{Leader: leader, Serving: serving}, make(signal)}).changed)
			synctest.Wait()
			return s.linkToLeader()
		}
		first := see(at[1], false)
		if see(at[1], true) != first || first.closed.Load() {
			t.Error("catching up closed the link")
		}
		next := see(at[2], true)
		if next.leader != at[2] || !first.closed.Load() {
			t.Error("the link to the old leader is open")
		}
		if see(0, true) != nil || !next.closed.Load() {
			t.Error("there is a link with no leader")
		}
	})
}

// A deadNetwork answers no dial, and lists them.
type deadNetwork struct {
	transport.Network
	dialed []addr.Locator
}

func (n *deadNetwork) Dial(ctx context.Context, l addr.Locator) (net.Conn, error) {
	n.dialed = append(n.dialed, l)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestARegistrationThatWaitsForADeadLeaderIsPassedToTheNext(t *testing.T) {
	at := testnet.Locators(4)
	keys, err := cluster.Generate(at[:3])
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		network := new(deadNetwork)
		s := service{&Store{cfg: Config{Cluster: keys, Listen: at[0], Network: network}, registering: make(chan struct{}, 1), stopped: make(chan struct{})}}
		defer close(s.stopped)
		s.view.Store(&view{replica.State{Leader: at[1]}, make(signal)})
		go func() {
			synctest.Wait()
			close(s.view.Swap(&view{replica.State{Leader: at[2]}, make(signal)}).changed)
		}()
		_, err := s.RegisterHost(t.Context(), connect.NewRequest(&perchv1.RegisterHostRequest{Name: "h", Locator: at[3].String()}))
		if !slices.Equal(network.dialed, at[1:3]) {
			t.Errorf("it dialled %v, and answered %v", network.dialed, err)
		}
	})
}
