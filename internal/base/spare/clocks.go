package spare

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// UnshareClocks gives the calling thread's next children a time namespace, with offsets as the file timens_offsets takes them.
func UnshareClocks(offsets string) error {
	if err := unix.Unshare(unix.CLONE_NEWTIME); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	// A thread's own directory lacks the file, but /proc also takes a thread's id for a process's.
	return os.WriteFile(fmt.Sprintf("/proc/%d/timens_offsets", unix.Gettid()), []byte(offsets), 0)
}
