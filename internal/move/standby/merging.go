//go:build amd64

package standby

import (
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/move/part/precopy"
)

// A family is adjacent anonymous areas that become one as soon as mprotect and madvise have made them alike. A program can
// depend on that, since mremap fails across two areas.
//
// Linux merges areas only if they have the same anon_vma, or one has none. An area gets that at its first write, from a
// neighbour if it can, and never changes it. So the order in which a standby is built decides what can merge in it.
type family []area

// familiesOf takes areas in order. An unwritten area between two families is in neither, since it can merge with either.
func familiesOf(areas []area) (all []family) {
	for len(areas) > 0 {
		if areas[0].hasFile() {
			areas = areas[1:]
			continue
		}
		count := 1
		for count < len(areas) && areas[count].continues(&areas[count-1]) {
			count++
		}
		all, areas = appendFamilies(all, areas[:count]), areas[count:]
	}
	return all
}

func (a *area) continues(before *area) bool {
	return a.Start == before.End && !a.hasFile() && a.Base == before.Base && (a.Flags^before.Flags)&^vmChangeable == 0
}

// appendFamilies divides areas of which each continues the last.
func appendFamilies(all []family, areas []area) []family {
	start, lastWritten := 0, -1
	for i := range areas {
		if !areas[i].wasWritten() {
			continue
		}
		if lastWritten >= 0 && areas[i].AnonVMA != areas[lastWritten].AnonVMA {
			all = append(all, areas[start:lastWritten+1])
			for between := lastWritten + 1; between < i; between++ {
				all = append(all, areas[between:between+1])
			}
			start = i
		}
		lastWritten = i
	}
	return append(all, areas[start:])
}

func (f family) span() precopy.Span { return precopy.Span{Start: f[0].Start, End: f[len(f)-1].End} }

// mapAfresh adds the calls that map the family. The areas from the first to the last that is bound begin as one.
func (f family) mapAfresh(t *Standby, isBound func(*area) bool) {
	start, end := 0, len(f)
	for start < end && !isBound(&f[start]) {
		start++
	}
	for start < end && !isBound(&f[end-1]) {
		end--
	}
	for _, a := range slices.Concat(f[:start], f[end:]) {
		mapArea(t, a, noFile)
	}
	switch bound := f[start:end]; {
	case len(bound) == 1 && bound[0].isWritable(): // It takes a neighbour's anon_vma only once it has all its flags.
		mapArea(t, bound[0], noFile)
	case len(bound) > 0:
		bound.mapAsOne(t, noFile)
	}
}

// mapPieces adds the calls that map the areas of one file, which are in order. Writable private pieces that a program has divided
// by mprotect begin as one, so that they can be one again.
func mapPieces(t *Standby, areas []area, fd int) {
	for len(areas) > 0 {
		count := countDivided(areas)
		if count == 1 {
			mapArea(t, areas[0], fd)
		} else {
			family(areas[:count]).mapAsOne(t, fd)
		}
		areas = areas[count:]
	}
}

// largestOpened bounds a closed piece of a file that counts as committed memory once it has been open.
const largestOpened = 64 << 20

// countDivided returns how many of a file's areas reach from the first to the last writable one that continues it, or else 1.
func countDivided(areas []area) (count int) {
	first := areas[0]
	if first.isShared() || !first.isWritable() {
		return 1
	}
	count = 1
	for i, a := range areas {
		touches := i == 0 || a.Start == areas[i-1].End
		isAlike := a.Base == first.Base && (a.Flags^first.Flags)&^vmChangeable == 0
		mayOpen := a.Flags&unix.PROT_EXEC == 0 && (a.mayMergeWithWritten() || a.Size() <= largestOpened) // SELinux may forbid written code.
		if !touches || !isAlike || !mayOpen {
			break
		}
		if a.isWritable() {
			count = i + 1
		}
	}
	return count
}

