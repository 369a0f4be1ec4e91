package criu

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchedSettings tell CRIU the paths of the files that a container watches in its root, which is at dir. An overlay gives
// no handle to open them by, and CRIU 4.2 searches only a few directories.
func watchedSettings(tree Tree, dir string) (string, error) {
	var root unix.Stat_t
	if err := unix.Stat(dir, &root); err != nil {
		return "", &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	device := uint64(unix.Major(root.Dev))<<20 | uint64(unix.Minor(root.Dev)) // as the kernel has it
	wanted := map[uint64]bool{}
	err := eachDescriptor(tree, func(d descriptor) error {
		if !isWatch(d.name) {
			return nil
		}
		return d.borrow(func(fd int) error {
			info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd))
			for _, watch := range strings.Split(string(info), " ino:")[1:] {
				var inode, on uint64
				if _, err := fmt.Sscanf(watch, "%x sdev:%x", &inode, &on); err == nil && on == device {
					wanted[inode] = true
				}
			}
			return err
		})
	})
	var settings strings.Builder
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error { // a file that is missed fails the dump
		if len(wanted) == 0 {
			return fs.SkipAll
		} else if err != nil || strings.ContainsAny(path, "\"\\\n") {
			return nil
		}
		if inode := info.Sys().(*syscall.Stat_t).Ino; wanted[inode] {
			delete(wanted, inode)
			fmt.Fprintf(&settings, "irmap-scan-path \"%s\"\n", filepath.Join("/", path[len(dir):]))
		}
		return nil
	})
	return settings.String(), err
}
