package sqlite

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/procmaps"
)

const (
	// anyMessage is in every build.
	anyMessage = "database disk image is malformed"
	// quotedMessage is how libgpg-error has that, with none of the code. header is in every build that has not chosen another.
	quotedMessage, header = "SQL " + anyMessage, "SQLite format 3"
	// recentMessage came in 3.31, as O_NOFOLLOW did. A build that omits it is only searched more often.
	recentMessage = "unsafe use of virtual table"
)

// Code is where a process has SQLite's. If that is linked statically, it is all of the program's.
type Code struct {
	// Old says that some of it may open a database without O_NOFOLLOW.
	Old   bool
	spans spans
}

type (
	span  struct{ start, end uint64 }
	spans []span
)

func (s span) has(at uint64) bool { return s.start <= at && at < s.end }

func (s spans) has(at uint64) bool {
	return slices.ContainsFunc(s, func(s span) bool { return s.has(at) })
}

func spanOf(a *procfs.ProcMap) span { return span{uint64(a.StartAddr), uint64(a.EndAddr)} }

func pathOf(pid int, a *procfs.ProcMap) string {
	return fmt.Sprintf("/proc/%d/map_files/%x-%x", pid, a.StartAddr, a.EndAddr)
}

// Exists reports whether there is any.
func (c Code) Exists() bool { return c.spans != nil }

// FindCode reads each file that a process runs, unless it has done so before.
func FindCode(pid int) (Code, error) {
	maps, err := procmaps.Named(pid)
	if err != nil {
		return Code{}, err
	}
	var areas []*procfs.ProcMap
	for line := range strings.Lines(maps) { // A freeze asks this of every process, so only the areas of code are parsed.
		if _, rights, _ := strings.Cut(line, " "); len(rights) < 4 || rights[2:4] != "xp" {
			continue
		}
		a, skipped := &procfs.ProcMap{Perms: &procfs.ProcMapPermissions{Execute: true, Private: true}}, new(string)
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %d", &a.StartAddr, &a.EndAddr, skipped, skipped, skipped, &a.Inode); err != nil {
			return Code{}, err
		}
		areas = append(areas, a)
	}
	return codeAmong(pid, areas)
}

func codeAmong(pid int, areas []*procfs.ProcMap) (c Code, _ error) {
	for _, a := range areas {
		if !a.Perms.Execute || !a.Perms.Private || a.Inode == 0 {
			continue
		}
		if b, err := readBuild(pathOf(pid, a)); b.exists {
			c.Old, c.spans = c.Old || !b.recent, append(c.spans, spanOf(a))
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) { // or it has been unmapped
			return Code{}, err
		}
	}
	return c, nil
}

type build struct{ exists, recent bool }

// builds has that of each file by its version, so that neither the freeze nor the next container need read it again.
var builds sync.Map

type version struct {
	device, inode uint64
	size, changed int64
}

// versionOf leaves out the device, which each overlay of one image has its own of, if the time of change is exact enough to
// tell the file from any other.
func versionOf(file unix.Stat_t) version {
	v := version{inode: file.Ino, size: file.Size, changed: file.Ctim.Nano()}
	if file.Ctim.Nsec == 0 {
		v.device = file.Dev
	}
	return v
}

func readBuild(path string) (b build, _ error) {
	var file unix.Stat_t
	if err := unix.Stat(path, &file); err != nil || file.Size == 0 {
		return b, os.NewSyscallError("stat", err)
	}
	key := versionOf(file)
	if b, known := builds.Load(key); known {
		return b.(build), nil
	}
	if b, known := recall(key); known {
		builds.Store(key, b)
		return b, nil
	}
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return b, os.NewSyscallError("open", err)
	}
	defer func() { _ = unix.Close(fd) }()
	const step = 64 << 10 // which stays in a core's cache between the read and the searches
	piece := make([]byte, step+max(len(quotedMessage), len(recentMessage)))
	var hasMessage, quotes, hasHeader bool
	for at := int64(0); at < file.Size && b != (build{true, true}); at += step {
		n, err := unix.Pread(fd, piece, at)
		if err != nil {
			return build{}, os.NewSyscallError("pread", err)
		}
		if bytes.Contains(piece[:n], []byte(anyMessage)) {
			hasMessage, quotes = true, quotes || bytes.Contains(piece[:n], []byte(quotedMessage))
		}
		hasHeader = hasHeader || bytes.Contains(piece[:n], []byte(header))
		b.exists = hasMessage && (hasHeader || !quotes)
		b.recent = b.recent || bytes.Contains(piece[:n], []byte(recentMessage))
	}
	builds.Store(key, b)
	remember(key, b)
	return b, nil
}
