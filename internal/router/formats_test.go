package router

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/testkit/fixture"
)

func TestSavedTablesOfEveryReleaseOpen(t *testing.T) {
	want := feed.NewState()
	for i, c := range []feed.Change{
		{Kind: feed.HostRegistered, Locator: 1}, {Kind: feed.RouterAdded, Locator: 2},
		{Kind: feed.TaskCreated, ID: 1, Locator: 1, Epoch: 1}, {Kind: feed.TaskCreated, ID: 2, Locator: 1, Epoch: 1},
		{Kind: feed.TaskDeleted, ID: 1, Epoch: 2}, {Kind: feed.MoveBegun, ID: 2, Locator: 3},
	} {
		c.Revision = addr.Revision(i + 1)
		if err := want.Apply(c); err != nil {
			t.Fatal(err)
		}
	}
	fixture.Check(t, "router", func(t *testing.T, dir string) {
		if err := saveTable(vfs.Dir(dir), "0123456789ab", want); err != nil {
			t.Fatal(err)
		}
	}, func(t *testing.T, dir string) {
		if got, err := loadTable(vfs.Dir(dir), "0123456789ab"); err != nil || got.Digest() != want.Digest() {
			t.Fatalf("loaded %+v, %v", got, err)
		}
	})
}
