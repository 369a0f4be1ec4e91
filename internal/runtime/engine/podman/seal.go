package podman

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// `podman cp` writes straight to the layer and volumes of a container that has ended. Once those have been sent, such a write
// would be removed with them. So they are made read-only: a layer by its mount, and a volume by a mount of itself.

// storage is where a note's containers have files that are removed with them.
type storage struct {
	layers  []string // the mount points of overlays
	volumes []string
	mounts  []*mountinfo.Info
}

func findStorage(n *transit.Note) (s storage, err error) {
	if s.mounts, err = mountinfo.GetMounts(nil); err != nil {
		return s, err
	}
	for _, v := range n.Volumes {
		s.volumes = append(s.volumes, resolve(filepath.Join(v.Dir, "_data")))
	}
	for _, c := range n.Containers {
		record, err := wrapper.Find(c.Ref)
		if errors.Is(err, fs.ErrNotExist) || !c.Layer {
			continue
		}
		if err != nil {
			return s, err
		}
		config, err := record.Config()
		if err != nil {
			return s, err
		}
		root := resolve(config.Root.Path)
		if m := s.mountAt(root); m != nil && m.FSType == "overlay" {
			s.layers = append(s.layers, root)
		}
	}
	return s, nil
}

// mountAt returns the topmost one, or nil.
func (s storage) mountAt(path string) *mountinfo.Info {
	for _, m := range slices.Backward(s.mounts) {
		if m.Mountpoint == path {
			return m
		}
	}
	return nil
}

func (s storage) makeReadOnly(n *transit.Note) (failed error) {
	for _, root := range s.layers {
		failed = errors.Join(failed, setMount(unix.AT_FDCWD, root, unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
	}
	for _, dir := range s.volumes {
		if s.mountAt(dir) == nil { // or it is covered already, or a tmpfs, which ends with its container
			failed = errors.Join(failed, coverReadOnly(n, dir))
		}
	}
	return failed
}

func setMount(dir int, path string, attr unix.MountAttr) error {
	return os.NewSyscallError("mount_setattr", unix.MountSetattr(dir, path, unix.AT_EMPTY_PATH, &attr))
}

// coverReadOnly mounts a directory on itself. The mounts below it stay visible, and as writable as they were.
func coverReadOnly(n *transit.Note, dir string) error {
	tree, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return &fs.PathError{Op: "open_tree", Path: dir, Err: err}
	}
	defer func() { _ = unix.Close(tree) }()
	// The removal of a cover that was shared would unmount the originals of those mounts too.
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Propagation: unix.MS_PRIVATE}); err != nil {
		return os.NewSyscallError("mount_setattr", err)
	}
	if err := setMount(tree, "", unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return err
	}
	var cover unix.Statx_t
	if err := unix.Statx(tree, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &cover); err != nil {
		return os.NewSyscallError("statx", err)
	}
	if err := transit.Machine.NoteCover(n, cover.Mnt_id); err != nil {
		return err
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(tree, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// SealStopped follows a cold move's last round, and lasts until Unseal. It fails if a file has changed since the containers stopped.
// An earlier seal would give the volumes new mounts, so the last round would send them whole.
func SealStopped(n *transit.Note, stopped time.Time) error {
	s, err := findStorage(n)
	if err != nil {
		return err
	}
	if err := s.makeReadOnly(n); err != nil {
		return fmt.Errorf("make the stopped containers' files read-only: %w", err)
	}
	if err := s.sealStoppedBinds(n, stopped); err != nil {
		return err
	}
	dirs := s.volumes
	for _, root := range s.layers {
		dirs = append(dirs, filepath.Join(root, "../diff"))
	}
	for _, dir := range dirs {
		if err := s.checkUnchangedSince(dir, stopped, func(string) bool { return false }); err != nil {
			return err
		}
	}
	return nil
}

// checkUnchangedSince passes over a file whose change has been sent, and over the mounts below the directory.
func (s storage) checkUnchangedSince(dir string, since time.Time, isSent func(path string) bool) error {
	below := mountsBelow(s.mounts, dir)
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if slices.ContainsFunc(below, func(m *mountinfo.Info) bool { return m.Mountpoint == path }) {
			if info.IsDir() {
				return filepath.SkipDir
			}
			return nil
		}
		changed := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
		if changed.After(since) && !changed.After(time.Now()) && !isSent(path) { // A later time is from before the clock was set back.
			return fmt.Errorf("%s was changed after its container had stopped", path)
		}
		return nil
	})
}

// Seal is for containers that run on another machine. It also keeps Podman from mounting their layers again, for good.
func Seal(n *transit.Note) error {
	s, err := findStorage(n)
	if err != nil {
		return err
	}
	_, _, unsealed := s.sealBinds(n)
	failed := errors.Join(unsealed, s.makeReadOnly(n))
	for _, root := range s.layers {
		failed = errors.Join(failed, spoilWorkDir(filepath.Join(root, "../work")))
	}
	return failed
}

// spoilWorkDir puts a file in the place of an overlay's work directory. Podman removes both with the layer.
func spoilWorkDir(work string) error {
	if err := os.Rename(work, work+".left"); err != nil {
		return err
	}
	return os.WriteFile(work, nil, 0o600)
}

// Unseal makes the layers, volumes and mounted directories writable again. It removes no mount but those of coverReadOnly.
func Unseal(n *transit.Note) error {
	s, err := findStorage(n)
	if err != nil {
		return err
	}
	failed := errors.Join(s.uncover(n), s.unsealDevices(n))
	for _, root := range s.layers {
		failed = errors.Join(failed, setMount(unix.AT_FDCWD, root, unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}))
	}
	return failed
}

// uncover removes the mounts of coverReadOnly, wherever they are by now.
func (s storage) uncover(n *transit.Note) (failed error) {
	var covers []string
	for _, m := range s.mounts {
		if isReadOnly(m) && transit.Machine.HasCover(n, m.ID) && s.isCovered(m.Mountpoint) { // The kernel reuses ids.
			covers = append(covers, m.Mountpoint)
		}
	}
	slices.Sort(covers)
	for _, path := range slices.Backward(slices.Compact(covers)) { // A cover takes those inside it along.
		failed = errors.Join(failed, os.NewSyscallError("umount", unix.Unmount(path, unix.MNT_DETACH)))
	}
	if failed != nil {
		return failed
	}
	return transit.Machine.ForgetCovers(n)
}
