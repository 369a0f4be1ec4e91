package kernelstate

import (
	"fmt"
	"slices"
	"sync"

	"perch.example/perch/internal/linux/peek"
)

// manyEntries is the size of an earlier snapshot from which its areas are worth another processor. A JVM has twice as many.
const manyEntries = 512

// An areaReading is a process's areas, which a helper may read while the main walker reads its threads.
type areaReading struct {
	helper sync.WaitGroup
	list   func() ([]uint64, error)
	// entries is nil unless the helper has written them all.
	entries []entry
}

// beginAreas follows listDescriptors, since an area may be known by its descriptor.
func (r *Reader) beginAreas(main *walker, pid int, earlier Earlier) *areaReading {
	a := &areaReading{list: sync.OnceValues(func() ([]uint64, error) { return r.listAreas(pid) })}
	if len(earlier.entries) < manyEntries || main.options.NotesShares {
		return a
	}
	notes := Snapshot{generation: main.out.generation}
	a.helper.Go(func() {
		areas, _ := a.list() // The main walker reports a failure.
		notes.entries = make([]entry, 0, len(areas))
		_ = r.withWalker(&notes, main.options, func(w *walker) { // Without one, the areas are left to the main walker.
			w.leader, w.pidNamespace, w.pidLevel = main.leader, main.pidNamespace, main.pidLevel
			w.earlier, w.earlierEntries, w.isHelper, w.needsOrder = earlier.entries, earlier.entries, true, false
			own := w.originals
			w.originals = main.originals
			r.plan.writeAreas(w, areas)
			w.originals = own
			if !w.needsOrder && len(notes.obstacles) == 0 {
				a.entries = notes.entries
			}
		})
	})
	return a
}

// finishAreas adds their entries to the snapshot.
func (r *Reader) finishAreas(main *walker, a *areaReading) error {
	a.helper.Wait()
	areas, err := a.list()
	if err != nil {
		return err
	}
	if a.entries != nil {
		main.out.entries = append(main.out.entries, a.entries...)
		return nil
	}
	r.plan.writeAreas(main, areas)
	return nil
}

func (r *Reader) listAreas(pid int) ([]uint64, error) {
	// Aimed at one thread, this iterator starts again each time that it has finished, and so never ends.
	areas, err := peek.OfProcess[uint64](r.areaLister, pid)
	if err != nil {
		return nil, fmt.Errorf("list the memory areas of process %d: %w", pid, err)
	}
	if len(areas) == 0 {
		return nil, ErrGone
	}
	return areas, nil
}

func (p *plan) writeAreas(w *walker, areas []uint64) {
	for batch := range slices.Chunk(areas, batchSize) {
		w.memory.release()
		w.memory.prefetch(batch, p.area.size)
		for _, area := range batch {
			w.entry(Key{Area, w.value(area, p.vma.start), w.value(area, p.vma.end)}, p.area, area)
			if w.options.NotesShares {
				p.noteSharedArea(w, area)
			}
		}
	}
}
