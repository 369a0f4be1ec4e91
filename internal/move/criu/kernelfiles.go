package criu

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// CRIU opens one of the kernel's own files again by its name. That loses whatever a write has left in the open file, such as a
// trigger for pressure. A standby refuses all that are open for writing, and this refuses those that keep what is written.

// checkKernelFile fails for a descriptor that may have such state.
func checkKernelFile(d descriptor) error {
	// The name spares most files a statfs, which could wait for a file server.
	mayBeKernels := strings.Contains(d.name, "/proc/") || strings.Contains(d.name, "/sys/") || strings.Contains(d.name, "pressure")
	if !mayBeKernels || d.access()&unix.S_IWUSR == 0 {
		return nil
	}
	var system unix.Statfs_t
	if err := unix.Statfs(d.link(), &system); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	if keepsWrites(system.Type, d.name) {
		return fmt.Errorf("%s is open for writing, and what that has set up in the kernel cannot be carried", d.name)
	}
	return nil
}

// keepsWrites reports whether an open file may remember what was written to it.
func keepsWrites(system int64, name string) bool {
	switch system {
	case unix.PROC_SUPER_MAGIC: // The settings of the machine and of a process are not the file's.
		return filepath.Base(filepath.Dir(name)) == "pressure" || strings.HasSuffix(name, "/mtrr")
	case unix.CGROUP_SUPER_MAGIC, unix.CGROUP2_SUPER_MAGIC: // A peak is reset for one open file.
		return strings.HasSuffix(name, ".pressure") || strings.HasSuffix(name, ".peak")
	case unix.SECURITYFS_MAGIC, unix.SELINUX_MAGIC, unix.DEBUGFS_MAGIC: // Many of their files answer a question that was written.
		return true
	}
	return false
}
