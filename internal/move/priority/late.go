package priority

import "time"

// lateStop is far longer than a task's threads take to stop if they get a core, and far shorter than a tracer waits for them.
const lateStop = 50 * time.Millisecond

// RaiseIfLate is for a stop of a process that is to run on. It is [Raise] for that process's cgroup, but only if lower has not been
// called within 50 ms. A running task could read its raised weight, so that is kept for one whose own weight, as that of a pod
// with no request, leaves its threads without a core to stop on.
func RaiseIfLate(pid int) (lower func()) {
	return beginAfter(lateStop, func() func() { return Raise([]string{CgroupOf(pid)}) })
}

// beginAfter calls begin after a delay, unless end comes first. Otherwise end undoes it before it returns.
func beginAfter(delay time.Duration, begin func() (undo func())) (end func()) {
	begun := make(chan func(), 1)
	timer := time.AfterFunc(delay, func() { begun <- begin() })
	return func() {
		if !timer.Stop() {
			undo := <-begun
			undo()
		}
	}
}
