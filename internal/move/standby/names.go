//go:build amd64

package standby

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// This file has what the types of file share that make names in the task's directories.

// deletedMark ends what /proc calls a file whose name has been removed.
const deletedMark = " (deleted)"

// inRoot calls f with a link to what a path names for a process. No symbolic link leads out of that process's root.
func inRoot(pid int, path string, f func(link string) error) error {
	return openInRoot(pid, path, 0, f)
}

func openInRoot(pid int, path string, flags uint64, f func(link string) error) error {
	root, err := unix.Open(procPath(pid, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer closeDescriptor(root)
	fd, err := unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC | flags, Resolve: unix.RESOLVE_IN_ROOT})
	if err != nil {
		return refuse("no path leads to %s: %v", path, err)
	}
	defer closeDescriptor(fd)
	return f(ownLink(fd))
}

func ownLink(fd int) string { return procPath(os.Getpid(), "fd/%d", fd) }

// attributes are those of a file that no carrier takes, since the standby makes it.
type attributes struct {
	Mode, User, Group uint32
	// Times are those of its last access and its last change.
	Times [2]unix.Timespec
}

// readAttributes refuses extended ones, but for a label, which the target's policy gives again.
func readAttributes(link string, status *unix.Stat_t) (attributes, error) {
	names := make([]byte, 256)
	size, err := unix.Listxattr(link, names)
	if err != nil && !errors.Is(err, unix.ENOTSUP) || strings.TrimPrefix(string(names[:max(size, 0)]), "security.selinux\x00") != "" {
		name, _ := os.Readlink(link) // The name is only for people.
		return attributes{}, refuse("%s has extended attributes", name)
	}
	return attributes{status.Mode &^ unix.S_IFMT, status.Uid, status.Gid, [2]unix.Timespec{status.Atim, status.Mtim}}, nil
}

// set also removes any ACL that the new file has inherited from its directory, since the source's has none.
func (a *attributes) set(link string) error {
	if err := unix.Removexattr(link, "system.posix_acl_access"); err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.ENOTSUP) {
		return os.NewSyscallError("removexattr", err)
	}
	if err := unix.Chown(link, int(a.User), int(a.Group)); err != nil {
		return os.NewSyscallError("chown", err)
	}
	if err := unix.Chmod(link, a.Mode); err != nil {
		return os.NewSyscallError("chmod", err)
	}
	return os.NewSyscallError("utimensat", unix.UtimesNano(link, a.Times[:]))
}

// changeDirectoryOf calls f with a link to the directory that has a path, and then gives that its time of change back.
func (t *Standby) changeDirectoryOf(path string, f func(dir string) error) error {
	t.tree.changedDirectories.Store(filepath.Dir(path), true)
	return inRoot(t.pid, filepath.Dir(path), func(dir string) error {
		var before unix.Stat_t
		if err := unix.Stat(dir, &before); err != nil {
			return os.NewSyscallError("stat", err)
		}
		if err := f(dir); err != nil {
			return err
		}
		return os.NewSyscallError("utimensat", unix.UtimesNano(dir, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, before.Mtim}))
	})
}
