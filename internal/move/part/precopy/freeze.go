package precopy

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"perch.example/perch/internal/base/stamp"
)

// frozen is a process that has staged areas, once it cannot run.
type frozen struct {
	Memory
	areas []area
	runs  []Staged // of its private memory
}

// Freeze settles which areas are staged, once no process can run. It returns what CRIU must read as those processes' smaps.
func (s *Source) Freeze(processes []Process) (smaps map[Process][]byte, err error) {
	if err := s.BeforeLastRound(processes); err != nil {
		return nil, err
	}
	if len(s.trackers) > 0 && s.wouldSwell(s.frozenSizes) {
		s.giveUp(s.errForked())
	}
	for _, p := range processes {
		if why := s.failures[p.PID].why; why != nil {
			s.missed = fmt.Errorf("process %d could not be tracked: %w", p.OwnID, why)
		}
	}
	s.frozen, smaps = map[Process]*frozen{}, map[Process][]byte{}
	if err := s.freezePrivate(processes); err != nil {
		return nil, err
	}
	if err := s.freezeShared(processes); err != nil {
		return nil, err
	}
	for p, f := range s.frozen {
		slices.SortFunc(f.Areas, func(a, b Area) int { return cmp.Compare(a.Start, b.Start) })
		if smaps[p], err = describe(p.PID, f.areas, f.Areas); err != nil {
			return nil, err
		}
	}
	return smaps, nil
}

func (s *Source) freezePrivate(processes []Process) error {
	areas, err := s.survey(processes)
	if err != nil {
		return err
	}
	if s.kernel != nil && s.pools(s.frozenSizes) {
		if err := s.addLateSharers(s.frozenSizes, areas); err != nil {
			return err
		}
	}
	for _, t := range s.trackers {
		f := &frozen{areas: areas[t], runs: t.place(areas[t], &s.free)}
		for i, runs := 0, f.runs; len(runs) > 0; i++ {
			a := f.areas[i].Span
			if runs[0].contains(a) {
				f.Areas = append(f.Areas, Area{Staged: Staged{a, runs[0].inArena(a).Start}})
			}
			if a.End == runs[0].End {
				runs = runs[1:]
			}
		}
		s.unwanted = append(s.unwanted, t.findPatches(s.patchable(f.areas, s.frozenSizes), nil)...)
		for _, p := range t.patches {
			f.Areas = append(f.Areas, Area{Staged: p.runs[0]})
		}
		s.frozen[t.Process] = f
	}
	return nil
}

func (s *Source) freezeShared(processes []Process) error {
	if len(s.objects) == 0 {
		return nil
	}
	views, areas, err := s.findObjects(processes, false)
	for inode, o := range s.objects {
		for _, v := range views[inode] {
			f := cmp.Or(s.frozen[v.Process], &frozen{areas: areas[v.Process]})
			// CRIU would find the object under the area's addresses in map_files, so it is told of two parts.
			for _, part := range []Span{{v.Start, v.Start + page}, {v.Start + page, v.End}} {
				offset := v.firstPage*page + part.Start - v.Start
				f.Areas = append(f.Areas, Area{Staged{part, o.runs[0].At + offset}, o.number, offset})
			}
			s.frozen[v.Process] = f
		}
	}
	return err
}

// SendRest writes the last round, after Freeze. It may run beside the dump.
func (s *Source) SendRest(ctx context.Context, to io.Writer) (Layout, error) {
	changes, err := s.scanObjects(true)
	if err != nil {
		return nil, err
	}
	layout := Layout{}
	var found []*findings
	for p, f := range s.frozen {
		if f.Guards, err = guardsBeside(p.PID, f.areas, f.runs); err != nil {
			return nil, err
		}
		layout[p.OwnID] = &f.Memory
	}
	for _, t := range s.orderedTrackers() {
		f, err := t.scan(s.frozen[t.Process].runs, true)
		if err != nil {
			return nil, err
		}
		found, changes = append(found, f), append(changes, t.comparePatches()...)
	}
	changes = append(changes, changesOf(found)...)
	for _, f := range found {
		memory := layout[f.OwnID]
		memory.Guards = f.guards.plus(memory.Guards)
		if f.pooled {
			memory.Overlay, memory.Foreign = f.overlayAt(), f.foreign
		}
	}
	stamp.At("last round scanned")
	defer stamp.At("last round sent")
	return layout, s.send(ctx, to, changes, true, nil)
}
