package runc

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// This file does two things as runc would, without its start-up or its sleeps. Each is the same from runc 1.1 to 1.4.

// execPipeName is that of a named pipe in a container's state, which exists from its creation until its start. The first
// process waits to open it, writes a byte, and then runs its program.
const execPipeName = "exec.fifo"

// doomTimeout is how long Doom waits for a container to end. The Delete that follows waits for longer, and reports a failure.
const doomTimeout = time.Second

// ErrNoShortcut says that nothing has been done, and that runc must be called.
var ErrNoShortcut = errors.New("runc keeps this container's state in another form")

// Release does what `runc start` does for a created container that has no hooks, without waiting for it. The caller calls
// finish once the first process has begun its program, or has ended.
func (s *State) Release() (finish func() error, _ error) {
	path := filepath.Join(s.runtime.StateDir(s.id), execPipeName)
	pipe, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNoShortcut
	}
	if err != nil {
		return nil, err
	}
	return func() error { return errors.Join(pipe.Close(), os.Remove(path)) }, nil
}

// thawDoomed lets the processes of a paused container die, which have all been sent SIGKILL, and waits for the first.
// `runc delete --force` would thaw them too, but then sleeps for 100 ms before it looks. It deals with any failure here.
func (s savedState) thawDoomed() {
	first, err := unix.PidfdOpen(s.Pid, 0)
	if err != nil {
		return
	}
	defer func() { _ = unix.Close(first) }()
	control, thawed := s.freezerControl()
	if os.WriteFile(control, []byte(thawed), 0) == nil {
		awaitEnd(first, doomTimeout)
	}
}

// awaitEnd takes a process's descriptor.
func awaitEnd(process int, timeout time.Duration) {
	for deadline, err := time.Now().Add(timeout), error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, max(0, int(time.Until(deadline).Milliseconds())))
	}
}
