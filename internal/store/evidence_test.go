package store_test

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

func TestOneRevisionShowsOneDigest(t *testing.T) {
	c := newCluster(t, 1, 1)
	status := func() client.ReplicaStatus { return must(c.Status(c.ctx, c.configs[0].Listen)).Replica }
	before := status()
	if _, err := c.DeleteTasks(c.ctx, client.DeleteRequest{IDs: []addr.ID{99}}); err == nil { // which is remembered
		t.Fatal("deleted a task that was never made")
	}
	if after := status(); after.Revision != before.Revision || after.AppliedIndex == before.AppliedIndex || after.Digest != before.Digest {
		t.Errorf("%+v was followed by %+v", before, after)
	}
}

// The leader has lost its majority and has yet to notice, so another might have made the task.
func TestALeaderWithoutAMajorityDeniesNoTask(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.create(1, "h0")
	leader := c.leader()
	for i, s := range c.stores {
		if i != leader {
			check(t, s.Close())
		}
	}
	if h, err := c.TaskHistory(c.ctx, 99); err != nil || h.FromLeader {
		t.Errorf("the history is %+v, %v", h, err)
	}
}

func TestHistoryKeepsItsTimesThroughARestart(t *testing.T) {
	c := newCluster(t, 1, 1)
	id := c.create(1, "h0")
	before := must(c.TaskHistory(c.ctx, id)).Changes[0]
	check(t, c.stores[0].Close())
	c.start(0)
	c.create(1, "h0")
	if after := must(c.TaskHistory(c.ctx, id)).Changes[0]; before.Time.IsZero() || !after.Time.Equal(before.Time) || after.Host != "h0" {
		t.Errorf("%+v became %+v", before, after)
	}
}
