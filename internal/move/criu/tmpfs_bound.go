package criu

import (
	"fmt"
	"os"
	"slices"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
)

// A runtime mounts a container's /dev/shm, and a volume in memory, on the machine, with the limits in its record. A remount
// may have changed those since, and a program that has mapped more than the target's allows would die of SIGBUS.

// tmpfsLimits are zero where a tmpfs has no limit.
type tmpfsLimits struct {
	Bytes  uint64 `json:"bytes"`
	Inodes uint64 `json:"inodes"`
}

// readTmpfsLimits returns nil unless a path is the root of a tmpfs. Any other path may be in the machine's /run.
func readTmpfsLimits(path string) (*tmpfsLimits, error) {
	const rootInode = 1
	var system unix.Statfs_t
	if err := unix.Statfs(path, &system); err != nil || system.Type != unix.TMPFS_MAGIC {
		return nil, os.NewSyscallError("statfs", err)
	}
	var file unix.Stat_t
	if err := unix.Stat(path, &file); err != nil || file.Ino != rootInode {
		return nil, os.NewSyscallError("stat", err)
	}
	return &tmpfsLimits{Bytes: system.Blocks * uint64(system.Bsize), Inodes: system.Files}, nil
}

// impose gives these limits to the tmpfs at a path. Unlike a remount, it leaves the mount's flags alone.
func (l tmpfsLimits) impose(path string) error {
	system, err := unix.Fspick(unix.AT_FDCWD, path, unix.FSPICK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fspick", err)
	}
	defer func() { _ = unix.Close(system) }()
	for name, value := range map[string]uint64{"size": l.Bytes, "nr_inodes": l.Inodes} {
		if err := unix.FsconfigSetString(system, name, fmt.Sprint(value)); err != nil {
			return os.NewSyscallError("fsconfig", err)
		}
	}
	return os.NewSyscallError("fsconfig", unix.FsconfigReconfigure(system))
}

// eachBoundTmpfs visits the mounts that show a whole tmpfs of the runtime's.
func (m *member) eachBoundTmpfs(visit func(specs.Mount, tmpfsLimits) error) error {
	own := slices.Concat(m.noted.Private, m.noted.Volumes)
	for _, mount := range m.Config.Mounts {
		if !runc.IsBind(mount) || !slices.Contains(own, mount.Destination) {
			continue
		}
		limits, err := readTmpfsLimits(mount.Source)
		if limits != nil {
			err = visit(mount, *limits)
		}
		if err != nil && !gone(err) { // The copying of files judges a source that is missing.
			return fmt.Errorf("carry the size of the container's %s: %w", mount.Destination, err)
		}
	}
	return nil
}

func (m *member) noteBoundTmpfs() error {
	m.BoundTmpfs = map[string]tmpfsLimits{}
	return m.eachBoundTmpfs(func(mount specs.Mount, limits tmpfsLimits) error {
		m.BoundTmpfs[mount.Destination] = limits
		return nil
	})
}

// resizeBoundTmpfs gives the target's the source's limits, before any file arrives.
func (m *member) resizeBoundTmpfs() error {
	return m.eachBoundTmpfs(func(mount specs.Mount, has tmpfsLimits) error {
		wanted, sent := m.BoundTmpfs[mount.Destination]
		if !sent || wanted == has {
			return nil
		}
		return wanted.impose(mount.Source)
	})
}

// checkBoundTmpfsUnchanged fails if one has been remounted since the target was told its limits.
func (b bundle) checkBoundTmpfsUnchanged() error {
	for _, mount := range b.Config.Mounts {
		noted, isNoted := b.BoundTmpfs[mount.Destination]
		if !isNoted || !runc.IsBind(mount) {
			continue
		}
		now, err := readTmpfsLimits(mount.Source)
		if err != nil {
			return err
		}
		if now != nil && *now != noted {
			return fmt.Errorf("the size of the container's %s changed during the move", mount.Destination)
		}
	}
	return nil
}
