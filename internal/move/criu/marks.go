package criu

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A mark is a file that inotify or fanotify watches.
type mark struct {
	inodeKey
	watch  int // inotify's number for it
	mask   uint32
	handle unix.FileHandle
}

func (d descriptor) readMarks() (all []mark, err error) {
	info, err := d.info()
	for line := range strings.Lines(string(info)) {
		field := func(name, format string, to any) bool {
			_, text, _ := strings.Cut(line, " "+name+":")
			_, absent := fmt.Sscanf(text, format, to)
			return absent == nil
		}
		var m mark
		var device uint32
		var kind int32
		var text string
		if !field("ino", "%x", &m.number) || !field("sdev", "%x", &device) || !field("mask", "%x", &m.mask) {
			continue
		}
		field("wd", "%x", &m.watch)
		field("fhandle-type", "%x", &kind)
		field("f_handle", "%s", &text)
		handle, _ := hex.DecodeString(text) // or it opens nothing
		const minorBits = 20                // in the kernel's own form
		m.device, m.handle = unix.Mkdev(device>>minorBits, device&(1<<minorBits-1)), unix.NewFileHandle(kind, handle)
		all = append(all, m)
	}
	return all, err
}

// eachLink opens the file by its handle, through each of the mounts below root that can, and visits that descriptor's link.
func (m mark) eachLink(root string, mounts []*mountinfo.Info, visit func(link string)) {
	for _, info := range mounts {
		if unix.Mkdev(uint32(info.Major), uint32(info.Minor)) != m.device {
			continue
		}
		mount, err := unix.Open(root+info.Mountpoint, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		if fd, err := unix.OpenByHandleAt(mount, m.handle, unix.O_PATH|unix.O_CLOEXEC); err == nil {
			visit(fmt.Sprint("/proc/self/fd/", fd))
			_ = unix.Close(fd)
		}
		_ = unix.Close(mount)
	}
}

// findInodes searches a file system that gives no handles, such as an overlay. It takes each that it finds out of wanted.
func findInodes[T any](top string, wanted map[uint64]T, found func(path string, value T)) {
	var device uint64
	_ = filepath.Walk(top, func(path string, info fs.FileInfo, err error) error {
		if len(wanted) == 0 {
			return fs.SkipAll
		} else if err != nil {
			return nil
		}
		file := info.Sys().(*syscall.Stat_t)
		if device = cmp.Or(device, file.Dev); info.IsDir() && file.Dev != device {
			return fs.SkipDir
		} else if value, is := wanted[file.Ino]; is {
			delete(wanted, file.Ino)
			found(path, value)
		}
		return nil
	})
}

// readWatchFlags returns those that CRIU drops, by the numbers of their watches.
func readWatchFlags(s subject) (map[int]uint32, error) {
	if s.name != inotifyName {
		return nil, nil
	}
	marks, err := s.readMarks()
	flags := map[int]uint32{}
	for _, m := range marks {
		if set := m.mask & (unix.IN_ONESHOT | unix.IN_EXCL_UNLINK); set != 0 {
			flags[m.watch] = set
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
		root, unopened := procPath(s.pid, "root"), map[uint64]map[uint64]mark{} // by device and inode
		set := func(path string, m mark, how uint32) {
			number, err := unix.InotifyAddWatch(fd, path, m.mask|flags[m.watch]|unix.IN_MASK_ADD|how)
			if err == nil && number != m.watch {
				err = fmt.Errorf("%s is not the file that it watches", path)
			}
			failure = cmp.Or(failure, os.NewSyscallError("inotify_add_watch", err))
			delete(flags, m.watch)
		}
		for _, m := range marks {
			if flags[m.watch] != 0 {
				m.eachLink(root, mounts, func(link string) { set(link, m, 0) })
			}
			if flags[m.watch] == 0 {
				continue
			} else if unopened[m.device] == nil {
				unopened[m.device] = map[uint64]mark{}
			}
			unopened[m.device][m.number] = m
		}
		for _, mount := range mounts {
			wanted := unopened[unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))]
			findInodes(root+mount.Mountpoint, wanted, func(path string, m mark) { set(path, m, unix.IN_DONT_FOLLOW) })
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
			all[m.inodeKey] = append(all[m.inodeKey], inotifyWatch{d, m.mask})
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
