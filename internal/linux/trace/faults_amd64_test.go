package trace

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

func TestAStopLeavesNoFaultWaiting(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("tracing needs root")
	}
	program := filepath.Join(t.TempDir(), "faults")
	if out, err := exec.Command("gcc", "-o", program, "testdata/faults.c").CombinedOutput(); err != nil {
		t.Fatalf("gcc: %v\n%s", err, out)
	}
	cmd := exec.Command(program)
	out := bufio.NewReader(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	must(out.ReadString('\n'))
	pid := cmd.Process.Pid
	has := func(line string) bool {
		return strings.Contains(string(must(os.ReadFile(procPath(pid, "status")))), line)
	}
	check := func(stop string) {
		if !has("SigPnd:\t0000000000000000") {
			t.Errorf("a fault waits after %s", stop)
		}
	}
	for i := 0; i < 100 && !t.Failed(); i++ {
		time.Sleep(100 * time.Microsecond) // It runs meanwhile.
		must(0, spare.Thread(func() error {
			frozen, err := Freeze(pid, nil, Code{})
			if err == nil {
				check("a tracer's stop")
				frozen.Thaw()
			}
			return err
		}))
		time.Sleep(100 * time.Microsecond)
		for must(0, unix.Kill(pid, unix.SIGSTOP)); !has("State:\tT"); {
			time.Sleep(100 * time.Microsecond)
		}
		_, err := SaveThreads([]int{pid})
		check("SIGSTOP")
		must(0, errors.Join(err, unix.Kill(pid, unix.SIGCONT)))
	}
}
