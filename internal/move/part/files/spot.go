package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	atCwd = unix.AT_FDCWD
	// cachedOnly keeps a look at what may be unrelated storage from waiting for its server.
	cachedOnly = unix.AT_STATX_DONT_SYNC
)

// An inode names a file on one machine.
type inode struct{ dev, ino uint64 }

// A status is what statx tells of a file. It has no extended attributes, nor those of chattr.
type status struct {
	attrs
	inode
	mount  uint64
	ctime  unix.Timespec
	born   unix.Timespec // tells it from an earlier file with its inode, if the file system knows
	links  uint32
	stored uint64 // bytes
	pinned bool   // immutable, or append-only
}

func statAt(dir int, name string, flags int) (status, error) {
	var x unix.Statx_t
	if err := unix.Statx(dir, name, flags|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS|unix.STATX_MNT_ID|unix.STATX_BTIME, &x); err != nil {
		return status{}, &fs.PathError{Op: "stat", Path: name, Err: err}
	}
	if x.Mask&unix.STATX_MNT_ID == 0 {
		return status{}, &fs.PathError{Op: "stat", Path: name, Err: errors.New("moving files needs Linux 5.8")}
	}
	when := func(t unix.StatxTimestamp) unix.Timespec { return unix.Timespec{Sec: t.Sec, Nsec: int64(t.Nsec)} }
	s := status{
		attrs: attrs{mode: uint32(x.Mode), uid: x.Uid, gid: x.Gid, rdev: unix.Mkdev(x.Rdev_major, x.Rdev_minor), atime: when(x.Atime), mtime: when(x.Mtime)},
		inode: inode{unix.Mkdev(x.Dev_major, x.Dev_minor), x.Ino}, mount: x.Mnt_id, ctime: when(x.Ctime), born: when(x.Btime), links: x.Nlink, stored: x.Blocks * 512,
		pinned: x.Attributes&(unix.STATX_ATTR_IMMUTABLE|unix.STATX_ATTR_APPEND) != 0,
	}
	if s.isRegular() {
		s.size = int64(x.Size)
	}
	return s, nil
}

func stat(path string) (status, error)  { return statAt(unix.AT_FDCWD, path, 0) }
func lstat(path string) (status, error) { return statAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW) }
func fstat(f *os.File) (status, error)  { return statAt(int(f.Fd()), "", unix.AT_EMPTY_PATH) }

// absent reports whether an error says that nothing is at a path.
func absent(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) }

var errOvertaken = errors.New("another process is replacing the task's files")

// displaced reports whether an error says that what was at a path has gone, or given way to another.
func displaced(err error) bool {
	return absent(err) || errors.Is(err, unix.ELOOP) || errors.Is(err, errOvertaken)
}

func fdPath(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

// A root is where a region is on this machine. Nothing is reached from it through a symbolic link, or another mount.
type root struct {
	path string
	// trusted says that a runtime gave the path, so the way to it may have links.
	trusted bool
	// detached says that the path is a descriptor's, and no directory is above it.
	detached bool
}

// A spot is a name in an open directory.
type spot struct {
	dir  int
	name string
	path string // for messages and records
}

func openDir(from int, path string, resolve uint64) (int, error) {
	for {
		fd, err := unix.Openat2(from, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: resolve})
		if !errors.Is(err, unix.EINTR) {
			return fd, err
		}
	}
}

// at calls f with the spot of a clean relative path, which is empty for the root itself.
func (r root) at(rel string, f func(spot) error) error {
	path := filepath.Join(r.path, rel)
	if strings.HasPrefix(rel, "../"+hiddenPrefix) { // the root is hidden for now
		r.path, rel = path, ""
	}
	first, resolve := r.path, uint64(unix.RESOLVE_NO_SYMLINKS)
	name := filepath.Base(path)
	if rel == "" && r.detached {
		name = "."
	} else if rel == "" {
		first = filepath.Dir(path)
	}
	if r.trusted {
		resolve = 0
	}
	dir, err := openDir(unix.AT_FDCWD, first, resolve)
	if rest := filepath.Dir(rel); err == nil && rest != "." {
		top := dir
		dir, err = openDir(top, rest, unix.RESOLVE_BENEATH|unix.RESOLVE_NO_SYMLINKS|unix.RESOLVE_NO_XDEV)
		_ = unix.Close(top)
	}
	if err != nil {
		return &fs.PathError{Op: "reach", Path: path, Err: err}
	}
	defer func() { _ = unix.Close(dir) }()
	return f(spot{dir, name, path})
}

// atPath is at for an absolute path with no links.
func atPath(path string, f func(spot) error) error { return root{path: path}.at("", f) }

func (s spot) failed(op string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: s.path, Err: err}
}

func (s spot) stat() (status, error) {
	st, err := statAt(s.dir, s.name, unix.AT_SYMLINK_NOFOLLOW)
	return st, s.failed("stat", errors.Unwrap(err))
}

// open does not wait for a lease, or for the other end of a pipe that has taken a file's place.
func (s spot) open(flags int) (*os.File, error) {
	flags |= unix.O_NOFOLLOW | unix.O_CLOEXEC | unix.O_NONBLOCK | unix.O_NOCTTY
	fd, err := unix.Openat(s.dir, s.name, flags|unix.O_NOATIME, 0o600)
	if errors.Is(err, unix.EPERM) { // it is another user's
		fd, err = unix.Openat(s.dir, s.name, flags, 0o600)
	}
	if err != nil {
		return nil, s.failed("open", err)
	}
	return os.NewFile(uintptr(fd), s.path), nil
}

// each calls f for what a directory holds, in order.
func (s spot) each(f func(spot) error) error {
	dir, err := s.open(unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	names, err := dir.Readdirnames(0)
	if err != nil {
		return err
	}
	slices.Sort(names)
	fd := int(dir.Fd())
	for _, name := range names {
		if err := f(spot{fd, name, filepath.Join(s.path, name)}); err != nil {
			return err
		}
	}
	return nil
}

func (s spot) readlink() (string, error) {
	var buf [unix.PathMax]byte
	n, err := unix.Readlinkat(s.dir, s.name, buf[:])
	return string(buf[:max(n, 0)]), s.failed("readlink", err)
}

func (s spot) remove(isDir bool) error {
	if isDir {
		return s.failed("rmdir", unix.Unlinkat(s.dir, s.name, unix.AT_REMOVEDIR))
	}
	return s.failed("unlink", unix.Unlinkat(s.dir, s.name, 0))
}

// A pin is a descriptor that keeps to one file, whatever takes its name.
type pin struct {
	spot
	link string // leads to the file, even if that is a symbolic link
}

// pinned calls f with the file at a spot, if that is of the kind expected.
func (s spot) pinned(kind uint32, f func(pin, status) error) error {
	fd, err := unix.Openat(s.dir, s.name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return s.failed("open", err)
	}
	defer func() { _ = unix.Close(fd) }()
	now, err := statAt(fd, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return err
	} else if now.kind() != kind {
		return errOvertaken
	}
	return f(pinOf(fd, s.path), now)
}

func pinOf(fd int, path string) pin { return pin{spot{dir: fd, path: path}, fdPath(fd)} }
