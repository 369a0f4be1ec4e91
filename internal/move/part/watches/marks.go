// Package watches has what both engines need to carry a watch on files: how to find the files, which the kernel knows only as
// inodes, and how to find a change that the copy's watch came too late for.
package watches

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A Mark is a file that inotify or fanotify watches.
type Mark struct {
	Device, Inode uint64
	// Watch is inotify's number for it.
	Watch int
	Mask  uint32

	handle unix.FileHandle
}

// Parse takes a descriptor's file in /proc/PID/fdinfo.
func Parse(info string) (all []Mark) {
	for line := range strings.Lines(info) {
		field := func(name, format string, to any) bool {
			_, text, _ := strings.Cut(line, " "+name+":")
			_, absent := fmt.Sscanf(text, format, to)
			return absent == nil
		}
		var m Mark
		var device uint32
		var kind int32
		var text string
		if !field("ino", "%x", &m.Inode) || !field("sdev", "%x", &device) || !field("mask", "%x", &m.Mask) {
			continue
		}
		field("wd", "%x", &m.Watch)
		field("fhandle-type", "%x", &kind)
		field("f_handle", "%s", &text)
		handle, _ := hex.DecodeString(text) // or it opens nothing
		const minorBits = 20                // in the kernel's own form
		m.Device, m.handle = unix.Mkdev(device>>minorBits, device&(1<<minorBits-1)), unix.NewFileHandle(kind, handle)
		all = append(all, m)
	}
	return all
}

// EachLink opens the file by its handle, through each of the mounts below root that can, and visits that descriptor's link.
func (m Mark) EachLink(root string, mounts []*mountinfo.Info, visit func(link string)) {
	for _, info := range mounts {
		if unix.Mkdev(uint32(info.Major), uint32(info.Minor)) != m.Device {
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

// FindInodes searches a file system that gives no handles, such as an overlay. It takes each that it finds out of wanted.
func FindInodes[T any](top string, wanted map[uint64]T, found func(path string, value T)) {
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
