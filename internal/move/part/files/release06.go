package files

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

// The sender of release 0.6 learns from /proc which files are mapped for writing, and can miss one. It then trusts that
// file's times, which a write to a dirty page leaves alone. But it reads a file again whose time of change is new. So this
// file gives a new one to each that it might wrongly trust. See journal/bugs/first-move-from-0-6.md.

// A SenderOf06 is the sender in a program's supervisor of that release, as seen from outside.
type SenderOf06 struct {
	// Machine and Name are as in a [Task].
	Machine, Name string
	Supervisor    int
}

// Guard runs prepare, in which the sender makes all its rounds but the last.
//
// A page is dirty in a round only if its file was mapped as the first began, or if a write has set its time since.
func (s SenderOf06) Guard(prepare func() error) error {
	began := time.Now()
	if err := s.touch(func(_ status, w inodes.Writers) bool { return w.Mappings > 0 }); err != nil {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	return s.touch(func(file status, w inodes.Writers) bool {
		return w.Mappings > 0 || w.InMemory || time.Unix(file.ctime.Unix()).After(began.Add(-coarsest))
	})
}

// touch gives a new time of change to those of the program's own regular files that are suspect.
func (s SenderOf06) touch(suspect func(status, inodes.Writers) bool) error {
	return s.eachOwnFile(func(path string) error {
		fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return unlessDisplaced(&fs.PathError{Op: "open", Path: path, Err: err})
		}
		defer func() { _ = unix.Close(fd) }()
		file, err := statAt(fd, "", unix.AT_EMPTY_PATH)
		if err != nil || !file.isRegular() {
			return err
		}
		if writers, unknown := inodes.Of(fd); unknown == nil && !suspect(file, writers) {
			return nil
		}
		err = unix.UtimesNano(fdPath(fd), []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_OMIT}}) // the time of access
		if err == nil || errors.Is(err, unix.EROFS) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) {
			return nil // Those three are for files that cannot be mapped for writing, or are on a server, and so are not copied.
		}
		return &fs.PathError{Op: "utimensat", Path: path, Err: err}
	})
}

// eachOwnFile visits the names that the program has changed, and the regular files in its own directories.
func (s SenderOf06) eachOwnFile(visit func(path string) error) error {
	var notes []message
	err := eachPeersNote(s.Machine, s.mayListenAt, func(m message) {
		if m.other == s.Name {
			notes = append(notes, m)
		}
	})
	if err != nil {
		return err
	}
	root := fmt.Sprintf("/proc/%d/root", s.Supervisor)
	for _, m := range notes {
		if strings.HasSuffix(m.path, allBelow) && m.path != allBelow {
			err = eachFileBelow(root+m.path, visit)
		} else if use(m.offset).has(changed) {
			err = visit(root + m.path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func eachFileBelow(dir string, visit func(path string) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return unlessDisplaced(err)
		}
		return visit(path)
	})
}

// mayListenAt is false for a recorder's socket that is certainly another supervisor's, which may be paused.
func (s SenderOf06) mayListenAt(socket string) bool {
	var owner *unix.Ucred
	err := withSockets(s.Machine, func(dir string) error {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
		defer func() { _ = unix.Close(fd) }()
		if err := unix.Connect(fd, &unix.SockaddrUnix{Name: filepath.Join(dir, socket)}); err != nil {
			return os.NewSyscallError("connect", err)
		}
		owner, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		return err
	})
	return err != nil || int(owner.Pid) == s.Supervisor
}
