package store

import (
	"testing"
	"testing/synctest"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/replica"
	"perch.example/perch/internal/testnet"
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
