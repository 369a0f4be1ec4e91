//go:build amd64

package standby

import (
	"maps"
	"slices"

	"perch.example/perch/internal/move/part/precopy"
)

// This file says what a standby that is a fork has of its forker's memory.

func forkedAreas(all []area) []area {
	return slices.DeleteFunc(slices.Clone(all), func(a area) bool { return a.Flags&vmDontFork != 0 })
}

// unforked returns the spans whose pages a fork of the standby lacks.
func (s *Source) unforked() (all []precopy.Span) {
	for i := range s.areas {
		if r := &s.areas[i]; r.Flags&(vmDontFork|vmWipeOnFork) != 0 {
			all = append(all, precopy.Span{Start: r.Start, End: r.End})
		}
	}
	return all
}

func (k *areaKind) inherit(from kind) {
	forker := from.(*areaKind)
	k.previous = forkedAreas(forker.previous)
	k.files = sourceFiles{known: maps.Clone(forker.files.known), changed: maps.Clone(forker.files.changed)}
}

func (f *targetFiles) clone() targetFiles {
	copied := *f
	copied.all = make(map[fileID]*targetFile, len(f.all))
	for id, file := range f.all {
		copied.all[id] = new(*file)
	}
	return copied
}
