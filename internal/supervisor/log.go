package supervisor

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// rotationTime is how long a rotator gets to make the new log itself, with the owner and mode that it wants.
const rotationTime = time.Second

// A taskLog is the file that a restored task's supervisor has as its output and errors. It keeps to the log's path, so
// any rotation works, with no signal.
type taskLog struct {
	path string // or nothing, if the output is somebody else's choice

	mu     sync.Mutex
	missed time.Time // when the path was first found empty
}

// follow is for before each write. If it fails, the old file gets that write.
func (l *taskLog) follow(now time.Time, fds ...int) {
	if l.path == "" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var open, named unix.Stat_t
	missing := errors.Is(unix.Stat(l.path, &named), unix.ENOENT)
	if !missing {
		l.missed = time.Time{}
	} else if l.missed.IsZero() {
		l.missed = now
	}
	if unix.Fstat(fds[0], &open) != nil || open.Dev == named.Dev && open.Ino == named.Ino {
		return
	} else if missing && open.Nlink > 0 && now.Sub(l.missed) < rotationTime {
		return
	}
	fresh, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|unix.O_NOFOLLOW, 0o640)
	if err != nil {
		return
	}
	for _, fd := range fds {
		_ = unix.Dup3(int(fresh.Fd()), fd, 0)
	}
	_ = fresh.Close()
}
