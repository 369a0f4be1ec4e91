package files

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"perch.example/perch/tests/known"
)

func TestAWriterThatComesAfterTheLastRoundIsSeen(t *testing.T) {
	watchSyncs(t)
	for _, c := range []struct{ onSource, heldByTask bool }{{true, false}, {false, false}, {true, true}} {
		a, b := pair(t, Tree{Kind: Bind})
		dir := fill(t, a.dir, "log", "one")
		if !c.onSource {
			dir = b.dir
		}
		if c.heldByTask && os.Geteuid() != 0 {
			continue
		} else if c.heldByTask {
			pid, _ := linger(t, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}, "exec 3>>"+dir+"/log")
			a.task.Processes = func() ([]int, error) { return []int{pid}, nil }
		}
		m := begin(a, b)
		must(t, m.step(false))
		linger(t, nil, "exec 3>>"+dir+"/log")
		var symptom error
		if err := m.step(true); err == nil {
			symptom = errors.New("the move went on, though another has " + dir + "/log open for writing")
		} else {
			refused(t, err, "uses")
		}
		if m.abort(t); c.heldByTask {
			known.Fails(t, "move-misses-a-late-writer", symptom)
		} else {
			must(t, symptom)
		}
	}
}
