package store_test

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

func TestADryRunPlacesASpreadGroupAsItsDrainDoes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 6)
	c.create(9, "h4")
	c.create(8, "h5")
	c.create(1, "h3")
	a, b := c.create(1, "h0"), c.create(1, "h2")
	if err := c.SetSpreadGroup(c.ctx, client.SpreadRequest{IDs: []addr.ID{a}, SpreadGroup: "d b"}); err == nil {
		t.Error("a name with a space was taken")
	}
	check(t, c.SetSpreadGroup(c.ctx, client.SpreadRequest{IDs: []addr.ID{a, b}, SpreadGroup: "db"}))
	request := client.DrainRequest{Rack: "r0"}
	foretold := must(c.CheckDrain(c.ctx, request)).Tasks[0].To
	drained := must(c.Drain(c.ctx, request, nil))
	if task := must(c.GetTask(c.ctx, a)); task.Host != "h5" || foretold != "h5" || task.SpreadGroup != "db" || drained.Freezes.ID != a {
		t.Errorf("the dry run foretold %s, the drain gave %+v, and the task is %+v", foretold, drained, task)
	}
	for task, err := range c.ListTasks(c.ctx, client.TaskFilter{}) {
		if grouped := task.ID == a || task.ID == b; err != nil || grouped != (task.SpreadGroup == "db") {
			t.Errorf("the list has %+v, with error %v", task, err)
		}
	}
}
