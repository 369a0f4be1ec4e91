package wrapper

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// conmon counts a container's --timeout from its own start, so the target's would give a moved container the whole time again.
// The record must keep that setting for later starts. So the stand-in kills the container when its time is up.

// deadlineName is a file with that moment, by the machine's monotonic clock.
const deadlineName = "deadline"

// TimeLeft returns how much is left of a container's timeout.
func (r *Record) TimeLeft(timeout time.Duration) (time.Duration, error) {
	deadline, err := r.deadline()
	if errors.Is(err, fs.ErrNotExist) { // It started here.
		return time.Duration(r.Began) + timeout - monotonic(), nil
	}
	return deadline - monotonic(), err
}

// SetTimeLeft must come before the container arrives.
func (r *Record) SetTimeLeft(left time.Duration) error {
	return r.replace(deadlineName, strconv.AppendInt(nil, int64(monotonic()+left), 10))
}

func (r *Record) deadline() (time.Duration, error) {
	text, err := os.ReadFile(r.path(deadlineName))
	if err != nil {
		return 0, err
	}
	deadline, err := strconv.ParseInt(string(text), 10, 64)
	return time.Duration(deadline), err
}

// killAtDeadline is for the stand-in, which exits as soon as it has collected the container's first process.
func (r *Record) killAtDeadline(root int) {
	deadline, err := r.deadline()
	if err != nil { // Most containers have none.
		return
	}
	time.Sleep(deadline - monotonic())
	_ = unix.Kill(root, unix.SIGKILL) // It may have just ended.
}
