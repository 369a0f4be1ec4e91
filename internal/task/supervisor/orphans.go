package supervisor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// StopGrace is how long a process has between SIGTERM and SIGKILL.
const StopGrace = 10 * time.Second

// orphans are what a program leaves running, such as the server behind a wrapper script, or a daemon. The
// supervisor adopts each when its parent ends, so ending its own children again and again ends them all.
type orphans struct {
	told map[int]bool // of SIGTERM
	// Until one of these is set they may finish their work, as the end of a pipeline must.
	stop, kill bool
}

// end gives each of this process's children the signal that is due, and reports whether it has any. It must be called by the goroutine
// that collects them, so that no id is another process's yet.
func (o *orphans) end() (left bool, err error) {
	lists, err := filepath.Glob("/proc/self/task/*/children")
	if err != nil {
		return false, err
	} else if len(lists) == 0 {
		return false, errors.New("cannot list the task's processes: the kernel lacks CONFIG_PROC_CHILDREN")
	}
	told := make(map[int]bool)
	for _, list := range lists {
		children, err := os.ReadFile(list)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) { // a thread that ends hands its children on
			return false, err
		}
		for child := range strings.FieldsSeq(string(children)) {
			pid, err := strconv.Atoi(child)
			if err != nil {
				return false, err
			}
			if told[pid] = true; o.kill {
				_ = unix.Kill(pid, syscall.SIGKILL)
			} else if o.stop && !o.told[pid] {
				_ = unix.Kill(pid, syscall.SIGTERM)
			}
		}
	}
	if o.stop {
		o.told = told
	}
	return len(told) > 0, nil
}
