package criu

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/watches"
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
		gap.Files = append(gap.Files, [2]uint64{m.Device, m.Inode})
	}
	return gap, err
}

func inotifyMarks(tree Tree) (all []watches.Mark, err error) {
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
	if err != nil || slices.ContainsFunc(marks, func(m watches.Mark) bool { return m.Mask&watches.LookingEvents != 0 }) { // it would hear the search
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
		search := watches.Search{Since: received.UnixNano(), Mask: m.Mask, RestoredHere: restoredIn[keyOf(m)]}
		if search.Shared = shared[[2]uint64{m.Device, m.Inode}]; search.Shared {
			search.Since = g.Began
		}
		searched := false
		m.EachLink(procPath(tree.viewer(), "root"), mounts, func(link string) {
			if !searched {
				searched, err = true, search.Check(link)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
