package criu

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	watchEvery = 50 * time.Millisecond
	// lockPatience leaves a file server time to grant a lock that is free.
	lockPatience = 250 * time.Millisecond
)

// watchRestore runs a call that has CRIU restore images, below the process parent. If the step is cancelled or the
// restore waits for a lock, it ends all below parent but the process that spare names.
func watchRestore(ctx context.Context, parent int, spare func() int, call func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- call() }()
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var failure error
	for waits := (lockWaits{}); ; {
		select {
		case err := <-ended:
			return cmp.Or(failure, err)
		case now := <-ticker.C:
			all, err := tree(parent)
			failure = cmp.Or(failure, context.Cause(ctx), err, waits.check(all, now))
			for _, pid := range all {
				if failure != nil && pid != parent && pid != spare() {
					_ = unix.Kill(pid, unix.SIGKILL) // fails if it has just ended
				}
			}
		}
	}
}

// lockWaits has the time since which each process has been in one call that takes a lock on a file.
type lockWaits map[string]time.Time

// check fails if one has waited too long. CRIU would wait for ever for a lock that the source's copy still holds, and
// the source cannot let go of it without letting others in.
func (w lockWaits) check(pids []int, now time.Time) error {
	for _, pid := range pids {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid)) // it may have ended
		var number, fd, command int
		if _, err := fmt.Sscanf(string(call), "%d %v %v", &number, &fd, &command); err != nil ||
			number != unix.SYS_FLOCK && (number != unix.SYS_FCNTL || command != unix.F_SETLKW) {
			continue
		}
		key := strconv.Itoa(pid) + " " + strings.TrimSpace(string(call))
		if w[key] = cmp.Or(w[key], now); now.Sub(w[key]) >= lockPatience {
			file, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, fd))
			return lockRefused(file)
		}
	}
	return nil
}
