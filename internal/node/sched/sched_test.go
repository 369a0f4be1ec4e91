package sched

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPromptShortensEverySliceAndKeepsTheNiceValue(t *testing.T) {
	const nice = 19
	if attr, err := unix.SchedGetAttr(0, 0); err != nil || attr.Policy != unix.SCHED_NORMAL || attr.Runtime == 0 {
		t.Skipf("this kernel or policy has no slices to set: %+v, %v", attr, err)
	}
	each := func(f func(*unix.SchedAttr)) {
		t.Helper()
		if err := Change(os.Getpid(), f); err != nil {
			t.Fatal(err)
		}
	}
	each(func(a *unix.SchedAttr) { a.Nice = nice })
	if err := Prompt(); err != nil {
		t.Fatal(err)
	}
	threads := 0
	each(func(a *unix.SchedAttr) {
		if threads++; a.Runtime != uint64(slice) || a.Nice != nice {
			t.Errorf("a thread has %+v", a)
		}
	})
	if threads < 2 {
		t.Errorf("%d threads were seen", threads)
	}
}
