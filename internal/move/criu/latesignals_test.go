package criu

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAQuickLookAtManyProcessesMissesNoSignal(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	w := new(signalWatch)
	for range 6 {
		sleeper := exec.CommandContext(t.Context(), "sleep", "600")
		must(0, sleeper.Start())
		t.Cleanup(func() { _ = sleeper.Wait() }) // It has been killed.
		must(0, stopProcess(sleeper.Process.Pid))
		must(0, w.add(sleeper.Process.Pid, must(readStatus(sleeper.Process.Pid))))
	}
	w.findLeaders()
	if slices.ContainsFunc(w.processes, func(p *watchedProcess) bool { return !p.hasNone() }) {
		t.Error("a process without a signal takes the slow look")
	}
	must(0, unix.Kill(w.processes[5].pid, unix.SIGUSR1))
	if late := w.late(); len(late) != 1 {
		t.Error("it has found", late)
	}
}
