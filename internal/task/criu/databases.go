package criu

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"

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
	// asSQLite are the flags with which it opens one. A reader lacks the first, and a version before 3.31 the second.
	asSQLite = unix.O_RDWR | unix.O_NOFOLLOW
	// sqliteMessage is in every build.
	sqliteMessage = "database disk image is malformed"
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
	case flags&asSQLite == 0:
		return false, nil
	case file.Size == 0 && flags&asSQLite == asSQLite && !strings.Contains(string(info), "\nlock:"):
		return hasSQLite(d.pid)
	case file.Size == 0 || file.Blocks == 0: // as the kernel's own files have, which a read may change
		return false, nil
	}
	header := make([]byte, len(databaseHeader))
	if _, err = unix.Pread(fd, header, 0); string(header) != databaseHeader {
		return false, os.NewSyscallError("pread", err)
	}
	return hasSQLite(d.pid)
}

// searched says whether each file of code has SQLite, so that the freeze need not read it again.
var searched sync.Map

// hasSQLite reports whether a process's code does, which may be linked statically.
func hasSQLite(pid int) (bool, error) {
	maps, err := readProc(procPath(pid, "maps"))
	for line := range strings.Lines(string(maps)) {
		var start, end uint64
		var access string
		if _, _ = fmt.Sscanf(line, "%x-%x %s", &start, &end, &access); access != "r-xp" || !strings.Contains(line, "/") {
			continue
		}
		if has, err := searchCode(procPath(pid, fmt.Sprintf("map_files/%x-%x", start, end))); has || err != nil && !gone(err) {
			return has, err
		}
	}
	return false, err
}

func searchCode(path string) (bool, error) {
	var file unix.Stat_t
	if err := unix.Stat(path, &file); err != nil || file.Size == 0 {
		return false, os.NewSyscallError("stat", err)
	}
	version := [3]uint64{file.Dev, file.Ino, uint64(file.Ctim.Nano())}
	if has, known := searched.Load(version); known {
		return has.(bool), nil
	}
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, os.NewSyscallError("open", err)
	}
	defer func() { _ = unix.Close(fd) }()
	const step = 1 << 20
	has, piece := false, make([]byte, step+len(sqliteMessage))
	for at := int64(0); at < file.Size && !has; at += step {
		n, err := unix.Pread(fd, piece, at)
		if err != nil {
			return false, os.NewSyscallError("pread", err)
		}
		has = bytes.Contains(piece[:n], []byte(sqliteMessage))
	}
	searched.Store(version, has)
	return has, nil
}
