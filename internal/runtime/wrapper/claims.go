package wrapper

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/opencontainers/runtime-spec/specs-go"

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
