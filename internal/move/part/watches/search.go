package watches

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// LookingEvents are those that a mover's own look at a file brings. They have the same values for fanotify.
const LookingEvents = unix.IN_OPEN | unix.IN_ACCESS | unix.IN_CLOSE_NOWRITE

// The events of a directory's own names, and those of a file's contents and attributes.
const (
	nameEvents    = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE
	contentEvents = unix.IN_MODIFY | unix.IN_ATTRIB | unix.IN_CLOSE_WRITE
)

// A Search looks at one watched file or directory for a change since some time, by the clock that gives files their times.
type Search struct {
	Since int64
	Mask  uint32
	// Shared says that the source watches the very same one, and RestoredHere that the restore has made names in it.
	Shared, RestoredHere bool
}

// Check returns a [mover.Obstacle] if it finds a change that the watch would have heard of.
func (s Search) Check(link string) error {
	var system unix.Statfs_t
	var file unix.Stat_t
	if err := unix.Statfs(link, &system); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	// The restore fills a tmpfs, and a server's files have another clock's times.
	onDisk := system.Type == unix.EXT4_SUPER_MAGIC || system.Type == unix.XFS_SUPER_MAGIC || system.Type == unix.BTRFS_SUPER_MAGIC
	if !onDisk && (!s.Shared || system.Type != unix.TMPFS_MAGIC) {
		return nil
	}
	if err := unix.Stat(link, &file); err != nil {
		return os.NewSyscallError("stat", err)
	}
	changed, err := s.finds(link, file)
	if !changed {
		return err
	}
	path, _ := os.Readlink(link) // which is only for the message
	return mover.Obstacle{Reason: fmt.Sprintf("%s changed while the task was frozen, and the task's watch on it would not tell", path), Remedy: "try again", Passing: true}
}

func (s Search) finds(link string, file unix.Stat_t) (bool, error) {
	if file.Mode&unix.S_IFMT != unix.S_IFDIR {
		return s.Mask&(contentEvents|unix.IN_MOVE_SELF) != 0 && s.isChangedFile(file), nil
	}
	if s.Mask&nameEvents != 0 && !s.RestoredHere && s.inGap(file.Ctim) {
		return true, nil
	}
	if s.Mask&contentEvents == 0 && !s.RestoredHere {
		return false, nil
	}
	dir, err := os.OpenFile(link, os.O_RDONLY|unix.O_NOATIME, 0)
	if err != nil {
		return false, err
	}
	defer func() { _ = dir.Close() }()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		err := unix.Fstatat(int(dir.Fd()), name, &file, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT)
		if err == nil && s.isChangedFile(file) { // or it has been removed, which the watch has heard
			return true, nil
		}
	}
	return false, err
}

// isChangedFile leaves out sockets and pipes, which a restore makes or fills, and directories, whose names are not watched.
func (s Search) isChangedFile(file unix.Stat_t) bool {
	kind := file.Mode & unix.S_IFMT
	return (kind == unix.S_IFREG || kind == unix.S_IFLNK) && s.inGap(file.Ctim)
}

// inGap is false for a time that is yet to come, as after the clock was put back.
func (s Search) inGap(t unix.Timespec) bool {
	return t.Nano() >= s.Since && t.Nano() <= time.Now().UnixNano()
}
