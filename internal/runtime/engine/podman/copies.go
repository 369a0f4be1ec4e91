package podman

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// `podman cp` calls no runc, so no gate holds it back. This file keeps it from writing after the last round of files.
//
// For a container that runs, Podman opens the mount namespace, reads the bundle's configuration, and then enters. So a
// lease on the configuration stops new copies, and the open namespace shows those that are under way. For a container that
// has ended, Podman writes to the layer and the volumes directly, so those are sealed before the old copy is killed.

// copiesPoll is how often HoldCopies looks for the end of a copy.
const copiesPoll = 20 * time.Millisecond

// leases keep any other process from opening their files, until they are closed.
type leases []*os.File

func (l leases) Close() (failed error) {
	for _, file := range l {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // A child that is being started may have the descriptor too.
		failed = errors.Join(failed, file.Close())
	}
	return failed
}

// HoldCopies returns once no `podman cp` is under way in a note's containers. Later ones wait until the result is closed.
func HoldCopies(ctx context.Context, n *transit.Note) (io.Closer, error) {
	for {
		held, err := tryHoldCopies(n)
		if err == nil {
			return held, nil
		}
		_ = held.Close() // A copy that was found may be waiting for a lease.
		if !errors.Is(err, errCopying) || !wait.For(ctx, copiesPoll) {
			return nil, err
		}
	}
}

var errCopying = errors.New("`podman cp` is still copying files to or from the container")

func tryHoldCopies(n *transit.Note) (held leases, err error) {
	var namespaces []string
	for _, id := range ids(n) {
		record, err := wrapper.Find(n.Container(id).Ref)
		if err != nil {
			return held, err
		}
		config, err := os.Open(filepath.Join(record.Bundle, runc.ConfigName))
		if err != nil {
			return held, err
		}
		held = append(held, config)
		_, err = unix.FcntlInt(config.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		if errors.Is(err, unix.EAGAIN) { // Podman is reading it.
			return held, errCopying
		}
		if err != nil && !errors.Is(err, unix.EINVAL) { // which says that the machine has switched leases off
			return held, fmt.Errorf("take a lease on %s: %w", config.Name(), err)
		}
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", record.Root()))
		if err != nil {
			return held, fmt.Errorf("container %s no longer runs: %w", id, err)
		}
		namespaces = append(namespaces, namespace)
	}
	return held, checkNoCopy(namespaces)
}

// checkNoCopy fails if a Podman has one of some mount namespaces open.
func checkNoCopy(namespaces []string) error {
	all, err := procfs.AllProcs()
	for _, p := range all {
		if name, _ := p.Comm(); name != "podman" { // It may have ended.
			continue
		}
		open, _ := p.FileDescriptorTargets()
		if slices.ContainsFunc(open, func(target string) bool { return slices.Contains(namespaces, target) }) {
			return errCopying
		}
	}
	return err
}

// Seal keeps Podman from writing to the layers and volumes of containers that have left, until Remove.
func Seal(n *transit.Note) error {
	mounts, failed := mountinfo.GetMounts(nil)
	for _, c := range n.Containers {
		if c.Layer {
			failed = errors.Join(failed, sealLayer(c.Ref, mounts))
		}
	}
	for _, v := range n.Volumes {
		failed = errors.Join(failed, sealVolume(dataOf(v), mounts))
	}
	return failed
}

// sealLayer makes Podman's mount of an overlay read-only, and a later mount of it fail.
func sealLayer(ref transit.Ref, mounts []*mountinfo.Info) error {
	record, err := wrapper.Find(ref)
	if err != nil {
		return err
	}
	config, err := record.Config()
	if err != nil {
		return err
	}
	root := resolve(config.Root.Path)
	if !slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint == root && m.FSType == "overlay" }) {
		return nil
	}
	work := filepath.Join(root, "../work")
	if err := os.Rename(work, work+".left"); err != nil { // which Podman removes with the layer
		return err
	}
	return errors.Join(os.WriteFile(work, nil, 0o600), makeReadOnly(unix.AT_FDCWD, root))
}

func makeReadOnly(dir int, path string) error {
	return os.NewSyscallError("mount_setattr", unix.MountSetattr(dir, path, unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
}

// dataOf returns the directory that a volume's containers see.
func dataOf(v transit.Volume) string { return resolve(filepath.Join(v.Dir, "_data")) }

// sealVolume covers a directory with a read-only mount of itself, unless Podman has a tmpfs there that it will unmount.
func sealVolume(dir string, mounts []*mountinfo.Info) error {
	if slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint == dir }) {
		return makeReadOnly(unix.AT_FDCWD, dir)
	}
	tree, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return &fs.PathError{Op: "open_tree", Path: dir, Err: err}
	}
	defer func() { _ = unix.Close(tree) }()
	if err := makeReadOnly(tree, ""); err != nil {
		return err
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(tree, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// unsealVolumes removes the mounts of sealVolume, and no others.
func unsealVolumes(n *transit.Note) error {
	if len(n.Volumes) == 0 {
		return nil
	}
	mounts, failed := mountinfo.GetMounts(nil)
	for _, v := range n.Volumes {
		dir := dataOf(v)
		isSeal := func(m *mountinfo.Info) bool {
			return m.Mountpoint == dir && strings.HasPrefix(m.Options, "ro,") && strings.HasSuffix(m.Root, "/"+v.Name+"/_data")
		}
		if slices.ContainsFunc(mounts, isSeal) {
			failed = errors.Join(failed, os.NewSyscallError("umount", unix.Unmount(dir, unix.MNT_DETACH)))
		}
	}
	return failed
}
