package criu

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/runtime/runc"
)

// A restore removes whatever socket is at the path of each one that the task has bound, whoever is using it.

// siocUnixFile opens the file of a Unix socket. Package unix lacks it.
const siocUnixFile = unix.SIOCPROTOPRIVATE

// A socketFile is a path that a restore will take, as the task sees it, and the file that the task has there.
type socketFile struct {
	Path     string
	Resolved string // with no symbolic links
	File     fileID
	// BoundAs is the name in the same directory that the socket had first, if it has been renamed.
	BoundAs string `json:",omitempty"`
	// Connected says that the socket is one end of a connection, which a restore does not bind again.
	Connected bool `json:",omitempty"`
}

// A fileID's Inode and Made are the same on all machines that share the file.
type fileID struct {
	Boot          string
	Device, Inode uint64
	Made          int64
}

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func identify(info fs.FileInfo) (fileID, error) {
	boot, err := bootID()
	stat := info.Sys().(*syscall.Stat_t)
	return fileID{Boot: string(boot), Device: stat.Dev, Inode: stat.Ino, Made: info.ModTime().UnixNano()}, err
}

func ownLink(f *os.File) string { return "/proc/self/fd/" + strconv.Itoa(int(f.Fd())) }

// openSocketFile returns nil for a Unix socket that has none.
func openSocketFile(fd int) (*os.File, error) {
	opened, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), siocUnixFile, 0)
	if errno == unix.ENOENT { // it has no name, or an abstract one
		return nil, nil
	} else if errno != 0 {
		return nil, os.NewSyscallError("ioctl", errno)
	}
	return os.NewFile(opened, "socket"), nil
}

// addFile notes a Unix socket's path, if it has one.
func (s *descriptors) addFile(fd int) error {
	at, err := unix.Getsockname(fd)
	if err != nil {
		return os.NewSyscallError("getsockname", err)
	}
	file, err := openSocketFile(fd)
	if file == nil {
		return err
	}
	defer func() { _ = file.Close() }()
	link, err := os.Readlink(ownLink(file))
	info, statErr := file.Stat()
	if err := errors.Join(err, statErr); err != nil {
		return err
	}
	name := at.(*unix.SockaddrUnix).Name
	id, err := identify(info)
	f := socketFile{Path: name, Resolved: filepath.Join(filepath.Dir(link), filepath.Base(name)), File: id}
	if err == nil {
		f.Connected, err = isUnixConnection(fd)
	}
	if !filepath.IsAbs(name) {
		f.Path = f.Resolved
	}
	if err != nil || slices.Contains(s.Files, f) { // every connection that a listener has accepted has its name
		return err
	}
	s.Files = append(s.Files, f)
	// A socket that an aborted move has left aside is where it belongs again after the next.
	now := strings.TrimSuffix(filepath.Base(link), asideSuffix)
	followed := filepath.IsAbs(name)
	if strings.HasSuffix(link, " (deleted)") && info.Sys().(*syscall.Stat_t).Nlink == 1 { // It was linked, and then removed.
		now, err = s.nameIn(filepath.Dir(link), info)
		if err != nil {
			return err
		}
		followed = followed && now != ""
	}
	renamed := now != filepath.Base(name)
	switch names := info.Sys().(*syscall.Stat_t).Nlink; {
	case names == 0:
	case names > 1, renamed && !followed, !s.leadsTo(name, link):
		return fmt.Errorf("the Unix socket that was bound as %s has been renamed or linked, and its new name would lead nowhere after a move", name)
	case renamed:
		dir, first := filepath.Split(name)
		s.Files = append(s.Files, socketFile{Path: dir + now, Resolved: filepath.Join(filepath.Dir(link), now), File: id, BoundAs: first, Connected: f.Connected})
	}
	return nil
}

// nameIn returns the name that a file has in a directory of the task's, or nothing.
func (s *descriptors) nameIn(dir string, file fs.FileInfo) (string, error) {
	for _, pid := range []int{s.root, os.Getpid()} { // as in leadsTo
		path := procPath(pid, "root"+dir)
		entries, err := os.ReadDir(path)
		if err != nil && !gone(err) {
			return "", err
		}
		for _, e := range entries {
			if e.Type() != fs.ModeSocket {
				continue
			}
			if there, err := os.Lstat(filepath.Join(path, e.Name())); err == nil && os.SameFile(there, file) {
				return strings.TrimSuffix(e.Name(), asideSuffix), nil
			}
		}
	}
	return "", nil
}

// isUnixConnection is false for a datagram socket, which is bound again whether or not it has a peer.
func isUnixConnection(fd int) (bool, error) {
	if _, unconnected := unix.Getpeername(fd); unconnected != nil {
		return false, nil
	}
	kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	return kind != unix.SOCK_DGRAM, os.NewSyscallError("getsockopt", err)
}

