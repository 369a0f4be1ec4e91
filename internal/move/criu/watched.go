package criu

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/watches"
)

// watchedSettings tell CRIU the paths of the files that a container watches in its root, which is at dir. An overlay gives
// no handle to open them by, and CRIU 4.2 searches only a few directories.
func watchedSettings(tree Tree, dir string) (string, error) {
	var root unix.Stat_t
	if err := unix.Stat(dir, &root); err != nil {
		return "", &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	wanted := map[uint64]bool{}
	err := eachDescriptor(tree, func(d descriptor) error {
		if !isWatch(d.name) {
			return nil
		}
		marks, err := d.readMarks()
		for _, m := range marks {
			if m.Device == root.Dev {
				wanted[m.Inode] = true
			}
		}
		return err
	})
	var settings strings.Builder
	watches.FindInodes(dir, wanted, func(path string, _ bool) { // a file that is missed fails the dump
		if info, unknown := os.Lstat(path); unknown == nil && info.Mode().Type() == fs.ModeSymlink { // CRIU would follow it.
			err = withRemedy(fmt.Errorf("the container watches the symbolic link %s itself, which cannot be carried", path[len(dir):]), "remove the watch")
		}
		if !strings.ContainsAny(path, "\"\\\n") {
			fmt.Fprintf(&settings, "irmap-scan-path \"%s\"\n", filepath.Join("/", path[len(dir):]))
		}
	})
	return settings.String(), err
}
