package store_test

import (
	"errors"
	"io"
	"reflect"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/store/backup"
)

// replace puts a backup in the place of a store of one replica.
func (c *testCluster) replace(file []byte) {
	check(c.tb, c.stores[0].Close())
	c.configs[0].DataDir = c.tb.TempDir()
	check(c.tb, store.Restore(c.configs[0], must(backup.Read(file)), store.RestoreOptions{}))
	c.start(0)
}

// restore is replace, and waits until the hosts have rejoined.
func (c *testCluster) restore(file []byte) {
	c.replace(file)
	c.eventually(func() bool {
		census, err := c.Reconcile(c.ctx, client.ReconcileRequest{})
		return err == nil && (census == nil || census.Serving && census.Answered+census.SilentCount == 0)
	})
}

func TestAListSaysOfEachTaskWhatAGetDoes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	id := c.create(2, "h0")
	file := must(c.Backup(c.ctx))
	must(c.DeleteTasks(c.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: id}}}))
	c.restore(file)
	for _, state := range []client.TaskState{client.TaskUnknown, client.TaskLost} {
		want := []client.Task{must(c.GetTask(c.ctx, id)), must(c.GetTask(c.ctx, id+1))}
		if got := collect(c.ListTasks(c.ctx, client.TaskFilter{})); !reflect.DeepEqual(got, want) || got[0].State != state {
			t.Errorf("the list is %+v, not %+v with the first %s", got, want, state)
		}
		must(c.Reopen(c.ctx, client.ReopenRequest{}))
	}
}

func TestANewBackupSupersedesOnlyAStateThatTheStoreHasHad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	begin := func(held uint64) (first client.BackupPart) {
		err := c.FollowBackup(c.ctx, client.BackupPosition{Held: held}, func(p client.BackupPart) error { first = p; return io.EOF })
		if !errors.Is(err, io.EOF) || !first.First || !first.Whole {
			t.Fatalf("it begins with %+v: %v", first, err)
		}
		return first
	}
	held := begin(0).Position.Digest
	c.create(1, "h0")
	if had, other := begin(held).Supersedes, begin(held+1).Supersedes; had != held || other != 0 {
		t.Errorf("for the state %x it supersedes %x, and for another %x", held, had, other)
	}
}

func TestACallersOwnIDTakesEffectOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	file, request := must(c.Backup(c.ctx)), echoes(1, "h0")
	request.RequestID = "mine"
	must(c.CreateTasks(c.ctx, request))
	c.restore(file)
	must(c.Reopen(c.ctx, client.ReopenRequest{}))
	for range 2 { // the second time under the id that the error gives
		failure, _ := errors.AsType[*client.Error](errorOf(c.CreateTasks(c.ctx, request)))
		if failure == nil || failure.Reason != client.Forgotten {
			t.Fatalf("the repeat as %q gives %v", request.RequestID, failure)
		}
		request.RequestID = failure.RequestID
	}
	c.create(1, "h0")
}

func TestATaskIsUnconfirmedWhileItsHostIsAwaited(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	id := c.create(1, "h0")
	file := must(c.Backup(c.ctx))
	check(t, c.hosts[0].Close())
	c.replace(file)
	got := must(c.GetTask(c.ctx, id))
	if listed := collect(c.ListTasks(c.ctx, client.TaskFilter{})); !got.Unconfirmed || !reflect.DeepEqual(listed, []client.Task{got}) {
		t.Errorf("it is %+v, and listed as %+v", got, listed)
	}
}