// spareUnboundFiles keeps a restore from removing a file that it would not make again, as that of a listener which was
// closed after it had accepted a connection. Such a path is then no longer among those that the restore takes.
func (s *descriptors) spareUnboundFiles(images Images) error {
	all := s.Files
	s.Files = slices.DeleteFunc(slices.Clone(all), func(f socketFile) bool { return f.Connected })
	unbound := func(f socketFile) bool {
		return !slices.ContainsFunc(s.Files, func(bound socketFile) bool { return bound.Resolved == f.Resolved })
	}
	if !slices.ContainsFunc(all, unbound) {
		return nil
	}
	// CRIU uses a connection's own name for nothing else.
	return editEntries(images.path("files.img"), func(e *fdinfo.FileEntry) error {
		u := e.GetUsk()
		if u.GetState() == unixEstablished && u.GetType() != unix.SOCK_DGRAM && u.GetUflags()&unixExternal == 0 {
			u.Name, u.NameDir, u.Deleted, u.FilePerms = []byte{}, nil, nil, nil
		}
		return nil
	})
}

// keepRelinkedFiles keeps a restore from removing the file of a socket that has lost its first name and has another.
func (s *descriptors) keepRelinkedFiles(images Images) error {
	names := map[string]bool{}
	for _, f := range s.Files {
		if f.BoundAs != "" {
			dir, _ := filepath.Split(f.Path)
			names[dir+f.BoundAs] = true
		}
	}
	if len(names) == 0 {
		return nil
	}
	return editEntries(images.path("files.img"), func(e *fdinfo.FileEntry) error {
		if u := e.GetUsk(); names[unix.ByteSliceToString(u.GetName())] {
			u.Deleted = nil
		}
		return nil
	})
}

// rename gives a restored socket the name that it had been given, in the root of a process.
func (f socketFile) rename(pid int) error {
	root, err := os.OpenRoot(fmt.Sprintf("/proc/%d/root", pid))
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	path := strings.TrimPrefix(f.Resolved, "/")
	if there, err := root.Lstat(path); err == nil && there.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("the task's Unix socket would displace the file at %s on the target", f.Resolved)
	}
	return root.Rename(filepath.Join(filepath.Dir(path), filepath.Base(f.BoundAs)), path)
}

// leadsTo reports whether a restore that binds a name would put the socket beside link, which has no symbolic links.
func (s *descriptors) leadsTo(name, link string) bool {
	dir, _ := filepath.Split(name)
	if !filepath.IsAbs(name) || filepath.Clean(dir) == filepath.Dir(link) { // CRIU binds a relative name from where the file is now
		return true
	}
	// A program has the supervisor's root, which it may have left since. A container has its own.
	return slices.ContainsFunc([]int{os.Getpid(), s.root}, func(pid int) bool {
		root, err := openRoot(pid)
		if err != nil {
			return false
		}
		defer func() { _ = root.Close() }()
		resolved, err := resolveIn(root, dir)
		return err == nil && resolved == filepath.Dir(link)
	})
}

func openRoot(pid int) (*os.File, error) {
	return os.OpenFile(fmt.Sprintf("/proc/%d/root", pid), unix.O_PATH, 0)
}

// A claim has the paths that one restore takes, until its move has ended.
type claim struct {
	locks map[place]*os.File
	// aside has the paths at which the source's own socket was, each with the file that the restore left there, if any.
	aside map[string]fileID
	// found has the file that each path had when no socket was using it.
	found map[string]fileID
	// anothers has the paths of aside that something else has bound since.
	anothers map[string]bool
}

// A place is a name in a directory.
type place struct {
	device, inode uint64
	name          string
}

// asideSuffix marks a socket that the source needs again if the move aborts.
const asideSuffix = ".perch-moving"

// take fails if another has one of the paths. onMachine gives where this machine has one, or nothing if it is private.
func (c *claim) take(files []socketFile, onMachine func(socketFile) string) error {
	c.locks, c.aside, c.found = map[place]*os.File{}, map[string]fileID{}, map[string]fileID{}
	type found struct {
		path string
		id   fileID
	}
	var there []found
	for _, f := range files {
		path := onMachine(f)
		if path == "" {
			continue
		}
		if err := c.lock(path); errors.Is(err, fs.ErrNotExist) { // then the restore removes nothing
			continue
		} else if err != nil {
			return err
		}
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		id, err := identify(info)
		if err != nil {
			return err
		}
		there = append(there, found{path, id})
	}
	for _, t := range there {
		if slices.ContainsFunc(files, func(f socketFile) bool { return f.File == t.id }) { // both hosts are on this machine
			continue
		}
		if used, err := sockets.InUse(t.path); err != nil {
			return err
		} else if used {
			return pathTaken(t.path)
		}
		c.found[t.path] = t.id
	}
	for _, t := range there {
		if !slices.ContainsFunc(files, func(f socketFile) bool { return f.File.Inode == t.id.Inode && f.File.Made == t.id.Made }) {
			continue
		}
		if err := os.Rename(t.path, t.path+asideSuffix); err == nil {
			c.aside[t.path] = fileID{}
		} else if !errors.Is(err, fs.ErrNotExist) { // two sockets had that path
			return err
		}
	}
	return nil
}

