// Package sched tells the kernel's scheduler how to treat a process.
package sched

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// slice is a few times what a host needs when a packet wakes it.
const slice = 200 * time.Microsecond

// Prompt asks for short time slices, for this process and what it starts. It then gets a busy core sooner, and no
// larger a share of it. That needs no privilege. Linux before 6.12 ignores it.
func Prompt() error {
	return Change(os.Getpid(), prompt)
}

// PromptThread is Prompt for the calling thread alone.
func PromptThread() error {
	const caller = "0"
	return changeThread(caller, prompt)
}

func prompt(a *unix.SchedAttr) {
	if a.Policy == unix.SCHED_NORMAL {
		a.Runtime = uint64(slice)
	}
}

// Change edits the attributes of each thread of a process. Threads that start later inherit them. One that starts
// meanwhile may inherit the old ones, so Change looks again until it finds none that is new. In another process it
// can still miss one that is half created.
func Change(pid int, edit func(*unix.SchedAttr)) error {
	for done, before := map[string]bool{}, -1; len(done) > before; {
		before = len(done)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if name := thread.Name(); !done[name] {
				done[name] = true
				if err := changeThread(name, edit); err != nil && !errors.Is(err, unix.ESRCH) {
					return fmt.Errorf("schedule thread %s: %w", name, err)
				}
			}
		}
		if pid == os.Getpid() {
			awaitNewThreads()
		}
	}
	return nil
}

// awaitNewThreads returns once the threads that were being created can be listed. Go creates a thread to run a processor,
// and reading these figures waits for every processor to stop.
func awaitNewThreads() { runtime.ReadMemStats(new(runtime.MemStats)) }

func changeThread(name string, edit func(*unix.SchedAttr)) error {
	id, err := strconv.Atoi(name)
	if err != nil {
		return err
	}
	attr, err := unix.SchedGetAttr(id, 0)
	if err != nil {
		return err
	}
	edit(attr)
	return unix.SchedSetAttr(id, attr, 0)
}