func (f family) mapAsOne(t *Standby, fd int) {
	whole := area{Span: f.span(), Flags: f[0].Flags, Base: f[0].Base}
	for _, a := range f {
		whole.Flags &= a.Flags
	}
	whole = whole.opened()
	whole.Flags &^= vmLocks
	mapArea(t, whole, fd)
	if fd == noFile {
		giveAnonVMA(t, whole)
	} else { // Any page may lie past the file's end. If the first does, none has data, and the failure costs nothing.
		t.stub.expect(anyOutcome, unix.SYS_MADVISE, whole.Start, pageSize, unix.MADV_POPULATE_WRITE)
		t.stub.add(unix.SYS_MADVISE, whole.Start, whole.Size(), dropPages)
	}
	for _, a := range f {
		advise(t, a, whole.Flags)
		protect(t, a)
		lockInMemory(t, a, 0)
	}
}

// opened returns the area with the rights that a write needs.
func (a *area) opened() area {
	open := *a
	open.Flags = a.Flags&^(vmAccess|vmKey) | unix.PROT_READ | unix.PROT_WRITE
	return open
}

// giveAnonVMA is for an open area that has no pages, and leaves it with none.
func giveAnonVMA(t *Standby, a area) {
	// A block that has a page table gets no huge page at a fault, and only recent kernels free an empty table.
	page := a.Start
	if page%hugeSize == 0 {
		page = a.End - pageSize
	}
	t.stub.add(unix.SYS_MADVISE, page, pageSize, unix.MADV_POPULATE_WRITE)
	t.stub.add(unix.SYS_MADVISE, a.Start, a.Size(), dropPages)
}

// mayMergeWithWritten is false of room that has never been charged as memory. To open that could exceed the host's limit,
// and it cannot merge with a written area until its program does.
func (a *area) mayMergeWithWritten() bool {
	return a.wasWritten() || a.isWritable() || a.Flags&vmNoReserve != 0
}

// mergingKind sees to it that each of the source's families is one in the standby. It needs nothing but the list of areas.
type mergingKind struct{ checked []area }

func (*mergingKind) send(*Source) error { return nil }

func (k *mergingKind) receive(t *Standby) error {
	if slices.Equal(k.checked, t.areas) {
		return nil
	}
	k.checked = t.areas
	families := familiesOf(t.areas)
	// A mend can give a neighbour's unwritten area an anon_vma, and so divide that family. None needs more than two.
	for range 2*len(families) + 1 {
		records, err := peek.OfProcess[areaRecord](t.engine.areas, t.pid)
		if err != nil {
			return err
		}
		settled := true
		for _, f := range families {
			mended, err := f.mend(t, records)
			if err != nil {
				return err
			}
			settled = settled && !mended
		}
		if settled {
			return nil
		}
	}
	return refuse("some that can merge in the source cannot in the standby")
}

// mend takes the standby's areas, and reports whether it had to change the family's.
func (f family) mend(t *Standby, records []areaRecord) (mended bool, _ error) {
	var anonVMA uint64
	var written int
	var lacking []area
	for _, a := range f {
		own := records[sort.Search(len(records), func(i int) bool { return records[i].End > a.Start })]
		if own.End < a.End || own.OwnPages != 0 && anonVMA != 0 && own.OwnPages != anonVMA {
			return true, keepingAllPages(t, f, func() { f.mapAfresh(t, (*area).mayMergeWithWritten) })
		}
		anonVMA = max(anonVMA, own.OwnPages)
		if a.wasWritten() {
			written++
		}
		if a.wasWritten() && own.OwnPages == 0 {
			lacking = append(lacking, a)
		}
	}
	if written < 2 || len(lacking) == 0 {
		return false, nil
	}
	for _, a := range lacking { // Their pages have been dropped, and the program's next writes could set them apart.
		protect(t, a.opened())
		giveAnonVMA(t, a)
		protect(t, a)
	}
	return true, t.stub.run(t.founder)
}
