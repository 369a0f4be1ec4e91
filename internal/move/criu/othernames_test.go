package criu

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestAFileIsCarriedByAnotherNameOnlyIfThatMovesToo(t *testing.T) {
	for other, carried := range map[string]bool{"/volume/tmp/g": true, "/volume/new/deep/g": true, "/backup/g": false} {
		tree := python(t, "[os.makedirs(d) for d in ('volume/tmp', 'volume/new/deep', 'backup')]; os.symlink('../backup', 'volume/link')\n"+
			"f = open('volume/tmp/f', 'w'); os.link(f.name, '."+other+"'); os.remove(f.name)")
		home := must(os.Readlink(procPath(tree.Root, "cwd")))
		tree.own = func() (func(string) bool, error) {
			return func(path string) bool { return strings.HasPrefix(path, home+"/volume") }, nil
		}
		tree.Container = true // so that paths are in its own root, since other tests may give our first thread other mounts
		names := otherNames{}
		err := names.find(tree)
		if found := slices.Collect(maps.Values(names)); (err == nil) != carried || carried && (len(found) != 1 || found[0].path != home+other) {
			t.Errorf("for %s it found %v: %v", other, found, err)
		}
	}
}

func TestAFileWhoseLastNameGoesDuringTheSearchIsNoObstacle(t *testing.T) {
	tree := python(t, "f = open('f', 'w'); os.link('f', 'g'); os.remove('f')")
	home := must(os.Readlink(procPath(tree.Root, "cwd")))
	tree.own = func() (func(string) bool, error) { // This comes between the count of the names and the search.
		return func(path string) bool { return strings.HasPrefix(path, home) }, os.Remove(home + "/g")
	}
	tree.Container = true
	if err := checkDeletedFiles(tree); err != nil {
		t.Error(err)
	}
}
