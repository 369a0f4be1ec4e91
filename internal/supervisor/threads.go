package supervisor

import (
	"runtime"
	"runtime/debug"
	"sync"
)

// A supervisor has its task's limits, which the task may use up. The Go runtime dies if it cannot have another thread, and the
// kernel kills the task if the heap grows past its memory. So the supervisor takes what it will need before the task starts.

const (
	// runningThreads is how many goroutines run at once.
	runningThreads = 2
	// reservedThreads covers those, and all that wait in system calls or are locked: for signals, input, output, errors, three
	// watches on mounts, the program's parent, a cold restart's, and the recorder's search for mounts.
	reservedThreads = runningThreads + 10
	// gcPercent has garbage collected from a heap of 1 MiB, in the place of 4.
	gcPercent = 25
)

func reserveResources() {
	runtime.GOMAXPROCS(runningThreads)
	debug.SetGCPercent(gcPercent)
	// Goroutines that are locked at once each need a thread, and the runtime never ends one that has been unlocked.
	var locked, unlocked sync.WaitGroup
	locked.Add(reservedThreads)
	for range reservedThreads {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
}
