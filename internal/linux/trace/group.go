package trace

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A group is threads of running processes, which one thread traces.
type group []Thread

// seize adds threads, and returns the failure for each that it could not. The kernel keeps it waiting while a thread's
// process is in an exec, and the exec waits until the threads that it has killed are collected. So another thread collects
// those of the group meanwhile.
func (g *group) seize(tids []int, options uintptr) (failures map[int]error) {
	const every = time.Millisecond
	*g = slices.Grow(*g, len(tids))
	room, seized := (*g)[:cap(*g)], make(chan struct{})
	var count, last atomic.Int64
	count.Store(int64(len(*g)))
	last.Store(-1)
	collector := time.AfterFunc(every, func() {
		for {
			if now := count.Load(); last.Swap(now) == now { // It has made no progress.
				for _, t := range room[:now] {
					t.collect()
				}
			}
			select {
			case <-seized:
				return
			case <-time.After(every):
			}
		}
	})
	failures = map[int]error{}
	for _, tid := range tids {
		t, err := seize(tid, options)
		if t != 0 {
			*g = append(*g, t)
			count.Add(1)
		}
		if err != nil {
			failures[tid] = err
		}
	}
	if !collector.Stop() {
		seized <- struct{}{}
	}
	return failures
}

// collect takes the end of a thread that has ended. That of a process's first is left for its parent, and holds up no exec.
func (t Thread) collect() {
	const exited, dumped = 1, 3 // the first and last of the CLD_ codes for an end
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, int(t), &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) // which shows a tracer stops too
	if err == nil && info.Code >= exited && info.Code <= dumped && unix.Tgkill(int(t), int(t), 0) != nil {
		_, _ = unix.Wait4(int(t), nil, unix.WNOHANG|unix.WALL, nil)
	}
}
