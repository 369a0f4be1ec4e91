package files

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// inodeFlags are those that chattr sets on a regular file or a directory.
type inodeFlags uint32

const (
	keptFlags        inodeFlags = 0x40 | 0x80   // FS_NODUMP_FL and FS_NOATIME_FL
	synchronousFlags inodeFlags = 0x8 | 0x10000 // FS_SYNC_FL and FS_DIRSYNC_FL
)

func flagsOf(f *os.File) inodeFlags {
	has, _ := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS) // which fails where there are no such flags
	return inodeFlags(has)
}

// flagsToSend fails for a file whose writes the task need not sync, since those to its copy would not be saved.
func flagsToSend(f *os.File) (inodeFlags, error) {
	has := flagsOf(f)
	if has&synchronousFlags != 0 {
		return 0, obstacle(remedyChattr, "%s is marked as synchronous, which a move does not keep", f.Name())
	}
	return has & keptFlags, nil
}

func setFlags(f *os.File, kept inodeFlags) error {
	has := flagsOf(f)
	if has&keptFlags == kept {
		return nil
	}
	err := unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(has&^keptFlags|kept))
	if errors.Is(err, unix.ENOTTY) || errors.Is(err, unix.EOPNOTSUPP) || err == nil && flagsOf(f)&keptFlags != kept {
		return obstacle(remedyChattr, "%s has the attribute d or A, which the target's file system cannot keep", f.Name())
	} else if err != nil {
		return &fs.PathError{Op: "chattr", Path: f.Name(), Err: err}
	}
	return nil
}

func (s spot) dirFlags() (inodeFlags, error) {
	dir, err := s.open(unix.O_DIRECTORY)
	if err != nil {
		return 0, err
	}
	return flagsOf(dir) & keptFlags, dir.Close()
}

func (s spot) setDirFlags(kept inodeFlags) error {
	dir, err := s.open(unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(setFlags(dir, kept), dir.Close())
}
