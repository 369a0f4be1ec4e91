package wrapper

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// A tmpfs ends with its container, so a cold move that aborted after the stop would destroy the only copy of its files. The hold
// therefore keeps a mount of each. If the move aborts, that very file system takes the place of the new one, between runc's create
// and start. Nothing is copied. Some programs cannot start in a used tmpfs, so it is given back only once, and the engine starts
// such a container again. See journal/bugs/cold-move-empties-a-containers-tmpfs.md.

// heldDir has a heldMounts for each container, by its id. A record's directory would not outlast the stop.
const heldDir = "/run/perch-runc/held"

// returnedSuffix names an empty file beside that, which says that the container has been given a tmpfs back.
const returnedSuffix = ".returned"

// firstHeldDescriptor is the number that a child gives the first of its ExtraFiles.
const firstHeldDescriptor = 3

// heldMounts names a hold's process, and the mount point of each of its descriptors in order.
type heldMounts struct {
	Pid     int      `json:"pid"`
	Started uint64   `json:"started"`
	Points  []string `json:"points"`
}

func heldPath(id string) string { return filepath.Join(heldDir, filepath.Base(id)) }

func isWithin(dir, name string) bool { return strings.HasPrefix(path.Clean(name)+"/", dir+"/") }

// keptPoints returns the mount points of each tmpfs that a container can be given back.
func keptPoints(config *specs.Spec) (points []string) {
	startEmpty := []string{"/dev", "/run", "/var/run", "/var/lock", "/proc", "/sys"} // as programs expect at each start
	for i, m := range config.Mounts {
		point := path.Clean(m.Destination)
		if m.Type != "tmpfs" || runc.IsReadOnly(m) || slices.ContainsFunc(startEmpty, func(dir string) bool { return isWithin(dir, point) }) {
			continue
		}
		// Other mounts, and the first process's directory, would stay in the tmpfs that is replaced.
		isInUse := config.Process != nil && isWithin(point, config.Process.Cwd)
		for j, other := range config.Mounts {
			isInUse = isInUse || j != i && isWithin(point, other.Destination)
		}
		if !isInUse {
			points = append(points, point)
		}
	}
	return points
}

func inMounts(pid int, f func() error) error {
	return spare.InNamespace(fmt.Sprintf("/proc/%d/ns/mnt", pid), unix.CLONE_NEWNS, f)
}

// openPoint follows no link, since the container may have made one.
func openPoint(point string) (int, error) {
	return unix.Openat2(unix.AT_FDCWD, point, &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
}

// cloneTmpfs returns a mount, in no namespace, of the tmpfs that the calling thread has at a point. It returns nil if there is none.
func cloneTmpfs(point string) (*os.File, error) {
	place, err := openPoint(point)
	if errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENOENT) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(place) }()
	var system unix.Statfs_t
	if err := unix.Fstatfs(place, &system); err != nil || system.Type != unix.TMPFS_MAGIC {
		return nil, err
	}
	top, err := unix.OpenTree(place, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if errors.Is(err, unix.EINVAL) { // The mount is unbindable.
		return nil, nil
	}
	if err != nil {
		return nil, os.NewSyscallError("open_tree", err)
	}
	return os.NewFile(uintptr(top), point), nil
}

// cloneAll returns a mount of each tmpfs that a process has at some points. Each file is named by its point.
func cloneAll(pid int, points []string) (tops []*os.File, err error) {
	if len(points) == 0 {
		return nil, nil
	}
	err = inMounts(pid, func() error {
		for _, point := range points {
			top, err := cloneTmpfs(point)
			if err != nil {
				return fmt.Errorf("keep the files in %s: %w", point, err)
			}
			if top != nil {
				tops = append(tops, top)
			}
		}
		return nil
	})
	return tops, err
}

