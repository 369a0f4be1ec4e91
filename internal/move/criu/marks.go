package criu

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/watches"
)

func (d descriptor) readMarks() ([]watches.Mark, error) {
	info, err := d.info()
	return watches.Parse(string(info)), err
}

func keyOf(m watches.Mark) inodeKey { return inodeKey{m.Device, m.Inode} }

// readWatchFlags returns those that CRIU drops, by the numbers of their watches.
func readWatchFlags(s subject) (map[int]uint32, error) {
	if s.name != inotifyName {
		return nil, nil
	}
	marks, err := s.readMarks()
	flags := map[int]uint32{}
	for _, m := range marks {
		if set := m.Mask & (unix.IN_ONESHOT | unix.IN_EXCL_UNLINK); set != 0 {
			flags[m.Watch] = set
		}
	}
	if len(flags) == 0 {
		return nil, err
	}
	return flags, err
}

func setWatchFlags(s subject, flags map[int]uint32) error {
	marks, err := s.readMarks()
	mounts, unread := mountinfo.PidMountInfo(s.pid) //nolint:staticcheck // its successor only leaves the file to be opened
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	return s.borrow(func(fd int) (failure error) {
		root, unopened := procPath(s.pid, "root"), map[uint64]map[uint64]watches.Mark{} // by device and inode
		set := func(path string, m watches.Mark, how uint32) {
			number, err := unix.InotifyAddWatch(fd, path, m.Mask|flags[m.Watch]|unix.IN_MASK_ADD|how)
			if err == nil && number != m.Watch {
				err = fmt.Errorf("%s is not the file that it watches", path)
			}
			failure = cmp.Or(failure, os.NewSyscallError("inotify_add_watch", err))
			delete(flags, m.Watch)
		}
		for _, m := range marks {
			if flags[m.Watch] != 0 {
				m.EachLink(root, mounts, func(link string) { set(link, m, 0) })
			}
			if flags[m.Watch] == 0 {
				continue
			} else if unopened[m.Device] == nil {
				unopened[m.Device] = map[uint64]watches.Mark{}
			}
			unopened[m.Device][m.Inode] = m
		}
		for _, mount := range mounts {
			wanted := unopened[unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))]
			watches.FindInodes(root+mount.Mountpoint, wanted, func(path string, m watches.Mark) { set(path, m, unix.IN_DONT_FOLLOW) })
		}
		return failure
	})
}

type inotifyWatch struct {
	descriptor
	mask uint32
}

// inotifyWatches returns a stopped tree's, by their files.
func inotifyWatches(tree Tree) (map[inodeKey][]inotifyWatch, error) {
	all := map[inodeKey][]inotifyWatch{}
	return all, eachDescriptor(tree, func(d descriptor) error {
		if d.name != inotifyName {
			return nil
		}
		marks, err := d.readMarks()
		for _, m := range marks {
			all[keyOf(m)] = append(all[keyOf(m)], inotifyWatch{d, m.Mask})
		}
		return err
	})
}

// unheard runs change while the watches on some directories are muted.
func unheard(watches map[inodeKey][]inotifyWatch, dirs []string, change func() error) (err error) {
	for _, dir := range dirs {
		var s unix.Stat_t
		if err := unix.Stat(dir, &s); err != nil {
			return err
		}
		for _, w := range watches[inodeKey{s.Dev, s.Ino}] {
			defer func() { err = errors.Join(err, w.listen(dir, w.mask)) }()
			if err := w.listen(dir, 0); err != nil {
				return err
			}
		}
	}
	return change()
}

func (w inotifyWatch) listen(path string, mask uint32) error {
	return w.borrow(func(fd int) error {
		_, err := unix.InotifyAddWatch(fd, path, mask|unix.IN_UNMOUNT) // which every watch hears, and a mask may not be empty
		return os.NewSyscallError("inotify_add_watch", err)
	})
}
