package wrapper

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"perch.example/perch/internal/runtime/runc"
)

// scratchRecord has a directory without a record's file, so that nothing else on the machine takes it for a container's.
func scratchRecord(t *testing.T) *Record {
	t.Helper()
	r := &Record{Runtime: runc.Runtime{Root: t.TempDir()}}
	if err := os.MkdirAll(r.Dir(), 0o700); err != nil {
		t.Skip("needs root:", err)
	}
	t.Cleanup(func() { _ = r.remove() })
	return r
}

func TestAGateLapsesUnlessItIsMadeFirm(t *testing.T) {
	r := scratchRecord(t)
	if err := r.CloseGateFor(t.Context(), time.Hour); err != nil || !r.isGateClosed() {
		t.Error("the gate is open before its time:", err)
	}
	if err := r.CloseGateFor(t.Context(), 0); err != nil || r.isGateClosed() {
		t.Error("the gate is closed after its time:", err)
	}
	if err := r.CloseGate(t.Context()); err != nil || !r.isGateClosed() {
		t.Error("the firm gate is open:", err)
	}
}

func TestADeadHoldersGateStaysClosedUnlessTheContainerRuns(t *testing.T) {
	r := scratchRecord(t)
	if err := r.CloseGateWhileAlive(t.Context()); err != nil || !r.isGateClosed() {
		t.Error("the gate is open while its holder lives:", err)
	}
	started, err := ownStartTime()
	if err != nil || hasDied(os.Getpid(), started) || !hasDied(os.Getpid(), started-1) {
		t.Fatal("a holder is not told from an earlier process with its id:", err)
	}
	if err := r.closeGate(t.Context(), fmt.Appendf(nil, gateHolderFormat, os.Getpid(), started-1)); err != nil || !r.isGateClosed() {
		t.Error("the gate is open, though nothing shows that the container runs:", err)
	}
}

func TestAStopEndsWithTheProcessThatBeganIt(t *testing.T) {
	r := scratchRecord(t)
	stopper := exec.CommandContext(t.Context(), "sleep", "1000")
	if err := stopper.Start(); err != nil {
		t.Fatal(err)
	}
	r.noteStopper(stopper.Process.Pid)
	if err := r.ResetGate(); err != nil || !r.HasStopper() {
		t.Error("a move that begins forgets the stop:", err)
	}
	_ = stopper.Process.Kill()
	_ = stopper.Wait() // It reports the signal.
	if r.HasStopper() {
		t.Error("the stop outlasts its process")
	}
}

func TestAHealthCheckIsToldFromAnOwnersCommand(t *testing.T) {
	for command, want := range map[string]bool{
		"/usr/bin/podman healthcheck run web":          true,
		"podman --log-level=debug healthcheck run web": true,
		"podman healthcheck run kill":                  true,
		"podman kill web":                              false,
		"podman kill healthcheck run":                  false,
		"podman system service":                        false,
	} {
		if got := namesCommand(strings.Fields(command), "healthcheck", "run"); got != want {
			t.Errorf("%q is a health check: %v", command, got)
		}
	}
}
