package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// Under systemd, restored tasks run in taskCgroup. Movers have another, so that no limit on those tasks binds a move.
	taskCgroup  = cgroupRoot + "/perch-tasks"
	moverCgroup = cgroupRoot + "/perch-movers"
)

// startOrdinary starts a command without the agent's priority.
func startOrdinary(cmd *exec.Cmd) error {
	done, err := makeOrdinary(cmd, taskCgroup)
	if err != nil {
		return err
	}
	defer done()
	return start(cmd)
}

// makeOrdinary has a command that the calling thread starts begin without the agent's priority, and outside its unit. The
// caller calls done once the command has started.
func makeOrdinary(cmd *exec.Cmd, cgroup string) (done func(), err error) {
	runtime.LockOSThread() // for good: the thread's priority changes, so it must end with its goroutine
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0); err != nil && !errors.Is(err, unix.EPERM) {
		return nil, fmt.Errorf("take an ordinary priority: %w", err) // EPERM means that it is lower already
	}
	dir, err := outsideUnit(cgroup)
	if err != nil {
		return nil, fmt.Errorf("leave the agent's cgroup: %w", err)
	}
	if dir != nil {
		cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(dir.Fd())
	}
	return func() { _ = dir.Close() }, nil
}

// hasTaskCgroup reports whether the agent is a unit of systemd, whose weight restored tasks should not share.
func hasTaskCgroup() (bool, error) {
	if os.Getenv("INVOCATION_ID") == "" {
		return false, nil
	}
	var fs unix.Statfs_t
	err := unix.Statfs(cgroupRoot, &fs)
	return fs.Type == unix.CGROUP2_SUPER_MAGIC, err
}

// outsideUnit opens a cgroup if the agent is such a unit, and otherwise returns nil.
func outsideUnit(cgroup string) (*os.File, error) {
	if apart, err := hasTaskCgroup(); err != nil || !apart {
		return nil, err
	}
	if err := os.MkdirAll(cgroup, 0o755); err != nil {
		return nil, err
	}
	return os.Open(cgroup)
}
