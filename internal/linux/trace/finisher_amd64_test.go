package trace

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/tests/known"
)

func threadsOf(pid int) []int {
	return must(unseenThreads(pid, map[int]bool{}, nil))
}

// stops are the ways in which a move stops a process, and lets it go on.
var stops = map[string]func(pid int) error{
	"freeze": func(pid int) error {
		return spare.Thread(func() error {
			frozen, err := Freeze(pid, nil, must(findVDSO(pid)))
			if err == nil {
				frozen.Thaw()
			}
			return err
		})
	},
	"throttle": func(pid int) error {
		err := spare.Thread(func() error { return Hold(threadsOf(pid), time.Now()) }) // Most threads are slower to stop.
		if errors.Is(err, ErrSlow) {
			return nil // One sleeps outside any transfer, as in a page fault. The throttle too then ends its thread, and goes on.
		}
		return err
	},
	"job control": func(pid int) error {
		must(0, unix.Kill(pid, unix.SIGSTOP))
		for errors.Is(unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED, nil), unix.EINTR) {
		}
		return errors.Join(LeaveVDSO(threadsOf(pid), time.Time{}), unix.Kill(pid, unix.SIGCONT))
	},
}

func compileTransfers(t *testing.T) string { return compileCases(t, "transfers") }

func compileCases(t *testing.T, name string) string {
	if os.Geteuid() != 0 {
		t.Skip("tracing needs root")
	}
	program := filepath.Join(t.TempDir(), name)
	if out, err := exec.Command("gcc", "-O1", "-w", "-fexceptions", "-pthread", "-o", program, "testdata/"+name+".c").CombinedOutput(); err != nil {
		t.Fatalf("gcc: %v\n%s", err, out)
	}
	return program
}

// playStops stops one of the program's cases some times, and returns what that says has gone wrong.
func playStops(t *testing.T, program, name string, times int, stop func(pid int) error) error {
	cmd := exec.Command(program, name)
	in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }() // Its line is the verdict.
	must(out.ReadString('\n'))
	for range times {
		if err := stop(cmd.Process.Pid); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
	must(in.Write([]byte{0}))
	verdict, err := out.ReadString('\n')
	if err != nil {
		t.Fatal("it gave no verdict:", err)
	}
	if verdict != "kept\n" {
		return fmt.Errorf("it says %q", verdict)
	}
	return nil
}

func TestAStopCutsNoTransferShort(t *testing.T) {
	program := compileTransfers(t)
	for name, times := range map[string]int{"blocked": 3, "busy": 100, "handled": 2, "cancelled": 2, "reset": 2, "peeking": 2, "peeking_by_offset": 2, "urgent": 2} {
		for how, stop := range stops {
			t.Run(name+"/"+how, func(t *testing.T) {
				if err := playStops(t, program, name, times, stop); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestTheRestOfASendGoesToItsOwnConnection(t *testing.T) {
	program := compileTransfers(t)
	for _, name := range []string{"replaced_send", "replaced_write"} {
		for how, stop := range stops {
			t.Run(name+"/"+how, func(t *testing.T) {
				if err := playStops(t, program, name, 2, stop); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestAFinishedTransferEndsAsItsCallWould(t *testing.T) {
	program := compileTransfers(t)
	for _, name := range []string{"replaced_recv", "replaced_tcp_send", "half_shut", "handled_send"} {
		t.Run(name, func(t *testing.T) {
			known.Fails(t, "finisher-changes-a-call", playStops(t, program, name, 1, stops["freeze"]))
		})
	}
}

func TestAStopThatGivesUpCutsNoTransferShort(t *testing.T) {
	program := compileTransfers(t)
	defer func(patience, grace time.Duration) { stopPatience, runnableGrace = patience, grace }(stopPatience, runnableGrace)
	stopPatience, runnableGrace = 0, 0
	err := playStops(t, program, "busy", 300, func(pid int) error {
		stopPatience += time.Microsecond // So it gives up at one thread or another.
		_ = stops["freeze"](pid)
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAStopCutsNoRareTransferShort(t *testing.T) {
	known.Fails(t, "move-can-still-cut-a-transfer-short", playStops(t, compileTransfers(t), "rare", 1, stops["freeze"]))
}

func TestATransferSurvivesATracerThatEndsAtOnce(t *testing.T) {
	symptom := playStops(t, compileTransfers(t), "blocked", 1, func(pid int) error {
		return spare.Thread(func() error {
			for _, tid := range threadsOf(pid) {
				must(must(Seize(tid)).Wait())
			}
			return nil
		})
	})
	known.Fails(t, "move-can-still-cut-a-transfer-short", symptom)
}
