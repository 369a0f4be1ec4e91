package supervisor

import (
	"bytes"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/fsmount"
)

// A container's mover needs the machine's mounts as they are when it takes the task, and adds private ones. A process with
// threads cannot enter a new namespace. So one that is used again replaces all the mounts in the namespace that it has.

// copyMounts returns a copy of all the caller's, which is attached nowhere. Nothing that is done to it reaches the originals.
func copyMounts() (*os.File, error) {
	table, err := os.ReadFile("/proc/thread-self/mountinfo")
	if err != nil {
		return nil, err
	}
	if bytes.Contains(table, []byte(" unbindable ")) {
		return nil, errors.New("only a new namespace gets a copy of an unbindable mount")
	}
	fd, err := unix.OpenTree(unix.AT_FDCWD, "/", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return nil, os.NewSyscallError("open_tree", err)
	}
	mounts := os.NewFile(uintptr(fd), "mounts")
	if err := unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Propagation: unix.MS_SLAVE}); err != nil {
		return nil, errors.Join(os.NewSyscallError("mount_setattr", err), mounts.Close())
	}
	return mounts, nil
}

// replaceMounts makes a tree that is attached nowhere the root of the caller's namespace, and drops all that was there.
func replaceMounts(tree int) error {
	if err := unix.MoveMount(tree, "", unix.AT_FDCWD, "/", unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return os.NewSyscallError("move_mount", err)
	}
	if err := unix.Fchdir(tree); err != nil {
		return os.NewSyscallError("fchdir", err)
	}
	if err := unix.PivotRoot(".", "."); err != nil { // which puts the old root on top of the new
		return os.NewSyscallError("pivot_root", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return os.NewSyscallError("umount", err)
	}
	return os.Chdir("/")
}

// dropMounts leaves the caller an empty root, so that it keeps no file system busy, and no task's images in memory.
func dropMounts() error {
	empty, err := fsmount.Detached("tmpfs", unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(empty) }()
	return replaceMounts(empty)
}
