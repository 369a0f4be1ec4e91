package store_test

import (
	"testing"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/state"
)

func TestADryRunChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	first := c.create(20, "h0")
	request := client.DrainRequest{Rack: "r0"}
	var forecast client.DrainForecast
	c.eventually(func() bool { // a starved host may be silent for a while
		forecast = must(c.CheckDrain(c.ctx, request))
		return forecast.CanFinish
	})
	for i := range 20 {
		if want := (client.TaskForecast{ID: first + addr.ID(i), From: "h0", To: "h2", Method: client.MovesLive}); forecast.Tasks[i] != want {
			t.Errorf("it foresees %+v, want %+v", forecast.Tasks[i], want)
		}
	}
	request.Hosts = []string{"h2"}
	if forecast = must(c.CheckDrain(c.ctx, request)); forecast.CanFinish || forecast.Tasks[0].Method != client.MoveBlocked {
		t.Errorf("with no target it foresees %+v", forecast)
	}
	for h, err := range c.ListHosts(c.ctx, client.HostFilter{Name: "h0"}) {
		if check(t, err); h.State == client.HostCordoned || h.Tasks != 20 {
			t.Errorf("the host is now %+v", h)
		}
	}
	for _, mistake := range []client.DrainRequest{{Hosts: []string{"h9"}}, {Rack: "r0", Plan: client.Plan{Steps: []client.Step{{Name: "mistyped"}}}}} {
		_, dry := c.CheckDrain(c.ctx, mistake)
		if _, wet := c.StartDrain(c.ctx, mistake); client.ReasonOf(dry) != client.NotFound || client.ReasonOf(wet) != client.NotFound {
			t.Errorf("%+v gave %v, and in earnest %v", mistake, dry, wet)
		}
	}
}

func TestABroadcastRouterAndAnUnknownHostStateAreInvalid(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: c.cluster, As: cluster.Admin, To: cluster.Replica, Server: c.cluster.Replicas[0]}))
	defer conn.Close()
	api := perchv1.NewStoreServiceClient(conn, conn.URL(), rpc.ClientOptions())
	if _, err := api.ListHosts(c.ctx, connect.NewRequest(&perchv1.ListHostsRequest{State: 99})); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("an unknown state gave %v", err)
	}
	if _, err := state.NewCommand(state.Key{}, &state.SetRouter{Locator: must(addr.ParseLocator("255.255.255.255:7410"))}); err == nil {
		t.Error("a router may register at the broadcast address")
	}
}
