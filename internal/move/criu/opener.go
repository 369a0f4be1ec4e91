package criu

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CRIU opens every file with its own capabilities. Linux nearly always asks for the caller's, but these few of its own
// files show or allow what their opener may have, such as the kernel's addresses.
var askTheOpener = []string{
	"pagemap", "stack", "seccomp_cache", "uid_map", "gid_map", "projid_map", "setgroups", "timens_offsets",
	"kallsyms", "modules", "iomem", "ioports", "keys",
	"cgroup.procs", "cgroup.threads", "tasks", "release_agent", "config",
}

// checkGainsNoRights fails if a process that is no administrator has such a file open.
func checkGainsNoRights(tree Tree) error {
	return eachDescriptor(tree, func(d descriptor) error {
		isSection := filepath.Base(filepath.Dir(d.name)) == "sections" // of a module
		if !strings.HasPrefix(d.name, "/") || !isSection && !slices.Contains(askTheOpener, filepath.Base(d.name)) {
			return nil
		}
		var system unix.Statfs_t
		if err := unix.Statfs(d.link(), &system); err != nil {
			return err
		}
		kernels := []int64{unix.PROC_SUPER_MAGIC, unix.SYSFS_MAGIC, unix.CGROUP_SUPER_MAGIC, unix.CGROUP2_SUPER_MAGIC}
		if !slices.Contains(kernels, system.Type) {
			return nil
		}
		process, err := procfs.NewProc(d.pid)
		if err != nil {
			return err
		}
		const administers = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_SYSLOG
		s, err := process.NewStatus()
		if err != nil || s.CapPrm&administers == administers {
			return err
		}
		return fmt.Errorf("%s would have an administrator's rights after a move", d.name)
	})
}
