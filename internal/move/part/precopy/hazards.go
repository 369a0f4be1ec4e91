package precopy

import (
	"errors"

	"golang.org/x/sys/unix"
)

// The kernel notes a write to a pinned page when it pins it, and not when the data comes. So a page that was pinned before
// a scan may change unseen after it has been sent. Such a pin lasts from the scan to the sending, and checkNoPins runs in between.

// checkNoPins fails if a process may have pinned pages, its own or another's, or may be clearing the marks of its writes.
func (k *kernel) checkNoPins(pid int) error {
	threads, err := k.threads.of(pid)
	files, filesErr := k.files.of(pid)
	for _, t := range threads {
		switch {
		case t.ring != 0:
			return errors.New("uses io_uring")
		case t.aio != 0:
			return errors.New("uses the kernel's asynchronous I/O")
		case t.pinned != 0:
			return errors.New("has pinned memory")
		case t.call == unix.SYS_PROCESS_VM_WRITEV:
			return errors.New("writes to another's memory")
		}
	}
	for _, f := range files {
		stored := f.mode&unix.S_IFMT == unix.S_IFREG || f.mode&unix.S_IFMT == unix.S_IFBLK
		switch {
		case stored && f.flags&unix.O_DIRECT != 0:
			return errors.New("has a file open with O_DIRECT")
		case stored && (f.system == unix.FUSE_SUPER_MAGIC || f.system == unix.V9FS_MAGIC) && f.flags&unix.O_ACCMODE != unix.O_WRONLY:
			return errors.New("reads a file through FUSE or 9P")
		case f.system == unix.PROC_SUPER_MAGIC && string(f.name[:4]) == "mem\x00" && f.flags&unix.O_ACCMODE != unix.O_RDONLY:
			return errors.New("writes to memory through /proc")
		case f.system == unix.ANON_INODE_FS_MAGIC && string(f.name[:]) == "[userfau":
			return errors.New("has a userfaultfd")
		}
	}
	return errors.Join(err, filesErr)
}
