package wrapper

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/task/files"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/task/runc"
	"perch.example/perch/internal/task/transit"
)

// admitToFiles fails if a container would mount files that are still arriving, and that an abort would take away.
func admitToFiles(notes transit.Notes, config *specs.Spec) error {
	var mounts []files.Mount
	for _, m := range config.Mounts {
		if runc.IsBind(m) {
			mounts = append(mounts, files.Mount{Source: m.Source, Dest: m.Destination, Writes: !runc.IsReadOnly(m)})
		}
	}
	machines, _ := filepath.Glob(records.DefaultDir("*")) // the pattern is well formed
	all, _ := notes.All()                                 // whose failure has been judged already
	for _, n := range all {
		if n.Awaited() && !slices.Contains(machines, n.Machine) {
			machines = append(machines, n.Machine)
		}
	}
	var err error
	for _, machine := range machines {
		err = errors.Join(err, files.CheckMountsUnclaimed(machine, mounts))
	}
	return err
}
