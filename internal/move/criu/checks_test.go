package criu

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

func TestEachCheckIsRepeatedInAStandbysFreezeOrCovered(t *testing.T) {
	for i, c := range checks {
		if c.at&running != 0 && (c.at&standing == 0) == (c.covered == uncovered) {
			t.Errorf("check %d, with the remedy %q, must either run at the moment standing or name what covers it", i, c.remedy)
		}
	}
}

func TestADirectoryWatchIsFoundInAStandbysFreeze(t *testing.T) {
	const onCreate = 4 // DN_CREATE
	dir := must(os.Open(t.TempDir()))
	defer dir.Close()
	p, trees := &Pipeline{inside: true}, []Tree{{Root: holder(t, dir)}}
	must(0, p.check(mover.Task{}, trees, standing))
	must(unix.FcntlInt(dir.Fd(), unix.F_NOTIFY, onCreate))
	if err := p.check(mover.Task{}, trees, standing); err == nil || !strings.Contains(err.Error(), "F_NOTIFY") {
		t.Errorf("got %v", err)
	}
}

func TestAKernelsFileThatKeepsWritesIsRefused(t *testing.T) {
	for _, c := range []struct {
		path    string
		flags   int
		refused bool
	}{
		{"/proc/pressure/memory", os.O_RDWR, true},
		{"/proc/pressure/memory", os.O_RDONLY, false},
		{"/proc/self/oom_score_adj", os.O_RDWR, false},
	} {
		file, err := os.OpenFile(c.path, c.flags, 0)
		if err != nil { // The kernel has no such file.
			t.Log(err)
			continue
		}
		defer file.Close()
		tree := Tree{Root: holder(t, file)}
		_, inFreeze := readOpenFiles(tree, &hiddenView{tree: tree})
		if before := checkDescriptors(tree); (before != nil) != c.refused || (inFreeze != nil) != c.refused {
			t.Errorf("%s with the flags %d gives %v before the freeze, and %v in it", c.path, c.flags, before, inFreeze)
		}
	}
}
