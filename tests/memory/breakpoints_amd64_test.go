package memory

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// Linux keeps a thread's hardware breakpoint until its exec, even once that is switched off, and no standby can have one.
func TestAMoveLeavesNoBreakpoint(t *testing.T) {
	r := newKeeper(t, "counters")
	for _, aborts := range []bool{true, false} {
		if err := r.tryMove(&move{aborts: aborts}); err != nil {
			t.Fatal(err)
		}
		if address := breakpointOf(r.machinesPID()); address != [8]byte{} {
			t.Errorf("after a move (aborted: %v) the program has a breakpoint at %x", aborts, address)
		}
	}
	r.expectKept()
}

// machinesPID returns the test's own id for the program's first process.
func (c *instance) machinesPID() int {
	for _, list := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", c.supervisor.Process.Pid))) {
		children, _ := os.ReadFile(list) // Its thread may have ended.
		for child := range strings.FieldsSeq(string(children)) {
			if program, _ := os.Readlink("/proc/" + child + "/exe"); filepath.Base(program) == "program" {
				return must(strconv.Atoi(child))
			}
		}
	}
	panic("the program has ended")
}

// breakpointOf returns a thread's first debug register.
func breakpointOf(tid int) (address [8]byte) {
	const firstDebugRegister = 848 // in struct user
	check(spare.Thread(func() error {
		check(unix.PtraceSeize(tid), unix.PtraceInterrupt(tid))
		for err := error(unix.EINTR); err == unix.EINTR; { //nolint:errorlint // It is not wrapped.
			_, err = unix.Wait4(tid, nil, unix.WALL, nil)
		}
		must(unix.PtracePeekUser(tid, firstDebugRegister, address[:]))
		return unix.PtraceDetach(tid)
	}))
	return address
}
