//go:build amd64

package standby

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"perch.example/perch/internal/move/part/precopy"
)

func drawAreas(t *rapid.T) (areas []area) {
	var at uint64
	for range rapid.IntRange(0, 6).Draw(t, "count") {
		start := at + rapid.Uint64Range(0, 2).Draw(t, "gap")
		at = start + rapid.Uint64Range(1, 4).Draw(t, "size")
		areas = append(areas, area{
			Span:  precopy.Span{Start: start, End: at},
			Flags: rapid.SampledFrom([]uint64{1, 3, 3 | vmNoHuge}).Draw(t, "flags"),
			File:  fileID{Open: rapid.SampledFrom([]uint64{0, 1}).Draw(t, "file")},
			Base:  rapid.Uint64Range(0, 1).Draw(t, "base"),
		})
	}
	return areas
}

// byAddress has each address's area, without its bounds.
func byAddress(areas []area) map[uint64]area {
	all := map[uint64]area{}
	for _, a := range areas {
		for at := a.Start; at < a.End; at++ {
			all[at] = area{Flags: a.Flags, File: a.File, Base: a.Base}
		}
	}
	return all
}

func TestChangesTurnOneListOfAreasIntoAnotherAndTouchNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old, next := drawAreas(t), drawAreas(t)
		model, wanted := byAddress(old), byAddress(next)
		for _, c := range compareAreas(old, next) {
			for at, a := range byAddress([]area{c.area}) {
				if model[at] == wanted[at] {
					t.Fatalf("address %d is changed without need", at)
				}
				switch c.verb {
				case unmap:
					delete(model, at)
				case remap:
					model[at] = a
				case reprotect:
					kept := model[at]
					kept.Flags = kept.Flags&^vmAccess | a.Flags&(vmAccess|vmNoHuge)
					model[at] = kept
				}
			}
		}
		if !maps.Equal(model, wanted) {
			t.Fatalf("the changes give %v, and not %v", model, wanted)
		}
	})
}
