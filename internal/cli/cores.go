package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// heedCoreLimit makes a hard limit of zero keep the node's keys out of cores. Linux ignores the limit when it pipes
// cores to a collector.
func heedCoreLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_CORE, &limit); err != nil || limit.Max != 0 {
		return os.NewSyscallError("getrlimit", err)
	}
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}
