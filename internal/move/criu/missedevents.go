package criu

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// A watch on files is last checked after the dump, and exists again only from the restore. Nothing can put the events of
// that gap in its queue. So the target looks for what changed in the gap, by the files' times, and aborts the move if a
// watch would have heard of it. The source's watch then has the event, or the next move has the change.

// A watchGap begins at the source.
type watchGap struct {
	Boot string
	// Began is by the clock that gives files their times.
	Began int64
	// Files has the device and inode of each that is watched.
	Files [][2]uint64
}

// The events of a directory's own names, and those of a file's contents and attributes.
const (
	nameEvents    = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE
	contentEvents = unix.IN_MODIFY | unix.IN_ATTRIB | unix.IN_CLOSE_WRITE
)

// beginWatchGap comes before a dumped tree's queues are found empty. It returns nil if the tree watches nothing.
func beginWatchGap(tree Tree) (*watchGap, error) {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now); err != nil {
		return nil, os.NewSyscallError("clock_gettime", err)
	}
	marks, err := inotifyMarks(tree)
	if err != nil || len(marks) == 0 {
		return nil, err
	}
	boot, err := bootID()
	gap := &watchGap{Boot: string(boot), Began: now.Nano()}
	for _, m := range marks {
		gap.Files = append(gap.Files, [2]uint64{m.device, m.number})
	}
	return gap, err
}

func inotifyMarks(tree Tree) (all []mark, err error) {
	err = eachDescriptor(tree, func(d descriptor) error {
		if d.name != inotifyName {
			return nil
		}
		marks, err := d.readMarks()
		all = append(all, marks...)
		return err
	})
	return all, err
}

// checkWatchGaps fails if a restored tree has missed a change. received is when the task's files had all arrived.
func checkWatchGaps(trees []Tree, found []omitted, received time.Time) error {
	var made []string
	for i, tree := range trees {
		for _, f := range found[i].Files {
			made = append(made, tree.socketPath(f))
		}
		for _, g := range found[i].Ghosts {
			made = append(made, g.onMachine(tree, g.Made))
		}
	}
	for i, tree := range trees {
		if err := found[i].WatchGap.checkQuiet(tree, received, made); err != nil {
			return err
		}
	}
	return nil
}

// checkQuiet takes the machine's paths at which the restore itself has made names.
func (g *watchGap) checkQuiet(tree Tree, received time.Time, made []string) error {
	if g == nil {
		return nil
	}
	marks, err := inotifyMarks(tree)
	if err != nil || slices.ContainsFunc(marks, func(m mark) bool { return m.mask&dumpEvents != 0 }) { // it would hear the search
		return err
	}
	boot, err := bootID()
	if err != nil {
		return err
	}
	mounts, err := mountinfo.PidMountInfo(tree.viewer()) //nolint:staticcheck // its successor only leaves the file to be opened
	if err != nil {
		return err
	}
	shared := map[[2]uint64]bool{}
	for _, file := range g.Files {
		shared[file] = g.Boot == string(boot)
	}
	restoredIn := map[inodeKey]bool{}
	for _, path := range made {
		if dir := new(unix.Stat_t); path != "" && unix.Stat(filepath.Dir(path), dir) == nil { // or nothing was made there
			restoredIn[inodeKey{dir.Dev, dir.Ino}] = true
		}
	}
	for _, m := range marks {
		search := changeSearch{since: received.UnixNano(), mask: m.mask, restoredHere: restoredIn[m.inodeKey]}
		if search.shared = shared[[2]uint64{m.device, m.number}]; search.shared {
			search.since = g.Began
		}
		searched := false
		m.eachLink(procPath(tree.viewer(), "root"), mounts, func(link string) {
			if !searched {
				searched, err = true, search.check(link)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A changeSearch looks at one watched file or directory.
type changeSearch struct {
	since int64
	mask  uint32
	// shared says that the source watches the very same one, and restoredHere that the restore has made names in it.
	shared, restoredHere bool
}

func (s changeSearch) check(link string) error {
	var system unix.Statfs_t
	var file unix.Stat_t
	if err := unix.Statfs(link, &system); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	// The restore fills a tmpfs, and a server's files have another clock's times.
	onDisk := system.Type == unix.EXT4_SUPER_MAGIC || system.Type == unix.XFS_SUPER_MAGIC || system.Type == unix.BTRFS_SUPER_MAGIC
	if !onDisk && (!s.shared || system.Type != unix.TMPFS_MAGIC) {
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

func (s changeSearch) finds(link string, file unix.Stat_t) (bool, error) {
	if file.Mode&unix.S_IFMT != unix.S_IFDIR {
		return s.mask&(contentEvents|unix.IN_MOVE_SELF) != 0 && s.isChangedFile(file), nil
	}
	if s.mask&nameEvents != 0 && !s.restoredHere && s.inGap(file.Ctim) {
		return true, nil
	}
	if s.mask&contentEvents == 0 && !s.restoredHere {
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
func (s changeSearch) isChangedFile(file unix.Stat_t) bool {
	kind := file.Mode & unix.S_IFMT
	return (kind == unix.S_IFREG || kind == unix.S_IFLNK) && s.inGap(file.Ctim)
}

// inGap is false for a time that is yet to come, as after the clock was put back.
func (s changeSearch) inGap(t unix.Timespec) bool {
	return t.Nano() >= s.since && t.Nano() <= time.Now().UnixNano()
}
