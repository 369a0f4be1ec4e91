package criu

import (
	"maps"
	"testing"
)

func TestOnlyMountsThatAPathLeadsToAreUppermost(t *testing.T) {
	mounts := []mountPlace{
		{1, 0, "/"},
		{2, 1, "/stacked"}, {3, 2, "/stacked"},
		{4, 1, "/a/hidden"}, {5, 1, "/a"}, {6, 5, "/a/shown"}, {7, 1, "/ab"},
		{8, 2, "/stacked/below"}, {9, 3, "/stacked/above"},
	}
	got := map[string]int{}
	for path, m := range uppermost(mounts, func(p mountPlace) mountPlace { return p }) {
		got[path] = m.id
	}
	want := map[string]int{"/": 1, "/stacked": 3, "/a": 5, "/a/shown": 6, "/ab": 7, "/stacked/above": 9}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
