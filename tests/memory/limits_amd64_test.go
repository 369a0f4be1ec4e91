package memory

import (
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/rlimit"
	"perch.example/perch/mover"
)

func TestOnlyALimitThatFollowsMemoryIsLowered(t *testing.T) {
	if rlimit.MayRaise() {
		t.Skip("this mover may raise limits")
	}
	r := newKeeper(t, "few_processes")
	targetWith := func(resource int) *instance {
		target := r.newCopy()
		check(unix.Prlimit(target.supervisor.Process.Pid, resource, &unix.Rlimit{Cur: 900, Max: 1000}, nil))
		return target
	}
	_, err := pass(mover.WithRounds(r.Context(), new(move)), 0, r.PrepareCheckpoint, targetWith(unix.RLIMIT_MSGQUEUE).PrepareRestore)
	if err == nil || !strings.Contains(err.Error(), "hard limit") {
		t.Fatal("the copy ahead gave", err)
	}
	check(r.Resume(r.Context(), task))
	r.moveTo(targetWith(unix.RLIMIT_NPROC))
	if limits := r.read(r.processes()[0], "limits"); !regexp.MustCompile(`Max processes +800 +1000 `).MatchString(limits) {
		t.Error("it has", limits)
	}
	r.expectKept()
}