// noteHeld says which process has been given a container's mounts.
func noteHeld(id string, pid int, tops []*os.File) (err error) {
	forgetHeld(id) // An earlier hold may have been killed.
	if len(tops) == 0 {
		return nil
	}
	held := heldMounts{Pid: pid}
	for _, top := range tops {
		held.Points = append(held.Points, top.Name())
	}
	if held.Started, err = startTime(pid); err != nil {
		return err
	}
	text, err := json.Marshal(held)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(heldDir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(heldPath(id), text, 0o600)
}

// forgetHeld ignores errors, since a file that it cannot remove names a process that has ended.
func forgetHeld(id string) {
	_ = os.Remove(heldPath(id))
	_ = os.Remove(heldPath(id) + returnedSuffix)
}

// HasUsedTmpfs reports whether a container of Podman's was given a tmpfs back as its cold move was undone.
func HasUsedTmpfs(id string) bool {
	_, err := os.Stat(heldPath(id) + returnedSuffix)
	return err == nil
}

// returnTmpfs gives a container that runc has just created each tmpfs in which an aborted cold move has kept data.
func (r *Record) returnTmpfs() error {
	text, err := os.ReadFile(heldPath(r.ID))
	if errors.Is(err, fs.ErrNotExist) || !inCold(r.Ref, transit.Restarting) {
		return nil
	}
	if err != nil {
		return err
	}
	var held heldMounts
	if err := json.Unmarshal(text, &held); err != nil {
		return err
	}
	if err := os.Rename(heldPath(r.ID), heldPath(r.ID)+returnedSuffix); err != nil {
		return err
	}
	returned, err := held.returnTo(r.Root())
	if returned == 0 {
		err = errors.Join(err, os.Remove(heldPath(r.ID)+returnedSuffix))
	}
	return err
}

// returnTo puts the mounts that have data into a process's namespace, and counts them.
func (h heldMounts) returnTo(pid int) (returned int, err error) {
	holder, err := unix.PidfdOpen(h.Pid, 0)
	if err != nil {
		return 0, os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(holder) }()
	if started, err := startTime(h.Pid); err != nil || started != h.Started {
		return 0, errors.Join(errors.New("the process that kept them has ended"), err)
	}
	for i, point := range h.Points {
		isReturned, failure := returnOne(holder, firstHeldDescriptor+i, pid, point)
		if isReturned {
			returned++
		}
		err = errors.Join(err, failure)
	}
	return returned, err
}

func returnOne(holder, descriptor, pid int, point string) (isReturned bool, _ error) {
	top, err := unix.PidfdGetfd(holder, descriptor, 0)
	if err != nil {
		return false, os.NewSyscallError("pidfd_getfd", err)
	}
	defer func() { _ = unix.Close(top) }()
	hasData, err := tidyTmpfs(top)
	if err != nil || !hasData {
		return false, err
	}
	err = inMounts(pid, func() error { return replaceTmpfs(point, top) })
	return err == nil, err
}

// tidyTmpfs removes sockets and named pipes, which hold nothing, and whose names the program would find in use. It reports
// whether any file has contents.
func tidyTmpfs(top int) (hasData bool, _ error) {
	root, err := os.OpenRoot(fmt.Sprint("/proc/self/fd/", top))
	if err != nil {
		return false, err
	}
	defer func() { _ = root.Close() }()
	var tidy func(dir string) error // fs.WalkDir would refuse names that are not UTF-8.
	tidy = func(dir string) error {
		opened, err := root.Open(dir)
		if err != nil {
			return err
		}
		entries, err := opened.Readdir(0)
		_ = opened.Close()
		for _, e := range entries {
			switch name := path.Join(dir, e.Name()); {
			case e.IsDir():
				err = errors.Join(err, tidy(name))
			case e.Mode()&(fs.ModeSocket|fs.ModeNamedPipe) != 0:
				err = errors.Join(err, root.Remove(name))
			case e.Mode().IsRegular() && e.Size() > 0:
				hasData = true
			}
		}
		return err
	}
	err = tidy(".")
	return hasData, err
}

// replaceTmpfs unmounts the calling thread's first, since a mount that another covers would hinder a later live move.
func replaceTmpfs(point string, top int) error {
	fresh, err := cloneTmpfs(point)
	if fresh == nil {
		return errors.Join(fmt.Errorf("%s is no longer a tmpfs", point), err)
	}
	defer func() { _ = fresh.Close() }()
	if err := unix.Unmount(point, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
		return os.NewSyscallError("umount", err)
	}
	if err := attach(top, point); err != nil {
		return errors.Join(err, attach(int(fresh.Fd()), point))
	}
	return nil
}

func attach(top int, point string) error {
	return os.NewSyscallError("move_mount", unix.MoveMount(top, "", unix.AT_FDCWD, point, unix.MOVE_MOUNT_F_EMPTY_PATH))
}
