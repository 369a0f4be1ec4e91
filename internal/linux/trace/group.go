package trace

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A group is threads of running processes, which one thread traces.
type group []Thread

// seize adds a thread. The kernel keeps it waiting while that one's process is in an exec, and the exec waits until the threads
// that it has killed are collected. So another thread collects those of the group meanwhile.
func (g *group) seize(tid int, options uintptr) error {
	const every = time.Millisecond
	earlier, seized := slices.Clip(*g), make(chan struct{})
	collector := time.AfterFunc(every, func() {
		for {
			for _, t := range earlier {
				t.collect()
			}
			select {
			case <-seized:
				return
			case <-time.After(every):
			}
		}
	})
	t, err := seize(tid, options)
	if !collector.Stop() {
		seized <- struct{}{}
	}
	if t != 0 {
		*g = append(*g, t)
	}
	return err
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
