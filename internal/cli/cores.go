package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// heedCoreLimit makes a limit of zero keep the node's keys out of cores. Linux ignores the limit when it pipes cores to a
// collector. Most shells have a soft limit of zero, so that counts only for a node that is set to abort, as the units are.
func heedCoreLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_CORE, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	aborts := os.Getenv("GOTRACEBACK") == "crash"
	if limit.Max != 0 && (limit.Cur != 0 || !aborts) {
		return nil
	}
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}
