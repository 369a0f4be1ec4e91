package feed

import (
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	pinnedNamedChanges   = "0601810201010103612e78810202010103622e788102030101016385020300020163920202000003612e78920201000003632e78"
	writtenNamedSnapshot = "7065726368666565640606030000030001020100010201010004020000000200000003632e78000002016100000000000000002e331a23"
	pinnedNamedSnapshot  = "7065726368666565640206030000030001020100010201010004020000000200000003632e780000020161fc6068ed"
)

func namedStory() []Change {
	changes := []Change{
		{Kind: TaskCreated, ID: 1, Locator: 1, Epoch: 1, Name: "a.x"},
		{Kind: TaskCreated, ID: 2, Locator: 1, Epoch: 1, Name: "b.x"},
		{Kind: TaskCreated, ID: 3, Locator: 1, Epoch: 1, Name: "c"},
		{Kind: TaskDeleted, ID: 3, Epoch: 2, Name: "c"},
		{Kind: TaskNamed, ID: 2, Name: "a.x"},
		{Kind: TaskNamed, ID: 1, Name: "c.x"},
	}
	for i := range changes {
		changes[i].Revision = addr.Revision(i + 1)
	}
	return changes
}

func TestStoredNamesOpen(t *testing.T) {
	s := replay(t, namedStory())
	if changes, snapshot := hex.EncodeToString(AppendChanges(nil, namedStory())), hex.EncodeToString(s.AppendSnapshot(nil)); changes != pinnedNamedChanges || snapshot != writtenNamedSnapshot {
		t.Fatalf("the changes are %s and the snapshot is %s", changes, snapshot)
	}
	if got, err := DecodeChanges(nil, AppendChanges(nil, namedStory())); err != nil || !slices.Equal(got, namedStory()) {
		t.Errorf("the changes read as %+v (%v)", got, err)
	}
	var got *State
	for _, pinned := range []string{pinnedNamedSnapshot, writtenNamedSnapshot} {
		stored, _ := hex.DecodeString(pinned)
		var err error
		got, err = DecodeSnapshot(stored)
		if err != nil || got.Digest() != s.Digest() || !maps.Equal(maps.Collect(got.Names().All()), map[addr.ID]string{1: "c.x", 2: "a.x"}) {
			t.Errorf("the snapshot reads as %+v (%v)", got, err)
		}
	}
	for _, bad := range []Change{{Revision: 7, Kind: TaskNamed, ID: 3, Name: "d"}, {Revision: 7, Kind: TaskNamed, ID: 1, Name: "<d>"}} {
		if s.Apply(bad) == nil || s.Digest() != got.Digest() {
			t.Errorf("%+v was applied", bad)
		}
	}
}

func TestTheLongestNamesFitADetour(t *testing.T) {
	c := Change{Revision: math.MaxInt64, Kind: TaskCreated, ID: math.MaxUint64, Locator: math.MaxUint64, Epoch: math.MaxUint32, Name: strings.Repeat("a", addr.MaxName)}
	fit := Fit(slices.Repeat([]Change{c}, detourChanges), wire.MaxDetour)
	if n := len(AppendChanges(nil, fit)); len(fit) == 0 || n > wire.MaxDetour {
		t.Fatalf("%d changes take %d bytes", len(fit), n)
	}
}
