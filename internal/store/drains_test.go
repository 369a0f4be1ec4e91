package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
)

func TestEveryWriteOfAStaleSchedulerIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	task, stale := c.create(1, "h0"), c.newClient(client.Forever)
	must(stale.BeginTerm(c.ctx, client.TermRequest{Holder: "old"}))
	drain := must(stale.StartDrain(c.ctx, client.DrainRequest{Rack: "r0", Paused: true}))
	must(c.BeginTerm(c.ctx, client.TermRequest{Holder: "new"}))
	second := func(_ any, err error) error { return err }
	rack := client.CordonRequest{Rack: "r0"}
	for name, err := range map[string]error{
		"create":       second(stale.CreateTasks(c.ctx, echoes(1, "h2"))),
		"delete":       second(stale.DeleteTasks(c.ctx, client.DeleteRequest{IDs: []addr.ID{task}})),
		"restart":      second(stale.RestartTask(c.ctx, client.RestartRequest{ID: task})),
		"restart many": second(stale.RestartTasks(c.ctx, client.RestartManyRequest{Tasks: []client.RestartRequest{{ID: task}}})),
		"move":         second(stale.Move(c.ctx, client.MoveRequest{ID: task})),
		"cancel move":  stale.CancelMove(c.ctx, client.CancelMoveRequest{ID: task}),
		"drain":        second(stale.Drain(c.ctx, client.DrainRequest{Hosts: []string{"h2"}}, nil)),
		"resume":       stale.UpdateDrain(c.ctx, client.DrainUpdate{ID: drain, Paused: new(false)}),
		"cancel drain": stale.CancelDrain(c.ctx, client.CancelDrainRequest{ID: drain}),
		"cordon":       stale.Cordon(c.ctx, rack),
		"uncordon":     stale.Uncordon(c.ctx, rack),
		"retire":       stale.RetireHosts(c.ctx, client.CordonRequest{Hosts: []string{"h3"}}),
		"switch off":   second(stale.SwitchOff(c.ctx, client.SwitchOffRequest{Host: "h0"})),
		"budget":       stale.SetHostBudget(c.ctx, client.BudgetRequest{Hosts: 1}),
		"spread":       stale.SetSpreadGroup(c.ctx, client.SpreadRequest{IDs: []addr.ID{task}}),
		"placement":    stale.SetPlacement(c.ctx, client.PlacementRequest{Explicit: true}),
	} {
		if client.OutcomeOf(err) != client.Refused || client.ReasonOf(err) != client.StaleTerm {
			t.Errorf("%s ended as %v", name, err)
		}
	}
	check(t, c.UpdateDrain(c.ctx, client.DrainUpdate{ID: drain, Paused: new(false)}))
	if drained := must(c.WatchDrain(c.ctx, drain, nil)); drained.Moved != 1 {
		t.Fatalf("the successor finished the drain with %+v", drained)
	}
}

func TestDrainsAreListedInPagesAndResumedOnlyIfKnown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.create(1, "h0")
	var want, got []string
	for i := range 5 {
		want = append(want, must(c.StartDrain(c.ctx, client.DrainRequest{RequestID: fmt.Sprint("d", i), Rack: "r0", Mode: client.MoveNone})))
	}
	conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: c.cluster, As: cluster.Scheduler, To: cluster.Replica, Server: c.cluster.Replicas[0]}))
	defer conn.Close()
	api := perchv1.NewStoreServiceClient(conn, conn.URL(), rpc.ClientOptions())

	resumed := must(api.StartDrain(c.ctx, connect.NewRequest(&perchv1.DrainRequest{RequestId: "long ago", Rack: "r1", AfterSequence: 3}))).Msg
	if resumed.Result.Reason != perchv1.Reason_REASON_FORGOTTEN {
		t.Fatalf("resuming a drain that the store does not have: %v", resumed)
	}
	for request := (&perchv1.ListDrainsRequest{PageSize: 2}); len(got) == 0 || request.PageToken != ""; {
		page := must(api.ListDrains(c.ctx, connect.NewRequest(request))).Msg
		for _, d := range page.Drains {
			got = append(got, d.Id)
		}
		request.PageToken = page.NextPageToken
	}
	if !slices.Equal(got, want) || want[0] != "d0" {
		t.Fatalf("listed %q, want %q", got, want)
	}

	plain := connect.NewClient[perchv1.DrainRequest, perchv1.DrainResponse](conn, conn.URL()+perchv1.StoreServiceDrainProcedure, connect.WithProtoJSON())
	if _, err := plain.CallUnary(c.ctx, connect.NewRequest(new(perchv1.DrainRequest))); err == nil || !strings.Contains(err.Error(), "StartDrain") {
		t.Fatalf("plain JSON to a stream: %v", err)
	}
}
