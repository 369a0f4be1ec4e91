package criu

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/files"
	"perch.example/perch/internal/task/runc"
)

// A runtime unmounts a container's tmpfs at its stop, and makes that and files such as /etc/hosts anew at each start. So a
// cold move holds each tmpfs through the stop, and fills the new one before the first process runs its program. The files
// travel in a tmpfs of their own, which a target of 0.5 takes and ignores.

// runtimesFiles is the Point of that one.
const runtimesFiles = "runtime"

// startsEmpty reports whether programs count on a new file system at a mount point whenever their machine starts.
func startsEmpty(point string) bool {
	return point == "/dev" || slices.ContainsFunc([]string{"/run/", "/var/run/", "/var/lock/", "/proc/", "/sys/"}, func(dir string) bool { return strings.HasPrefix(point+"/", dir) })
}

// holdTmpfs opens those of running containers that are to move cold.
func (c *Container) holdTmpfs() error {
	held := map[uint64]bool{}
	for _, m := range c.members {
		var points []string
		for _, mount := range m.Config.Mounts {
			bound := mount.Source == m.boundSharedMemory() && !slices.Contains(slices.Collect(maps.Values(m.noted.Shared)), mount.Source) // a pod's outlasts the stop
			if point := cmp.Or(m.Links[destinationOf(mount)], destinationOf(mount)); (bound || mount.Type == "tmpfs") && !runc.IsReadOnly(mount) && !startsEmpty(point) {
				points = append(points, point)
			}
		}
		all, err := openTmpfs(m.root, points)
		for _, t := range all {
			if held[t.Device] {
				_ = t.top.Close()
				continue
			}
			m.Tmpfs, held[t.Device] = append(m.Tmpfs, t), true
		}
		if t := (largeTmpfs{Device: ^uint64(slices.Index(c.members, m)), Options: "mode=700", Point: runtimesFiles}); err == nil && len(m.runtimesFiles()) > 0 {
			err = t.create()
			m.Tmpfs = append(m.Tmpfs, t)
		}
		if err != nil {
			return fmt.Errorf("hold the files that container %s has in memory: %w", m.ID, err)
		}
	}
	return nil
}

// openTmpfs opens those that a process's namespace shows at some points.
func openTmpfs(pid int, points []string) (all []largeTmpfs, err error) {
	proc, err := os.OpenRoot("/proc")
	if err != nil {
		return nil, err
	}
	defer func() { _ = proc.Close() }()
	err = inMounts(pid, func() error {
		table, err := proc.Open("thread-self/mountinfo") // the process may have changed its root
		if err != nil {
			return err
		}
		defer func() { _ = table.Close() }()
		mounts, err := mountinfo.GetMountsFromReader(table, mountinfo.FSTypeFilter("tmpfs"))
		for _, m := range mounts {
			if !slices.Contains(points, m.Mountpoint) {
				continue
			}
			place, hidden := openMount(m)
			if hidden != nil { // by another mount
				continue
			}
			top, err := uncover(place)
			if _ = unix.Close(place); err != nil {
				return os.NewSyscallError("open_tree", err)
			}
			all = append(all, largeTmpfs{deviceOf(m), m.Source, m.VFSOptions, m.Mountpoint, os.NewFile(uintptr(top), m.Mountpoint)})
		}
		return err
	})
	return all, err
}

// runtimesFiles returns the machine's paths of those that the container may edit, by their names in transit.
func (m *member) runtimesFiles() map[string]string {
	all := map[string]string{}
	for _, mount := range m.Config.Mounts {
		if info, err := os.Stat(mount.Source); err == nil && info.Mode().IsRegular() && slices.Contains(m.noted.Private, mount.Destination) &&
			!runc.IsReadOnly(mount) && !startsEmpty(mount.Destination) {
			all[url.PathEscape(mount.Destination)] = mount.Source
		}
	}
	return all
}

// packRuntimesFiles follows the stop.
func (m *member) packRuntimesFiles(ctx context.Context) error {
	i := slices.IndexFunc(m.Tmpfs, func(t largeTmpfs) bool { return t.Point == runtimesFiles })
	if i < 0 {
		return nil
	}
	for name, path := range m.runtimesFiles() {
		packed := filepath.Join(ownLink(m.Tmpfs[i].top), name)
		if err := cmp.Or(os.WriteFile(packed, nil, 0o600), files.Copy(ctx, files.Tree{Path: path}, files.Tree{Path: packed})); err != nil {
			return err
		}
	}
	return nil
}

// refill gives a container that runc has just created what it had in memory.
func (m *member) refill(ctx context.Context) error {
	m.charger.beside = m.root
	defer m.charger.end()
	for _, t := range m.Tmpfs {
		fill := m.refillTmpfs
		if t.Point == runtimesFiles {
			fill = m.unpackRuntimesFiles
		}
		if err := fill(ctx, t); err != nil {
			return fmt.Errorf("give container %s back its files in %s: %w", m.ID, t.Point, err)
		}
	}
	return nil
}

func (m *member) refillTmpfs(ctx context.Context, t largeTmpfs) error {
	fresh, err := openTmpfs(m.root, []string{t.Point})
	if len(fresh) == 0 {
		return cmp.Or(err, os.ErrNotExist)
	}
	defer func() { _ = fresh[0].top.Close() }()
	return files.Copy(ctx, files.Tree{Top: t.top}, files.Tree{Top: fresh[0].top, Allocate: m.charger.allocate})
}

func (m *member) unpackRuntimesFiles(ctx context.Context, t largeTmpfs) error {
	paths := m.runtimesFiles()
	packed, err := os.ReadDir(ownLink(t.top))
	for _, e := range packed {
		if path := paths[e.Name()]; path != "" { // or this runtime shows the image's
			err = cmp.Or(err, files.Copy(ctx, files.Tree{Path: filepath.Join(ownLink(t.top), e.Name())}, files.Tree{Path: path}))
		}
	}
	return err
}
