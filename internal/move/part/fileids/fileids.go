// Package fileids finds where a task keeps the device and inode numbers of its files. No copy of a file keeps them, so a task
// that knows a file by them would take the copy for another: Firebird would give it a second table of locks, and Samba would
// forget who has it open.
//
//	search.go      the evidence for which a live move is refused
//	loader.go      the dynamic loader's list of libraries
//	translate.go   how a move changes that list's numbers instead
//	tail.go        the files that tail follows, whose numbers are changed too
//	ahead.go       how a standby does so before it forks
//
// Package sqlite changes SQLite's. Only x86-64 is known. See journal/file-identity.md.
package fileids

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/procmaps"
)

// An ID is a file's st_dev and st_ino.
type ID struct{ Dev, Ino uint64 }

const pageSize = 4 << 10

// An area is a line of a process's maps.
type area struct {
	pid              int
	start, end       uint64
	offset           uint64
	writable, shared bool
	// object tells the files behind areas apart. It need not be their ID, as in an overlay.
	object string
	name   string
}

func areasOf(pid int) ([]area, error) {
	maps, err := os.ReadFile(procmaps.Path(pid))
	if err != nil {
		return nil, err
	}
	return parseAreas(pid, string(maps))
}

func namedAreasOf(pid int) ([]area, error) {
	maps, err := procmaps.Named(pid)
	if err != nil {
		return nil, err
	}
	return parseAreas(pid, maps)
}

func parseAreas(pid int, maps string) ([]area, error) {
	var all []area
	for line := range strings.Lines(maps) {
		f := strings.SplitN(line, " ", 6) // the range, rights, offset, device, inode and name
		if len(f) < 6 {
			return nil, fmt.Errorf("process %d has the area %q", pid, line)
		}
		a := area{pid: pid, writable: f[1][1] == 'w', shared: f[1][3] == 's', object: f[3] + " " + f[4], name: strings.TrimSpace(f[5])}
		start, end, _ := strings.Cut(f[0], "-")
		var errs [3]error
		a.start, errs[0] = strconv.ParseUint(start, 16, 64)
		a.end, errs[1] = strconv.ParseUint(end, 16, 64)
		a.offset, errs[2] = strconv.ParseUint(f[2], 16, 64)
		if err := errors.Join(errs[:]...); err != nil {
			return nil, err
		}
		all = append(all, a)
	}
	return all, nil
}

func (a area) size() uint64 { return a.end - a.start }

func (a area) hasFile() bool { return strings.HasPrefix(a.name, "/") }

func (a area) link() string { return fmt.Sprintf("/proc/%d/map_files/%x-%x", a.pid, a.start, a.end) }

// identify asks no file server.
func identify(link string) (ID, uint32, error) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_MODE|unix.STATX_INO, &s); err != nil {
		return ID{}, 0, &fs.PathError{Op: "statx", Path: link, Err: err}
	}
	return ID{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino}, uint32(s.Mode), nil
}

// hasVanished reports whether an error only says that a running task has closed, unmapped or ended something.
func hasVanished(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, io.EOF) || errors.Is(err, unix.EIO)
}
