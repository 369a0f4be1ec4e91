package memory

import (
	"errors"
	"syscall"
	"testing"

	"perch.example/perch/tests/known"
)

// moveReader moves a program that has read /proc/self/status up to the end of some text.
func moveReader(t *testing.T, taken string) *rig {
	r := startRig(t, "linereader", taken)
	r.awaitName("ready")
	if err := r.tryMove(new(move)); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAMoveTearsNoLineOfProc(t *testing.T) {
	for name, taken := range map[string]string{"at a line's start": "\nThreads:\t1\n", "within a line": "\nNoNew"} {
		t.Run(name, func(t *testing.T) { moveReader(t, taken).expectKept() })
	}
}

func TestAMoveTearsNoLineWithACounter(t *testing.T) {
	r := moveReader(t, "\nvoluntary_ctxt_switches:\t")
	r.signal(r.processes()[0], syscall.SIGUSR1)
	var symptom error
	if r.awaitName("kept", "lost") != "kept" {
		symptom = errors.New("the rest of the line is another text's")
	}
	known.Fails(t, "move-tears-a-line-of-a-proc-file", symptom)
}
