//go:build amd64

package standby

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/known"
)

// The kill stands for the kernel's when the mover dies, and for the runtime's when a move aborts after the release.
func TestAStandbyThatIsKilledLeavesASharedFileAsItWas(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "contained"), "robust-mutex")
	k.expectKept()
	k.abort = true
	k.beforeRelease = func(standby int) {
		check(unix.Kill(standby, unix.SIGKILL))
		eventually(t, "the standby has ended", func() bool { return bytes.Contains(must(os.ReadFile(procPath(standby, "stat"))), []byte(") Z ")) })
	}
	k.mustMove()
	k.expectKept()
	var symptom error
	if !bytes.Equal(must(os.ReadFile(c.volume+"/mutex")), must(os.ReadFile(c.oldVolume+"/mutex"))) {
		symptom = errors.New("its mutex has been marked as abandoned")
	}
	known.Fails(t, "move-abandons-a-robust-mutex", symptom)
}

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
