package sched

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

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

// A thread has its attributes from the start of its creation, and is listed only at the end.
func TestChangeReachesThreadsThatAreBeingCreated(t *testing.T) {
	if attr, err := unix.SchedGetAttr(0, 0); err != nil || attr.Policy != unix.SCHED_NORMAL || attr.Runtime == 0 {
		t.Skipf("this kernel or policy has no slices to set: %+v, %v", attr, err)
	}
	for round := range uint64(300) {
		var started, ended sync.WaitGroup
		end, want := make(chan struct{}), uint64(slice)+round
		threads := make([]int, 20)
		for i := range threads {
			started.Add(1)
			ended.Go(func() {
				runtime.LockOSThread() // so each needs a new thread, which ends with it
				threads[i] = unix.Gettid()
				started.Done()
				<-end
			})
		}
		err := Change(os.Getpid(), func(a *unix.SchedAttr) { a.Runtime = want })
		if started.Wait(); err == nil {
			err = Change(os.Getpid(), func(a *unix.SchedAttr) {
				if a.Runtime != want {
					t.Errorf("in round %d a thread has %+v", round, a)
				}
			})
		}
		close(end)
		if ended.Wait(); err != nil {
			t.Fatal(err)
		}
		for _, id := range threads { // a listing may skip threads while others end
			for id != os.Getpid() && unix.Tgkill(os.Getpid(), id, 0) == nil {
				time.Sleep(100 * time.Microsecond)
			}
		}
	}
}
