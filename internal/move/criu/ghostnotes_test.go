package criu

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASweepRemovesOnlyTheNameThatAStandbyHasMade(t *testing.T) {
	dir, notes, left := t.TempDir(), t.TempDir(), t.TempDir()
	tree := Tree{socketPath: func(f socketFile) string { return dir + f.Path }}
	forget := must(notePassingNames(notes, tree, []string{"/made", "/anothers", "/unmade"}))
	must(0, errors.Join(unix.Mknod(dir+"/made", unix.S_IFREG|unix.S_ISVTX|0o600, 0), os.WriteFile(dir+"/anothers", nil, 0o600)))
	note := must(os.ReadDir(notes))[0].Name()
	must(0, os.Link(notes+"/"+note, left+"/"+note)) // as a mover that is killed leaves it
	forget(false)
	must(0, SweepGhosts(left))
	if names := must(os.ReadDir(dir)); len(names) != 1 || names[0].Name() != "anothers" {
		t.Errorf("the directory has %v", names)
	}
}
