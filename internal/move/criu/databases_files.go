package criu

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/sqlite"
)

// This file picks the descriptors for whose sake a process's memory is searched for SQLite's connections.

const (
	databaseHeader = "SQLite format 3\x00"
	// asSQLite are the flags with which it opens one. A reader lacks the first, and a version before 3.31 the second.
	asSQLite = unix.O_RDWR | unix.O_NOFOLLOW
)

var (
	// databaseLock matches, in fdinfo, a lock that ends where SQLite's shared range does.
	databaseLock = regexp.MustCompile(`(?m)^lock:.* POSIX .* 107374182[456] 1073742335$`)
	// besideDatabase matches the names of SQLite's other files.
	besideDatabase = regexp.MustCompile(`-(journal|wal|shm)$`)
)

// A suspect is a descriptor that SQLite may have opened as a database.
type suspect struct {
	descriptor
	id    sqlite.ID
	flags int
	code  func() (sqlite.Code, error) // of its process
	// evident says that the file is a database, by its header or a lock. A new or encrypted one may show neither.
	evident bool
	// changeable says that something could write to it, and open it again.
	changeable bool
}

// needsConnection reports whether a move would be unsafe if none were found for it.
func (s suspect) needsConnection() bool { return s.evident && s.changeable }

// A suspectList is what listSuspects returns.
type suspectList struct {
	suspects []suspect
	files    map[int]sqlite.File
}

// listAllSuspects returns each process's, by its id. It looks at them side by side, since each takes up to a millisecond.
func listAllSuspects(tree Tree) (map[int]suspectList, error) {
	all := map[int]suspectList{}
	var mu sync.Mutex
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	unlisted := tree.eachProcess(func(pid int, state status) error {
		jobs.Go(func() error {
			suspects, files, err := listSuspects(process{pid: pid, status: state})
			mu.Lock()
			defer mu.Unlock()
			all[pid] = suspectList{suspects, files}
			return err
		})
		return nil
	})
	return all, cmp.Or(jobs.Wait(), unlisted)
}

// listSuspects returns a process's, and the same as package sqlite takes them.
func listSuspects(p process) (all []suspect, files map[int]sqlite.File, err error) {
	code, names := sync.OnceValues(func() (sqlite.Code, error) { return sqlite.FindCode(p.pid) }), map[string]bool{}
	if p.descriptors, err = listButSockets(p.pid, p.status); err != nil {
		return nil, nil, err
	}
	err = eachDescriptor(Tree{still: []process{p}}, func(d descriptor) error {
		if !strings.HasPrefix(d.name, "/") {
			return nil
		}
		return d.borrow(func(fd int) error {
			s := suspect{descriptor: d, code: code}
			is, err := s.examine(fd)
			if is && err == nil {
				all, names[d.name] = append(all, s), true
			}
			return err
		})
	})
	all = slices.DeleteFunc(all, func(s suspect) bool {
		database := besideDatabase.ReplaceAllString(s.name, "")
		return !s.evident && database != s.name && names[database]
	})
	files = map[int]sqlite.File{}
	for _, s := range all {
		files[s.number] = sqlite.File{ID: s.id}
	}
	return all, files, err
}

// examine fills it in, and reports whether it is one.
func (s *suspect) examine(fd int) (_ bool, err error) {
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil || file.Mode&unix.S_IFMT != unix.S_IFREG {
		return false, os.NewSyscallError("fstat", err)
	}
	s.flags, err = unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil || s.flags&(unix.O_WRONLY|unix.O_APPEND|unix.O_DIRECT|unix.O_PATH) != 0 {
		return false, os.NewSyscallError("fcntl", err)
	}
	var system unix.Statfs_t
	if err := unix.Fstatfs(fd, &system); err != nil {
		return false, os.NewSyscallError("fstatfs", err)
	}
	s.id = sqlite.ID{Dev: file.Dev, Ino: file.Ino}
	s.changeable = file.Nlink > 0 && (s.flags&unix.O_RDWR != 0 || system.Flags&unix.ST_RDONLY == 0 && file.Mode&0o222 != 0)
	info, err := readProc(procPath(s.pid, fmt.Sprintf("task/%d/fdinfo/%d", s.pid, s.number)))
	if s.evident = databaseLock.Match(info); err != nil || s.evident {
		return true, err
	}
	fits := file.Size%512 == 0 // as a database does, unless it grows in chunks
	code, err := s.code()
	foreign := s.flags&unix.O_NOFOLLOW == 0 && !code.Old
	if err != nil || !code.Exists() || foreign && !fits {
		return false, err
	}
	header := make([]byte, len(databaseHeader))
	if file.Size > 0 && file.Blocks > 0 { // unlike the kernel's own files, which a read may change
		if _, err := unix.Pread(fd, header, 0); err != nil {
			return false, os.NewSyscallError("pread", err)
		}
	}
	if string(header) == databaseHeader {
		// Any other is more likely a download, or is open through another VFS, as in Chromium. It is still searched for.
		s.evident = fits && s.flags&asSQLite != 0 && !foreign
		return true, nil
	}
	return !foreign && file.Nlink > 0, nil
}
