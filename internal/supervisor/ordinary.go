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
	taskCgroup = cgroupRoot + "/perch-tasks"
)

// startOrdinary starts a command without the agent's priority.
func startOrdinary(cmd *exec.Cmd) error {
	runtime.LockOSThread() // for good: the thread's priority changes, so it must end with its goroutine
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0); err != nil && !errors.Is(err, unix.EPERM) {
		return fmt.Errorf("take an ordinary priority: %w", err) // EPERM means that it is lower already
	}
	cgroup, err := outsideUnit()
	if err != nil {
		return fmt.Errorf("leave the agent's cgroup: %w", err)
	}
	if cgroup != nil {
		defer func() { _ = cgroup.Close() }()
		cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(cgroup.Fd())
	}
	return start(cmd)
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

// outsideUnit returns the cgroup for restored tasks, if they have one.
func outsideUnit() (*os.File, error) {
	if apart, err := hasTaskCgroup(); err != nil || !apart {
		return nil, err
	}
	if err := os.MkdirAll(taskCgroup, 0o755); err != nil {
		return nil, err
	}
	return os.Open(taskCgroup)
}
