package criu

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/lines"
)

// CRIU takes the target's files for the very ones that the task had. This file finds where a copy is not as good.

// An openFile has what a descriptor must still show after a restore.
type openFile struct {
	Process, FD int
	// Unlisted stands for the names after its place in a directory, if it has begun to list that.
	Unlisted *uint64 `json:",omitempty"`
	// Watched has the paths of each watched file that has several. CRIU keeps any one, and a move may part them.
	Watched [][][]byte `json:",omitempty"`
	// Advice is posix_fadvise's, which CRIU drops. It changes only speed, so it is no trait, which release 0.6 would refuse.
	Advice []int `json:",omitempty"`
	// Line is for a file of /proc. Release 0.7 leaves it out, and passes over it.
	Line lines.Place `json:",omitzero"`
}

func readOpenFiles(tree Tree, view *hiddenView) (all []openFile, err error) {
	err = eachDescriptor(tree, func(d descriptor) (err error) {
		f := openFile{Process: d.process.ownID, FD: d.number}
		if isWatch(d.name) && !tree.Container {
			err = f.readWatched(d)
		} else if strings.HasPrefix(d.name, "/") && isDirectory(d.link()) {
			moving := func(place int64) error {
				return tree.brake.note(brakeNote{PID: d.pid, Places: []usedPlace{{d.number, place}}})
			}
			err = d.borrow(func(fd int) error { return f.readUnlisted(fd, moving) })
		} else if strings.HasPrefix(d.name, "/") {
			if err := checkKernelFile(d); err != nil {
				return err
			}
			if f.Line, err = lines.Find(d.name, view.of(d.pid).File(d.number)); err != nil {
				return err
			}
			f.Advice, err = view.of(d.pid).File(d.number).Advice()
		}
		if f.Unlisted != nil || f.Watched != nil || f.Advice != nil || f.Line.IsKnown {
			all = append(all, f)
		}
		return err
	})
	return all, err
}

func isDirectory(path string) bool {
	var s unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &s) == nil && s.Mode&unix.S_IFMT == unix.S_IFDIR
}

// readUnlisted calls moving before it moves the descriptor for a moment.
func (f *openFile) readUnlisted(fd int, moving func(place int64) error) (err error) {
	var system unix.Statfs_t
	place, _ := unix.Seek(fd, 0, io.SeekCurrent) // which fails with O_PATH
	if place <= 0 || unix.Fstatfs(fd, &system) == nil && system.Type == unix.PROC_SUPER_MAGIC {
		return nil
	}
	if system.Type != unix.OVERLAYFS_SUPER_MAGIC {
		fd, err = unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	} else if err = moving(place); err == nil { // there a place counts in the list that this open file made at its start
		fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		return err
	}
	dir := os.NewFile(uintptr(fd), "directory")
	defer func() {
		_, unplaced := dir.Seek(place, io.SeekStart)
		err = errors.Join(err, unplaced, dir.Close())
	}()
	if _, err := dir.Seek(place, io.SeekStart); err != nil {
		return err
	}
	names, err := dir.Readdirnames(0)
	f.Unlisted = new(uint64)
	for _, name := range names {
		*f.Unlisted += xxhash.Sum64String(name)
	}
	if gone(err) {
		return nil
	}
	return err
}

func (f *openFile) readWatched(d descriptor) error {
	marks, err := d.readMarks()
	mounts, unread := mountinfo.GetMounts(nil)
	for _, m := range marks {
		var paths [][]byte
		m.EachLink("", mounts, func(link string) {
			if path, _ := os.Readlink(link); sameFile(path, link) { // or that mount does not show it
				paths = append(paths, []byte(path))
			}
		})
		if len(paths) > 1 {
			f.Watched = append(f.Watched, paths)
		}
	}
	return errors.Join(err, unread)
}

// complete advises the restored descriptor, and checks it.
func (f openFile) complete(fd int) error {
	for _, advice := range f.Advice {
		if err := unix.Fadvise(fd, 0, 0, advice); err != nil {
			return os.NewSyscallError("fadvise", err)
		}
	}
	if f.Line.IsKnown {
		if err := f.Line.Resume(fd); err != nil {
			return err
		}
	}
	var here openFile
	if f.Unlisted != nil {
		if err := here.readUnlisted(fd, func(int64) error { return nil }); err != nil {
			return err
		} else if here.Unlisted == nil || *here.Unlisted != *f.Unlisted {
			return errors.New("the program has listed a part of a directory, whose names are in another order here")
		}
	}
	for _, paths := range f.Watched {
		paths = slices.DeleteFunc(paths, func(path []byte) bool { return unix.Access(string(path), unix.F_OK) != nil })
		for _, path := range paths {
			if !sameFile(string(path), string(paths[0])) {
				return fmt.Errorf("the program watches %s, which on the source is %s too, but not here", path, paths[0])
			}
		}
	}
	return nil
}
