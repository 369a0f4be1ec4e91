package criu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// CRIU packs any tmpfs that is left to it with tar, which drops sockets' files, and splits the names of a pipe or a device.

const droppedName = "tmpfs-sockets.json"

// A droppedSocket is a socket's file, in a directory as the container sees it.
type droppedSocket struct {
	Dir []byte
	node
}

// notePacked adds to a frozen container's images what tar will drop. carried are the mount points that CRIU leaves alone.
func notePacked(tree Tree, carried []string, images Images) error {
	mounts, err := mountinfo.PidMountInfo(tree.Root) //nolint:staticcheck // as in eachTmpfs
	if err != nil {
		return err
	}
	packed := slices.DeleteFunc(slices.Clone(mounts), func(m *mountinfo.Info) bool {
		return m.FSType != "tmpfs" || strings.HasPrefix(m.Options, "ro") || slices.ContainsFunc(mounts, func(other *mountinfo.Info) bool {
			return deviceOf(other) == deviceOf(m) && (other.Mountpoint == "/" || slices.Contains(carried, other.Mountpoint))
		})
	})
	if len(packed) == 0 {
		return nil
	}
	var all []droppedSocket
	if err := inMounts(tree.Root, func() error {
		for _, m := range packed {
			found, err := findDropped(m)
			if err != nil {
				return err
			}
			all = append(all, found...)
		}
		return nil
	}); err != nil || len(all) == 0 {
		return err
	}
	return images.writeJSON(droppedName, all)
}

// findDropped fails if tar would split a file's names.
func findDropped(m *mountinfo.Info) (all []droppedSocket, err error) {
	err = filepath.Walk(m.Mountpoint, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) { // another mount hides it
			return nil
		} else if info == nil {
			return err
		}
		switch s := info.Sys().(*syscall.Stat_t); {
		case s.Dev != deviceOf(m) && info.IsDir():
			return filepath.SkipDir
		case s.Dev != deviceOf(m):
		case info.Mode()&(fs.ModeNamedPipe|fs.ModeDevice|fs.ModeSocket) != 0 && s.Nlink > 1:
			return mover.Obstacle{Reason: path + " has several names, in a tmpfs that was not copied ahead", Remedy: "try again, or remove the others", Passing: true}
		case info.Mode()&fs.ModeSocket != 0:
			times := []unix.Timespec{unix.Timespec(s.Atim), unix.Timespec(s.Mtim)}
			n := node{Name: []byte(info.Name()), Mode: s.Mode, UID: s.Uid, GID: s.Gid, Times: times}
			if n.Attributes, err = readAttributes(path, new(int64)); err != nil {
				return fmt.Errorf("read the attributes of %s: %w", path, err)
			}
			all = append(all, droppedSocket{[]byte(filepath.Dir(path)), n})
		}
		return err
	})
	return all, err
}

// restoreDropped makes those that CRIU has not bound again, in the root of a stopped process.
func restoreDropped(pid int, images Images) error {
	var all []droppedSocket
	if err := images.readJSON(droppedName, &all); err != nil && !gone(err) {
		return err
	}
	watches := sync.OnceValues(func() (map[inodeKey][]inotifyWatch, error) { return inotifyWatches(Tree{Root: pid}) })
	for _, s := range all {
		if err := s.restore(pid, watches); err != nil {
			return fmt.Errorf("make the file of a socket, %s/%s: %w", s.Dir, s.Name, err)
		}
	}
	return nil
}

func (s droppedSocket) restore(pid int, watches func() (map[inodeKey][]inotifyWatch, error)) error {
	root, err := openRoot(pid)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	dir, err := openIn(root, string(s.Dir))
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	if _, err := os.Lstat(ownLink(dir) + "/" + string(s.Name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var was unix.Stat_t
	all, err := watches()
	if err != nil {
		return err
	}
	if err := unix.Fstat(int(dir.Fd()), &was); err != nil {
		return err
	}
	return unheard(all, []string{ownLink(dir), ownLink(dir) + "/.."}, func() error {
		if err := s.create(ownLink(dir)); err != nil {
			return err
		}
		return unix.UtimesNano(ownLink(dir), []unix.Timespec{was.Atim, was.Mtim})
	})
}
