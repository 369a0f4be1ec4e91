package wrapper

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/task/records"
)

// admitToFiles fails if a container would mount files that are still arriving, and that an abort would take away.
func admitToFiles(agents transit.Registry, config *specs.Spec) error {
	var mounts []files.Mount
	for _, m := range config.Mounts {
		if runc.IsBind(m) {
			mounts = append(mounts, files.Mount{Source: m.Source, Dest: m.Destination, Writes: !runc.IsReadOnly(m)})
		}
	}
	usual, _ := filepath.Glob(records.DefaultDir("*")) // an older agent registers none; the pattern is well formed
	var err error
	for _, machine := range slices.Concat(usual, agents.All()) {
		err = errors.Join(err, files.CheckMountsUnclaimed(machine, mounts))
	}
	return err
}

// admitToSealed fails if a container would mount, for writing, a directory that a move has made read-only or is about to. The
// container's mount would stay read-only for good. It cannot wait instead, since Podman holds a lock that the move's end needs.
func admitToSealed(notes transit.Notes, config *specs.Spec) error {
	all, _ := notes.All() // No move uses a note that cannot be read.
	for _, n := range all {
		if !n.MaySeal || !n.Current || n.Stage != transit.Leaving && n.Stage != transit.Gone {
			continue
		}
		for _, path := range n.SealablePaths() {
			if slices.ContainsFunc(config.Mounts, func(m specs.Mount) bool { return writesTo(m, path) }) && isSealed(n, path) {
				return fmt.Errorf("%s is read-only until task %v has moved and its old copy has been removed; try again in a moment", path, n.Task)
			}
		}
	}
	return nil
}

// writesTo reports whether a writable mount shows all or part of a path.
func writesTo(m specs.Mount, path string) bool {
	if !runc.IsBind(m) || runc.IsReadOnly(m) {
		return false
	}
	source, err := filepath.EvalSymlinks(m.Source)
	if err != nil { // runc reports that.
		return false
	}
	source, path = strings.TrimSuffix(source, "/")+"/", path+"/"
	return strings.HasPrefix(source, path) || strings.HasPrefix(path, source)
}

// isSealed also counts a path that the move's last round has copied, since its seal could come before runc's mount.
func isSealed(n *transit.Note, path string) bool {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) == nil && system.Flags&unix.ST_RDONLY != 0 {
		return true
	}
	if n.Stage != transit.Leaving {
		return false
	}
	ledger, err := files.LedgerOf(n.Machine, n.Task)
	if err != nil { // Then nothing will be sealed.
		return false
	}
	left, err := ledger.Left()
	return err == nil && left.Has(path)
}
