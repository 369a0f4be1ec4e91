// Package headroom measures the memory and disk that a machine can still give to tasks. It imports nothing of Perch.
package headroom

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// One part in spareShare of each limit, up to maxSpare, is left for what tasks gain while a move is under way.
const (
	spareShare = 32
	maxSpare   = 1 << 30
)

func spare(total uint64) uint64 { return min(total/spareShare, maxSpare) }

// A margin returns how much of what is free may be taken.
type margin func(free, total uint64) uint64

func lessSpare(free, total uint64) uint64 { return free - min(free, spare(total)) }

// Memory returns the bytes that this process's children may take before the machine, or any cgroup that holds them, has
// to kill or swap. It counts the cache of files as free.
func Memory() (uint64, error) {
	group, err := ownGroup()
	if err != nil {
		return 0, fmt.Errorf("find this process's memory cgroup: %w", err)
	}
	return memoryIn(procfs.DefaultMountPoint, group, lessSpare)
}

// MemoryIn is Memory for processes that are held by the given cgroups of version 2.
func MemoryIn(dirs ...string) (uint64, error) {
	return memoryIn(procfs.DefaultMountPoint, cgroup{dirs, version2}, lessSpare)
}

func noMargin(free, _ uint64) uint64 { return free }

// AllMemory is Memory with no spare.
func AllMemory() (uint64, error) {
	group, err := ownGroup()
	if err != nil {
		return 0, fmt.Errorf("find this process's memory cgroup: %w", err)
	}
	return memoryIn(procfs.DefaultMountPoint, group, noMargin)
}

// AllMemoryIn is MemoryIn with no spare.
func AllMemoryIn(dirs ...string) (uint64, error) {
	return memoryIn(procfs.DefaultMountPoint, cgroup{dirs, version2}, noMargin)
}

func memoryIn(proc string, group cgroup, less margin) (uint64, error) {
	machine, err := procfs.NewFS(proc)
	if err != nil {
		return 0, err
	}
	info, err := machine.Meminfo()
	if err != nil {
		return 0, err
	} else if info.MemAvailableBytes == nil || info.MemTotalBytes == nil {
		return 0, errors.New("/proc/meminfo lacks MemAvailable or MemTotal")
	}
	free := less(*info.MemAvailableBytes, *info.MemTotalBytes)
	for _, dir := range group.dirs {
		left, err := group.files.left(dir, less)
		if err != nil {
			return 0, err
		}
		free = min(free, left)
	}
	return free, nil
}

// Disk returns the bytes that may be written under a directory, which need not exist yet.
func Disk(dir string) (uint64, error) { return diskAt(dir, lessSpare) }

// A Demand is what a task's files would take of one file system.
type Demand struct{ Device, Need, Free uint64 }

// RoomDevice is the Device of the file system that has task-data-dir, which is the one that a host's room measures.
const RoomDevice = 0

// A Forecaster is a mover that can tell, from the needs in a source's report, which of this machine's file systems the task would fill.
type Forecaster interface {
	Demands(needs []byte) ([]Demand, error)
}

func diskAt(dir string, less margin) (uint64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	if parent := filepath.Dir(dir); errors.Is(err, unix.ENOENT) && parent != dir {
		return diskAt(parent, less)
	} else if err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	} else if disk.Blocks == 0 { // as of a tmpfs with no limit
		return unlimited, nil
	}
	return less(disk.Bavail*uint64(disk.Frsize), disk.Blocks*uint64(disk.Frsize)), nil
}

// A cgroup has its own directory and its ancestors', as far as they are mounted.
type cgroup struct {
	dirs  []string
	files layout
}

// A layout has the names of one version of cgroups. cache are the keys of memory.stat that can be reclaimed.
type layout struct {
	limit, usage string
	cache        []string
}

var (
	version1 = layout{"memory.limit_in_bytes", "memory.usage_in_bytes", []string{"total_inactive_file", "total_active_file"}}
	version2 = layout{"memory.max", "memory.current", []string{"inactive_file", "active_file", "slab_reclaimable"}}
)

var ownGroup = sync.OnceValues(func() (cgroup, error) { return groupOf(procfs.Self()) })

func groupOf(process procfs.Proc, err error) (cgroup, error) {
	return groupWith("memory", process, err)
}

// groupWith returns the process's cgroup that has a controller, if any has.
func groupWith(controller string, process procfs.Proc, err error) (cgroup, error) {
	if err != nil {
		return cgroup{}, err
	}
	groups, err := process.Cgroups()
	if errors.Is(err, fs.ErrNotExist) { // the kernel has none
		return cgroup{}, nil
	} else if err != nil {
		return cgroup{}, err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup", "cgroup2"))
	return findGroup(controller, groups, mounts), err
}

func findGroup(controller string, groups []procfs.Cgroup, mounts []*mountinfo.Info) cgroup {
	found, shows := cgroup{files: version1}, func(m *mountinfo.Info) bool {
		return m.FSType == "cgroup" && slices.Contains(strings.Split(m.VFSOptions, ","), controller)
	}
	i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, controller) })
	if i < 0 {
		i = slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
		found.files, shows = version2, func(m *mountinfo.Info) bool { return m.FSType == "cgroup2" }
	}
	for _, m := range mounts {
		if i < 0 || !shows(m) {
			continue
		}
		if below, err := filepath.Rel(m.Root, groups[i].Path); err == nil && filepath.IsLocal(below) {
			for ; below != "."; below = filepath.Dir(below) {
				found.dirs = append(found.dirs, filepath.Join(m.Mountpoint, below))
			}
			found.dirs = append(found.dirs, m.Mountpoint)
			break
		}
	}
	return found
}

const unlimited = 1 << 62

// left returns what one cgroup's own limit leaves.
func (l layout) left(dir string, less margin) (uint64, error) {
	limit, err := readBytes(filepath.Join(dir, l.limit))
	if errors.Is(err, fs.ErrNotExist) || limit >= unlimited { // the root has no such file, nor has a cgroup without the controller
		return unlimited, nil
	}
	used, usedErr := readBytes(filepath.Join(dir, l.usage))
	stat, statErr := os.ReadFile(filepath.Join(dir, "memory.stat"))
	if err := errors.Join(err, usedErr, statErr); err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(stat)) {
		if key, value, _ := strings.Cut(line, " "); slices.Contains(l.cache, key) {
			cached, err := parseBytes(value)
			if err != nil {
				return 0, err
			}
			used -= min(used, cached)
		}
	}
	return less(limit-min(limit, used), limit), nil
}

func readBytes(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return parseBytes(string(text))
}

func parseBytes(text string) (uint64, error) {
	if text = strings.TrimSpace(text); text == "max" {
		return unlimited, nil
	}
	return strconv.ParseUint(text, 10, 64)
}