func pathTaken(path string) error {
	return fmt.Errorf("the task's Unix socket would displace the one that another has at %s on the target", path)
}

// lock keeps two tasks that arrive at once from both finding a path free. A directory takes only shared locks, so each
// takes one on a byte that stands for the name, and then looks for another's.
func (c *claim) lock(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	var stat unix.Stat_t
	err = os.NewSyscallError("fstat", unix.Fstat(int(dir.Fd()), &stat))
	at := place{stat.Dev, stat.Ino, filepath.Base(path)}
	if err != nil || c.locks[at] != nil {
		return errors.Join(err, dir.Close())
	}
	c.locks[at] = dir
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(crc32.ChecksumIEEE([]byte(at.name))), Len: 1}
	if err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &lock); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	lock.Type = unix.F_WRLCK
	if err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return os.NewSyscallError("fcntl", err)
	}
	return pathTaken(path)
}

// fileAt returns the zero fileID if there is no file.
func fileAt(path string) (fileID, error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileID{}, nil
	} else if err != nil {
		return fileID{}, err
	}
	return identify(info)
}

// noteMade is for when CRIU has ended, whether or not it failed.
func (c *claim) noteMade() (failed error) {
	for path := range c.aside {
		if c.anothers[path] {
			continue
		}
		made, err := fileAt(path)
		c.aside[path], failed = made, errors.Join(failed, err)
	}
	return failed
}

// keep ends a claim whose move has committed.
func (c *claim) keep() error {
	return c.end(func(path string) error { return os.Remove(path + asideSuffix) })
}

// undo ends one whose move has aborted. That may be long ago, and another may have bound a path since.
func (c *claim) undo() error {
	return c.end(func(path string) error {
		if now, err := fileAt(path); err != nil {
			return err
		} else if now != (fileID{}) && now != c.aside[path] {
			return os.RemoveAll(path + asideSuffix) // which a later move may have removed
		}
		return os.Rename(path+asideSuffix, path)
	})
}

func (c *claim) end(settle func(path string) error) (err error) {
	for path := range c.aside {
		err = errors.Join(err, settle(path))
	}
	for _, dir := range c.locks {
		_ = dir.Close()
	}
	*c = claim{}
	return err
}

// findLinks notes where the destinations of a running container's mounts lead.
func (b *bundle) findLinks(pid int) error {
	root, err := openRoot(pid)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	b.Links = map[string]string{}
	for _, mount := range b.Config.Mounts {
		destination := destinationOf(mount)
		switch resolved, err := resolveIn(root, destination); {
		case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ENOTDIR): // a later mount covers it
		case err != nil:
			return fmt.Errorf("find the container's mount at %s: %w", destination, err)
		case resolved != destination:
			b.Links[destination] = resolved
		}
	}
	return nil
}

func destinationOf(mount specs.Mount) string { return filepath.Join("/", mount.Destination) }

// openIn follows a path's symbolic links as a process with that root would.
func openIn(root *os.File, path string) (*os.File, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	for tries := 1; ; tries++ {
		fd, err := unix.Openat2(int(root.Fd()), path, &how)
		if errors.Is(err, unix.EAGAIN) && tries < 1000 { // any rename or mount on the machine disturbs a ".."
			continue
		} else if err != nil {
			return nil, os.NewSyscallError("openat2", err)
		}
		return os.NewFile(uintptr(fd), path), nil
	}
}

// resolveIn returns where openIn leads.
func resolveIn(root *os.File, path string) (string, error) {
	file, err := openIn(root, path)
	if err != nil {
		return "", err
	}
	resolved, err := os.Readlink(ownLink(file))
	return resolved, errors.Join(err, file.Close())
}

// onMachine returns where the machine has a container's socket, or nothing if that is in a file system of its own.
func (b bundle) onMachine(f socketFile) string {
	found := filepath.Join(b.Config.Root.Path, f.Resolved)
	for _, mount := range b.Config.Mounts { // a later one covers an earlier
		destination := destinationOf(mount)
		rest, below := strings.CutPrefix(f.Resolved, cmp.Or(b.Links[destination], destination)+"/")
		if !below { // the destination may have the same symbolic link as the name
			rest, below = strings.CutPrefix(f.Path, destination+"/")
		}
		switch {
		case !below:
		case runc.IsBind(mount):
			found = filepath.Join(mount.Source, rest)
		default:
			found = ""
		}
	}
	return found
}
