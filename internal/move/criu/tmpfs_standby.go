package criu

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A large tmpfs arrives before runc makes a standby's container, so it then takes the place of the empty one in there.

// mountAttributes has those of a mount, by the flags that statfs shows for them.
var mountAttributes = map[int64]uint64{
	unix.ST_NOSUID: unix.MOUNT_ATTR_NOSUID, unix.ST_NODEV: unix.MOUNT_ATTR_NODEV, unix.ST_NOEXEC: unix.MOUNT_ATTR_NOEXEC,
	unix.ST_NOATIME: unix.MOUNT_ATTR_NOATIME, unix.ST_NODIRATIME: unix.MOUNT_ATTR_NODIRATIME,
}

// replaceEmpty runs on a thread that has the container's mounts.
func (t largeTmpfs) replaceEmpty() error {
	var empty unix.Statfs_t
	if err := unix.Statfs(t.Point, &empty); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	attributes := unix.MountAttr{Attr_clr: unix.MOUNT_ATTR__ATIME}
	for flag, attribute := range mountAttributes {
		if empty.Flags&flag != 0 {
			attributes.Attr_set |= attribute
		}
	}
	if empty.Flags&(unix.ST_NOATIME|unix.ST_RELATIME) == 0 {
		attributes.Attr_set |= unix.MOUNT_ATTR_STRICTATIME
	}
	top := int(t.top.Fd())
	if err := unix.MountSetattr(top, "", unix.AT_EMPTY_PATH, &attributes); err != nil {
		return os.NewSyscallError("mount_setattr", err)
	}
	if err := unix.Unmount(t.Point, unix.UMOUNT_NOFOLLOW); err != nil {
		return os.NewSyscallError("umount", err)
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(top, "", unix.AT_FDCWD, t.Point, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// imposeLimits follows the last round.
func (t largeTmpfs) imposeLimits() error {
	system, err := unix.Fspick(int(t.top.Fd()), "", unix.FSPICK_EMPTY_PATH|unix.FSPICK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fspick", err)
	}
	defer func() { _ = unix.Close(system) }()
	for option := range strings.SplitSeq(defaultTmpfsSize+t.Options, ",") {
		if name, value, _ := strings.Cut(option, "="); name == "size" || name == "nr_inodes" {
			if err := unix.FsconfigSetString(system, name, value); err != nil {
				return os.NewSyscallError("fsconfig", err)
			}
		}
	}
	return os.NewSyscallError("fsconfig", unix.FsconfigReconfigure(system))
}
