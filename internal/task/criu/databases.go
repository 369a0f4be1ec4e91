package criu

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// SQLite knows a process's open databases by their device and inode numbers, which no copy keeps. After a live move it
// would refuse every write, or take a second connection for another process's and delete the log under the first.
// journal/bugs/sqlite-does-not-know-its-copy.md has the attempt to keep those numbers.

const (
	databaseHeader = "SQLite format 3\x00"
	// databaseUnit divides the size of every database.
	databaseUnit = 512
)

// databaseLock matches, in fdinfo, a lock that ends where SQLite's shared range does.
var databaseLock = regexp.MustCompile(`(?m)^lock:.* POSIX .* 107374182[456] 1073742335$`)

func checkNoDatabase(tree Tree) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasPrefix(d.name, "/") {
			return nil
		}
		return d.borrow(func(fd int) error {
			if is, err := d.isDatabase(fd); err != nil || !is {
				return err
			}
			return mover.Obstacle{Reason: fmt.Sprintf("SQLite has %s open, and would not know the copy for the same file", d.name), Remedy: "close the database"}
		})
	})
}

// isDatabase reports whether it is one that can change. An encrypted one shows only by its lock, and a new one by how
// SQLite opens files.
func (d descriptor) isDatabase(fd int) (bool, error) {
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil || file.Mode&unix.S_IFMT != unix.S_IFREG || file.Nlink == 0 || file.Size%databaseUnit != 0 {
		return false, os.NewSyscallError("fstat", err)
	}
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil || flags&(unix.O_WRONLY|unix.O_APPEND|unix.O_DIRECT|unix.O_PATH) != 0 {
		return false, os.NewSyscallError("fcntl", err)
	}
	var system unix.Statfs_t
	if err := unix.Fstatfs(fd, &system); err != nil || flags&unix.O_RDWR == 0 && (system.Flags&unix.ST_RDONLY != 0 || file.Mode&0o222 == 0) {
		return false, os.NewSyscallError("fstatfs", err)
	}
	info, err := readProc(procPath(d.pid, fmt.Sprintf("task/%d/fdinfo/%d", d.pid, d.number)))
	switch {
	case err != nil || databaseLock.Match(info):
		return true, err
	case file.Size == 0: // shm_open and lock files have the same flags
		const asSQLite = unix.O_RDWR | unix.O_NOFOLLOW
		return flags&asSQLite == asSQLite && !strings.Contains(string(info), "\nlock:") && !strings.HasPrefix(d.name, "/dev/shm/"), nil
	case file.Blocks == 0: // as the kernel's own files have, which a read may change
		return false, nil
	}
	header := make([]byte, len(databaseHeader))
	_, err = unix.Pread(fd, header, 0)
	return string(header) == databaseHeader, os.NewSyscallError("pread", err)
}
