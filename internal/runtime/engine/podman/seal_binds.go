package podman

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
)

// `podman cp` also writes straight to the host's directories that an ended container mounts. One that the move has copied is
// stale, so it is covered as a volume is, until the container has been removed. One that the target shares is left alone.

// writableBinds returns the sources of a container's bind mounts that a seal may cover.
func (c container) writableBinds() (sources []string) {
	for _, m := range c.Mounts {
		var system unix.Statfs_t
		if m.Type == "bind" && m.RW && unix.Statfs(m.Source, &system) == nil && system.Flags&unix.ST_RDONLY == 0 {
			sources = append(sources, resolve(m.Source))
		}
	}
	return sources
}

func bindsOf(n *transit.Note) (all []string) {
	for _, c := range n.Containers {
		all = append(all, c.WritableBinds...)
	}
	slices.Sort(all) // so that a directory comes before those in it
	return slices.Compact(all)
}

// coverBinds returns those that it has covered, now or earlier, and what the move has copied.
func (s storage) coverBinds(n *transit.Note) (covered []string, left files.Left, failed error) {
	binds := bindsOf(n)
	if len(binds) == 0 {
		return nil, left, nil
	}
	ledger, err := files.LedgerOf(n.Machine, n.Task)
	if err != nil {
		return nil, left, err
	}
	if left, err = ledger.Left(); err != nil {
		return nil, left, err
	}
	for _, path := range binds {
		hasIt := func(outer string) bool { return isBelow(path, outer) }
		wouldHide := func(m *mountinfo.Info) bool { return isBelow(m.Mountpoint, path) }
		if !left.Has(path) || slices.ContainsFunc(covered, hasIt) || slices.ContainsFunc(s.mounts, wouldHide) {
			continue
		}
		if !s.isCovered(path) {
			failed = errors.Join(failed, coverReadOnly(path))
		}
		covered = append(covered, path)
	}
	return covered, left, failed
}

func isBelow(path, dir string) bool {
	return path != dir && strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// isCovered reports whether the topmost mount at a path is read-only, and shows just the files that it hides.
func (s storage) isCovered(path string) bool {
	top := s.mountAt(path)
	if top == nil || !strings.HasPrefix(top.Options+",", "ro,") {
		return false
	}
	return slices.ContainsFunc(s.mounts, func(under *mountinfo.Info) bool {
		hidden := filepath.Join(under.Root, strings.TrimPrefix(path, under.Mountpoint))
		return under.ID == top.Parent && under != top && under.Major == top.Major && under.Minor == top.Minor && hidden == top.Root
	})
}

// uncoverBinds undoes coverBinds. A reboot has done that already.
func (s storage) uncoverBinds(n *transit.Note) (failed error) {
	if !n.MaySeal || !n.Current {
		return nil
	}
	for _, path := range bindsOf(n) {
		if s.isCovered(path) {
			failed = errors.Join(failed, os.NewSyscallError("umount", unix.Unmount(path, unix.MNT_DETACH)))
		}
	}
	return failed
}

// sealStoppedBinds is SealStopped for the host's directories. Others than Podman may have written there since the stop, so a
// change counts only if the last round has missed it.
func (s storage) sealStoppedBinds(n *transit.Note, stopped time.Time) error {
	covered, left, err := s.coverBinds(n)
	if err != nil {
		return fmt.Errorf("make the stopped containers' mounted directories read-only: %w", err)
	}
	if err := checkNoCopier(slices.Concat(covered, s.volumes)); err != nil {
		return err
	}
	for _, path := range covered {
		if err := checkUnchangedSince(path, stopped, left.IsAsSent); err != nil {
			return err
		}
	}
	return nil
}

// checkNoCopier fails if a process has its root in one of some directories, as the child of `podman cp` does. One that entered
// before the directory was covered can still write there.
func checkNoCopier(dirs []string) error {
	if len(dirs) == 0 {
		return nil
	}
	all, err := procfs.AllProcs()
	for _, p := range all {
		if root, _ := p.RootDir(); slices.Contains(dirs, root) { // It may have ended.
			return errCopying
		}
	}
	return err
}
