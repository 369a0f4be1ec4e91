package store_test

import (
	"testing"
	"time"

	"perch.example/perch/client"
)

func TestAStoppedRouterHoldsUpOnlyHandovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	holder, heir := c.create(1, ""), c.create(1, "")
	router := must(c.Status(c.ctx, c.cluster.Replicas[0])).Routers[0].Locator
	check(t, c.router.Close())
	must(c.NameTask(c.ctx, client.NameRequest{ID: holder, NewName: "db"}))

	handOver := client.NameRequest{ID: heir, NewName: "db", Take: true}
	if _, err := c.newClient(time.Second).NameTask(c.ctx, handOver); err == nil {
		t.Fatal("the name was handed over behind the router's back")
	}
	if found := must(c.FindTask(c.ctx, "db")); found.ID != holder {
		t.Fatalf("task %v has the name", found.ID)
	}
	check(t, c.RemoveStoppedRouter(c.ctx, router))
	must(c.NameTask(c.ctx, handOver))
}
