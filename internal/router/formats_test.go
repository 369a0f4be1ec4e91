package router

import (
	"reflect"
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/names"
	"perch.example/perch/internal/mapping/table"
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

// This table has every part that the first format lacks.
func TestFullTablesOfEveryReleaseOpen(t *testing.T) {
	checkFullTable(t, "full", 0, 0)
	checkFullTable(t, "reaches", 60, 20)
}

func checkFullTable(t *testing.T, name string, reach, earlierReach addr.Revision) {
	tasks := table.Build(slices.Values([]addr.Mapping{{ID: 1, Locator: 1, Version: 90, Epoch: 1}}),
		addr.Mapping{ID: 1 << 20, Version: 90, Epoch: 9}, true, []table.Run{{First: 1025, Last: 4096}, {First: 8193, Last: 1 << 20}})
	want := feed.Assemble(90, tasks, new(names.Index), nil, []addr.Locator{2})
	want.SetStore(7)
	want.SetBlindSpot(feed.BlindSpot{
		Span:    feed.Span{After: 50, Before: 90, Decided: []addr.Locator{1}, Reach: reach},
		Earlier: []feed.Span{{After: 10, Before: 40, Decided: []addr.Locator{4}, Reach: earlierReach}},
		Current: true, Unsettled: []feed.Move{{ID: 45, Task: 1, Target: 3}},
	})
	for _, c := range []feed.Change{{Kind: feed.HostRegistered, Locator: 1}, {Kind: feed.TaskNamed, ID: 1, Name: "web"}} {
		c.Revision = want.Revision() + 1
		if err := want.Apply(c); err != nil {
			t.Fatal(err)
		}
	}
	want.NoteCordon(1, 1)
	fixture.Check(t, name, func(t *testing.T, dir string) {
		if err := saveTable(vfs.Dir(dir), "0123456789ab", want); err != nil {
			t.Fatal(err)
		}
	}, func(t *testing.T, dir string) {
		got, err := loadTable(vfs.Dir(dir), "0123456789ab")
		if err != nil || got.Digest() != want.Digest() || !reflect.DeepEqual(census.RouterOf(got), census.RouterOf(want)) {
			t.Fatalf("loaded %+v, %v", got, err)
		}
	})
}
