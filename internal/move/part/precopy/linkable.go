package precopy

import (
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// MayHaveLinkable reports false if a process certainly has no open file that was made without a name and can be given one.
// Only the file's inode says whether O_EXCL has forbidden that.
func MayHaveLinkable(pid int) bool {
	k, err := loadKernel()
	if err != nil || linkableState() == 0 {
		return true
	}
	files, err := k.files.of(pid)
	return err != nil || slices.ContainsFunc(files, func(f file) bool { return f.state&linkableState() != 0 })
}

// linkableState finds I_LINKABLE, whose value has changed, by making a file with it and one without. It returns zero if that fails.
var linkableState = sync.OnceValue(func() (differing uint64) {
	const ours = unix.O_TMPFILE | unix.O_WRONLY | unix.O_APPEND | unix.O_NONBLOCK | unix.O_NOATIME // unlike any that is borrowed from the task
	for _, how := range []int{0, unix.O_EXCL} {
		fd, err := unix.Open("/dev/shm", ours|unix.O_CLOEXEC|how, 0o600)
		if err != nil {
			return 0
		}
		defer func() { _ = unix.Close(fd) }()
	}
	k, _ := loadKernel()
	files, _ := k.files.of(os.Getpid())
	if files = slices.DeleteFunc(files, func(f file) bool { return f.flags&ours != ours }); len(files) != 2 {
		return 0
	}
	return files[0].state ^ files[1].state
})
