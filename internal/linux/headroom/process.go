package headroom

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/prometheus/procfs"
)

// Left is what a process may still take under its own limits.
type Left struct {
	// Memory is in bytes, and counts the cache of files as free. It is no more than the machine has.
	Memory uint64
	// Tasks counts processes and threads.
	Tasks uint64
	// AddressSpace is in bytes.
	AddressSpace uint64
}

// LeftTo measures that for a process.
func LeftTo(pid int) (left Left, err error) {
	process, err := procfs.NewProc(pid)
	group, err := groupOf(process, err)
	if err != nil {
		return left, err
	}
	if left.Memory, err = memoryIn(procfs.DefaultMountPoint, group, func(free, _ uint64) uint64 { return free }); err != nil {
		return left, err
	}
	if left.Tasks, err = tasksLeft(process); err != nil {
		return left, err
	}
	limits, err := process.Limits()
	if err != nil {
		return left, err
	}
	stat, err := process.Stat()
	left.AddressSpace = limits.AddressSpace - min(limits.AddressSpace, uint64(stat.VSize))
	return left, err
}

func tasksLeft(process procfs.Proc) (uint64, error) {
	group, err := groupWith("pids", process, nil)
	if err != nil {
		return 0, err
	}
	left := uint64(unlimited)
	for _, dir := range group.dirs {
		limit, err := readBytes(filepath.Join(dir, "pids.max"))
		if errors.Is(err, fs.ErrNotExist) { // the root has no such file, nor has a cgroup without the controller
			continue
		}
		used, unread := readBytes(filepath.Join(dir, "pids.current"))
		if err := errors.Join(err, unread); err != nil {
			return 0, err
		}
		left = min(left, limit-min(limit, used))
	}
	return left, nil
}
