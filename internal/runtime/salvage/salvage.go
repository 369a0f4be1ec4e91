// Package salvage keeps the files of a containerd container that may have been deleted by mistake.
//
// A client that hears of a cold move's stop may clean up only after an abort has restarted the container. Its calls are
// those of an owner who wants the container gone, so nothing can refuse them, and no lease stops the removal of a
// snapshot by name. So the files are kept outside containerd:
//
//  1. Before such a container's task is deleted, [Index.Keep] makes hard links to the files of its writable layer.
//  2. If the container starts again, [Index.Drop] removes the links.
//  3. If containerd removes the layer, [Index.Sweep] reports where the files are, and removes them a week later.
package salvage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/runtime/transit"
)

// An Index is a directory with a symbolic link to each kept layer. Hard links cannot leave a file system, so the files
// themselves are in the snapshotter's directory.
type Index string

// Machine is the machine's index.
const Machine Index = "/var/lib/perch-salvage"

const (
	// retention gives an operator time to miss the container. It is limited since the deletion may have been meant.
	retention = 7 * 24 * time.Hour

	// A kept layer's directory has its files, and a symbolic link to the original until that has gone.
	filesName, originalName = "files", "original"
)

// LayerAt returns the writable layer of the overlay at a mount point, which containerd names ROOT/snapshots/NUMBER/fs.
// It returns "" for any other kind of root.
func LayerAt(point string) (string, error) {
	point, err := filepath.EvalSymlinks(point)
	if err != nil {
		return "", err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(point))
	if len(mounts) == 0 {
		return "", err
	}
	for option := range strings.SplitSeq(mounts[0].VFSOptions, ",") {
		layer, found := strings.CutPrefix(option, "upperdir=")
		if found && filepath.IsAbs(layer) && filepath.Base(filepath.Join(layer, "../..")) == "snapshots" {
			return layer, nil
		}
	}
	return "", nil
}

// entry has the snapshot's number, so that a later container with the same id gets another.
func (x Index) entry(ref transit.Ref, layer string) string {
	return filepath.Join(string(x), ref.Namespace+"_"+ref.ID+"_"+filepath.Base(filepath.Dir(layer)))
}

// IsEmpty reports whether nothing is known to be kept.
func (x Index) IsEmpty() bool {
	entries, _ := os.ReadDir(string(x)) // Most machines have no index.
	return len(entries) == 0
}

// Keep links the files of a layer that nothing writes to. It replaces what an earlier call kept of that layer.
func (x Index) Keep(ref transit.Ref, layer string) error {
	if _, err := os.Stat(layer); err != nil { // or the earlier call's files would be replaced by none
		return err
	}
	if err := x.Drop(ref, layer); err != nil {
		return err
	}
	entry := x.entry(ref, layer)
	dir := filepath.Join(layer, "../../../perch-salvage", filepath.Base(entry))
	if err := errors.Join(os.MkdirAll(string(x), 0o700), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	if err := errors.Join(os.Symlink(layer, filepath.Join(dir, originalName)), os.Symlink(dir, entry)); err != nil {
		return err
	}
	return errors.Join(linkTree(layer, filepath.Join(dir, filesName)), vfs.Dir(dir).Sync(), vfs.Dir(string(x)).Sync())
}

// linkTree keeps as much as it can, even if it fails.
func linkTree(from, to string) (failed error) {
	info, err := os.Lstat(from)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return os.Link(from, to)
	}
	if err := os.Mkdir(to, 0o700); err != nil {
		return err
	}
	entries, failed := os.ReadDir(from)
	for _, e := range entries {
		failed = errors.Join(failed, linkTree(filepath.Join(from, e.Name()), filepath.Join(to, e.Name())))
	}
	owner := info.Sys().(*syscall.Stat_t)
	return errors.Join(failed, os.Chown(to, int(owner.Uid), int(owner.Gid)), os.Chmod(to, info.Mode()))
}

// Drop removes what was kept of a layer, if anything. A running container must not see the extra links.
func (x Index) Drop(ref transit.Ref, layer string) error { return remove(x.entry(ref, layer)) }

func remove(entry string) error {
	dir, err := os.Readlink(entry)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.RemoveAll(entry)
}

// Sweep returns the paths of the kept files whose originals have gone since the last sweep, and removes those that have expired.
func (x Index) Sweep(now time.Time) (orphans []string, failed error) {
	entries, failed := os.ReadDir(string(x))
	if errors.Is(failed, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		entry := filepath.Join(string(x), e.Name())
		orphaned, err := sweepOne(entry, now)
		if orphaned {
			orphans = append(orphans, filepath.Join(entry, filesName))
		}
		failed = errors.Join(failed, err)
	}
	return orphans, failed
}

func sweepOne(entry string, now time.Time) (orphaned bool, err error) {
	original := filepath.Join(entry, originalName)
	if _, err := os.Stat(original); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if err := os.Remove(original); !errors.Is(err, fs.ErrNotExist) { // which sets the directory's time, from which retention counts
		return err == nil, err
	}
	dir, err := os.Stat(entry)
	if errors.Is(err, fs.ErrNotExist) { // Its disk is not mounted, or the operator has removed the files.
		return false, nil
	}
	if err != nil || now.Sub(dir.ModTime()) < retention {
		return false, err
	}
	return false, remove(entry)
}
