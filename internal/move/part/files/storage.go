package files

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// Only one kernel can have a local file system mounted, so paths under two kernels that are both local are different. Any
// other kind counts as remote, whatever it is called: other machines may be using it, and a move never changes it.

const zfsMagic = 0x2fc12fc1

// localMagics are the usual local file systems, which statfs names without a look at the table of mounts.
var localMagics = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic,
	unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1,
}

// localTypes are the others.
var localTypes = []string{"cramfs", "exfat", "fuseblk", "hfsplus", "iso9660", "jffs2", "jfs", "nilfs2", "ntfs", "ntfs3", "reiserfs", "ubifs", "udf", "vfat"}

// RemoteStorage returns the type of the file system on which a path is or would be made, or "" if that is local.
func RemoteStorage(path string) (fsType string, err error) {
	var system unix.Statfs_t
	err = unix.Statfs(path, &system) // which also sets off an automount
	if dir := filepath.Dir(path); displaced(err) && dir != path {
		return RemoteStorage(dir)
	}
	if err != nil {
		return "", &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	if slices.Contains(localMagics, uint32(system.Type)) {
		return "", nil
	}
	s, err := stat(path)
	if err != nil {
		return "", err
	}
	mounts, err := readMounts()
	if err != nil {
		return "", err
	}
	switch m := mounts.of(s); {
	case m.FSType == "fuse.fuse-overlayfs" && m.Mountpoint != "/": // whose runtime keeps its layer beside it
		return RemoteStorage(filepath.Dir(m.Mountpoint))
	case slices.Contains(localTypes, m.FSType), isKernels(m) && m.FSType != "autofs":
		return "", nil
	default:
		return cmp.Or(m.FSType, "unknown"), nil
	}
}

// IsPlainDir reports whether a directory is on local storage, with no mount at or below it. To delete any other could take
// files that are not its own. The directory need not exist.
func IsPlainDir(path string) (bool, error) {
	path, err := resolve(path)
	if err != nil {
		return false, err
	}
	if remote, err := RemoteStorage(path); err != nil || remote != "" {
		return false, err
	}
	mounts, err := readMounts()
	if err != nil {
		return false, err
	}
	for _, m := range mounts {
		if within(m.Mountpoint, path) {
			return false, nil
		}
	}
	return true, nil
}

// Identify returns a text that tells a file from any other that has had its path, and outlasts a reboot.
func Identify(path string) (string, error) {
	s, err := lstat(path)
	return fmt.Sprint(s.ino, "@", s.born.Nano()), err
}

// isReadOnlyAt reports whether the mount that has a path refuses writes.
func isReadOnlyAt(path string) bool {
	var system unix.Statfs_t
	return unix.Statfs(path, &system) == nil && system.Flags&unix.ST_RDONLY != 0
}
