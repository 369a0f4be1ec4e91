package podman

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
)

// `podman cp` also writes straight to the host's directories that an ended container mounts. One that the move has copied is
// stale, so it is covered as a volume is, until the container has been removed. One that the target shares is left alone.
//
// A volume with a device is treated as such a directory. Podman would take a cover for its own mount of the device, and
// unmount the wrong one. So that mount is itself made read-only, as a layer's is.

// machinePaths are written by Podman, Perch or any of the machine's programs. A cover of one, or of a directory above it, would
// fail those, and could keep Podman from the very removal that ends the cover.
var machinePaths = []string{
	"/dev/shm/libpod_lock", "/etc", "/run/libpod", "/run/lock", "/run/netns", "/run/runc", "/tmp", "/var/lib/cni", "/var/log", "/var/tmp",
	transit.Machine.Disk, transit.Machine.Memory,
}

// neededPaths returns machinePaths and those that depend on the machine's settings, without symbolic links.
func (c container) neededPaths(n *transit.Note) []string {
	paths := slices.Concat(machinePaths, []string{c.StaticDir, c.ResolvConfPath, n.Machine, files.LedgersLink(n.Machine)})
	for i, path := range paths {
		paths[i] = resolve(path)
	}
	return paths
}

// noteWritable lists the paths that a seal may make read-only, apart from the task's own volumes.
func (c container) noteWritable(n *transit.Note, noted *transit.Container) error {
	mayWrite := func(m mount) bool {
		var system unix.Statfs_t
		isHosts := m.Type == "bind" || m.Type == "volume" && !slices.Contains(volumeNames(n), m.Name)
		return isHosts && m.RW && unix.Statfs(m.Source, &system) == nil && system.Flags&unix.ST_RDONLY == 0
	}
	listMounts := sync.OnceValues(func() ([]*mountinfo.Info, error) { return mountinfo.GetMounts(nil) })
	noteBind := func(path string) {
		holds := func(needed string) bool { return needed == path || isBelow(needed, path) }
		if !slices.ContainsFunc(c.neededPaths(n), holds) {
			noted.WritableBinds = append(noted.WritableBinds, path)
		}
	}
	for _, m := range c.Mounts {
		if !mayWrite(m) {
			continue
		}
		mounts, err := listMounts()
		if err != nil {
			return err
		}
		source := resolve(m.Source)
		if m.Type == "volume" && (storage{mounts: mounts}).mountAt(source) != nil {
			noted.WritableDevices = append(noted.WritableDevices, source)
		} else {
			noteBind(source)
		}
		for _, below := range mountsBelow(mounts, source) {
			if !isReadOnly(below) && !files.IsKernelType(below.FSType) {
				noteBind(below.Mountpoint)
			}
		}
	}
	return nil
}

// writablePaths gathers those of a note's containers. A directory comes before the ones in it.
func writablePaths(n *transit.Note) (binds, devices []string) {
	for _, c := range n.Containers {
		binds = append(binds, c.WritableBinds...)
		devices = append(devices, c.WritableDevices...)
	}
	slices.Sort(binds)
	return slices.Compact(binds), devices
}

// sealBinds returns the paths that it has made read-only, now or earlier, and what the move has copied.
func (s storage) sealBinds(n *transit.Note) (sealed []string, left files.Left, failed error) {
	binds, devices := writablePaths(n)
	if len(binds)+len(devices) == 0 {
		return nil, left, nil
	}
	ledger, err := files.LedgerOf(n.Machine, n.Task)
	if err != nil {
		return nil, left, err
	}
	if left, err = ledger.Left(); err != nil {
		return nil, left, err
	}
	for _, path := range devices {
		if left.Has(path) && s.mountAt(path) != nil {
			failed = errors.Join(failed, setMount(unix.AT_FDCWD, path, unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
			sealed = append(sealed, path)
		}
	}
	for _, path := range binds {
		if !left.Has(path) {
			continue
		}
		if !s.isCovered(path) {
			failed = errors.Join(failed, coverReadOnly(n, path))
		}
		sealed = append(sealed, path)
	}
	return sealed, left, failed
}

func mountsBelow(mounts []*mountinfo.Info, dir string) []*mountinfo.Info {
	return slices.DeleteFunc(slices.Clone(mounts), func(m *mountinfo.Info) bool { return !isBelow(m.Mountpoint, dir) })
}

func isReadOnly(m *mountinfo.Info) bool { return strings.HasPrefix(m.Options+",", "ro,") }

func isBelow(path, dir string) bool {
	return path != dir && strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// isCovered reports whether the topmost mount at a path is read-only, and shows just the files that it hides.
func (s storage) isCovered(path string) bool {
	top := s.mountAt(path)
	if top == nil || !isReadOnly(top) {
		return false
	}
	return slices.ContainsFunc(s.mounts, func(under *mountinfo.Info) bool {
		hidden := filepath.Join(under.Root, strings.TrimPrefix(path, under.Mountpoint))
		return under.ID == top.Parent && under != top && under.Major == top.Major && under.Minor == top.Minor && hidden == top.Root
	})
}

// unsealDevices undoes what sealBinds does to those. A reboot has done that already.
func (s storage) unsealDevices(n *transit.Note) (failed error) {
	if !n.MaySeal || !n.Current {
		return nil
	}
	_, devices := writablePaths(n)
	for _, path := range devices {
		if m := s.mountAt(path); m != nil && isReadOnly(m) {
			failed = errors.Join(failed, setMount(unix.AT_FDCWD, path, unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}))
		}
	}
	return failed
}

// sealStoppedBinds is SealStopped for the host's directories. Others than Podman may have written there since the stop, so a
// change counts only if the last round has missed it.
func (s storage) sealStoppedBinds(n *transit.Note, stopped time.Time) error {
	sealed, left, err := s.sealBinds(n)
	if err != nil {
		return fmt.Errorf("make the stopped containers' mounted directories read-only: %w", err)
	}
	if err := checkNoCopier(slices.Concat(sealed, s.volumes)); err != nil {
		return err
	}
	for _, path := range sealed {
		if err := s.checkUnchangedSince(path, stopped, left.IsAsSent); err != nil {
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
