//go:build amd64

package standby

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/known"
)

// Package criu aborts a move for such a signal, unless the source has released the task. The engine alone shows that case.
func TestASignalAfterTheLastRoundIsCarried(t *testing.T) {
	k, _ := startContainer(t, 0, compile(t, "contained"), "blocked-signals")
	k.expectKept()
	k.whileStopped = func() { check(unix.Kill(k.pid, unix.SIGUSR1)) }
	k.beforeRelease = func(int) { check(unix.Kill(k.pid, unix.SIGUSR2)) }
	k.mustMove()
	k.expectKept()
	pending := must(readOne[processRecord](k.engine.process, k.pid)).Pending
	if pending&(1<<(unix.SIGUSR1-1)) == 0 {
		t.Fatal("even the signal from before the last round is lost")
	}
	var symptom error
	if pending&(1<<(unix.SIGUSR2-1)) == 0 {
		symptom = errors.New("the signal is lost")
	}
	known.Fails(t, "move-loses-a-late-signal", symptom)
}
