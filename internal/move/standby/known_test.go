//go:build amd64

package standby

import (
	"errors"
	"os"
	"runtime"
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

// The kernel's iterator holds each file while a round reads it, so the last close may be the mover's.
func TestAPortIsFreeOnceItIsClosedDuringARound(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("needs the task to run beside the mover")
	}
	k := start(t, compile(t, "rebind"), "1")
	k.abort = true
	var symptom error
	for moves := 0; moves < 500 && symptom == nil; moves++ {
		_ = k.move() // A move that is refused has had its rounds too.
		if text := must(os.ReadFile(k.dir + "/log")); len(text) > 0 {
			symptom = errors.New(string(text))
		}
	}
	known.Fails(t, "round-delays-a-close", symptom)
}
