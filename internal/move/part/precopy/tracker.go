package precopy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A tracker follows the writes to one address space.
type tracker struct {
	Process
	memory  uint64 // its identity, which the open files keep from being reused
	process int    // a pidfd
	mem     *os.File
	pagemap pagemap
	faults  *userfault
	// mayPin says that the process has been seen with the means to pin its pages.
	mayPin bool

	staging
	overlay staging      // of the pages in pools that it neither supplies nor borrows
	extents []Staged     // the places that its own areas may have in the arena
	joined  []membership // in order
	placed  []placedRun  // by the latest call of place
	wasHuge set
	patches []*patch
}

// openTracker returns one that hears of no write, and so sends every page. It does not disturb the process.
func openTracker(p Process, memory uint64) (*tracker, error) {
	t := &tracker{Process: p, memory: memory, faults: new(userfault)}
	var errs [3]error
	t.mem, errs[0] = os.Open(procPath(p.PID, "mem")) // first, so that alive speaks for the others
	t.pagemap.File, errs[1] = os.Open(procPath(p.PID, "pagemap"))
	t.process, errs[2] = unix.PidfdOpen(p.PID, 0)
	if err := errors.Join(errs[:]...); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func newTracker(p Process, memory uint64) (*tracker, error) {
	t, err := openTracker(p, memory)
	if err != nil {
		return nil, err
	}
	if t.faults, err = openUserfault(p.PID); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// follows reports whether these are the areas of its address space. An exec gives a process another.
func (t *tracker) follows(areas []area) bool {
	return len(areas) > 0 && areas[0].memory == t.memory && alive(t.mem)
}

// alive reports whether any process still runs in the memory that a file was opened for.
func alive(mem *os.File) bool {
	_, err := mem.ReadAt(make([]byte, 1), 0)
	return !errors.Is(err, io.EOF)
}

// A placedRun is adjacent areas, and the extent that has their pages.
type placedRun struct {
	Span
	extent Staged
}

// place gives each run a place in the arena that is all of one piece, so that it becomes one area again. Only the pieces that
// have joined a pool lie apart. Any that the arena cannot hold is left out.
func (t *tracker) place(areas []area, free *Span) (runs []Staged) {
	t.placed = nil
	for _, run := range stageable(areas) {
		pieces := []Span{run}
		if len(overlapping(t.joined, run)) > 0 {
			pieces = separable(run, areas)
		}
		for _, piece := range pieces {
			extent, found := t.poolFor(piece)
			if !found {
				extent, found = t.extentFor(run, free)
			}
			switch last := len(t.placed) - 1; {
			case !found:
			case last >= 0 && t.placed[last].End == piece.Start && t.placed[last].extent == extent:
				t.placed[last].End = piece.End
			default:
				t.placed = append(t.placed, placedRun{piece, extent})
			}
		}
	}
	for _, run := range t.placed {
		runs = append(runs, Staged{run.Span, run.extent.inArena(run.Span).Start})
	}
	return runs
}

func (t *tracker) poolFor(piece Span) (extent Staged, found bool) {
	for _, m := range overlapping(t.joined, piece) {
		if m.extent.contains(piece) {
			return m.extent, true
		}
	}
	return Staged{}, false
}

// extentFor returns one of the tracker's own that holds a run. A new one has room around it to grow.
func (t *tracker) extentFor(run Span, free *Span) (extent Staged, found bool) {
	const margin, alignment = 4 << 30, 1 << 30
	if i := slices.IndexFunc(t.extents, func(e Staged) bool { return e.contains(run) }); i >= 0 {
		return t.extents[i], true
	}
	around := Span{run.Start - min(run.Start, margin), run.End + margin}.inner(alignment)
	if around.Size()+callRoom > free.Size() {
		return Staged{}, false
	}
	extent = Staged{around, free.Start}
	t.extents = append(t.extents, extent)
	free.Start += around.Size()
	return extent, true
}

// scanPiece bounds the time for which a process cannot map memory.
const scanPiece = 128 << 20

// findings are what one scan has found in a process's runs.
type findings struct {
	*tracker
	runs []Staged
	// data has the pages that hold any, and clean those that have not changed since the last scan.
	data, clean, guards set
	// covered is what was scanned, and moved is where mremap has put pages since the last scan.
	covered, moved set
	// shareOut fills in these: the pages that go to the arena, those that go to the overlay, and others' pages in its runs.
	supplies, overlays, foreign set
	// lent covers those of supplies that others may borrow.
	lent set
}

// scan finds what has changed since the last. It lists every page that holds data, and not only the written ones, so that
// it also sees those that have gone. Unless the process is frozen, it protects them again.
func (t *tracker) scan(runs []Staged, frozen bool) (*findings, error) {
	var covered set
	for _, r := range runs {
		covered.add(r.Span)
	}
	flags := uint64(0)
	if !frozen {
		flags = protect
	}
	type piece struct {
		Span
		data, clean, huge, guards set
		err                       error
	}
	var pieces []piece
	for _, s := range covered {
		for part := range s.cut(scanPiece) {
			pieces = append(pieces, piece{Span: part})
		}
	}
	inParallel(pieces, func(p *piece) {
		p.err = t.pagemap.scan(p.Span, flags, func(r region) {
			if r.categories&isGuard != 0 {
				p.guards.add(r.Span)
				return
			}
			if p.data.add(r.Span); r.categories&(isRegistered|isWritten) == isRegistered {
				p.clean.add(r.Span)
			}
			if r.categories&isHuge != 0 {
				p.huge.add(r.Span)
			}
		})
	})
	f := &findings{tracker: t, runs: runs, covered: covered}
	var wasHuge set
	for _, p := range pieces {
		if p.err != nil {
			return nil, p.err
		}
		f.data.add(p.data...)
		f.clean.add(p.clean...)
		f.guards.add(p.guards...)
		wasHuge.add(p.huge...)
	}
	t.wasHuge = t.wasHuge.plus(wasHuge)
	f.moved = t.faults.takeMoved()
	f.clean = f.clean.minus(f.moved)
	return f, nil
}

// changesOf returns what brings the target up to date with some scans.
func changesOf(all []*findings) (changes []change) {
	shareOut(all)
	for _, f := range all {
		changes = append(changes, f.update(&f.staging, f.runs, f.supplies), f.update(&f.overlay, f.overlay.runs, f.overlays))
		// A huge page stays whole while any process has a part of it, so each later write to a shared one would cost a page more.
		f.small = f.small.plus(f.lent.minus(f.wasHuge))
	}
	return changes
}

// update returns the change that leaves a staging with some pages, in some runs.
func (f *findings) update(s *staging, runs []Staged, pages set) change {
	kept := s.held.within(pages).minus(displaced(s.runs, runs))
	c := change{staging: s, read: f.read, send: pages.minus(kept.within(f.clean).minus(s.stale)), drop: s.unwanted(kept), protect: f.protect, pinned: f.pinned}
	s.runs, s.held, s.stale = runs, pages, nil
	return c
}

// guardsBeside finds a process's guard pages in all but some runs.
func guardsBeside(pid int, areas []area, runs []Staged) (guards set, err error) {
	file, err := os.Open(procPath(pid, fmt.Sprintf("task/%d/pagemap", pid))) // since the process's own may be covered
	if err != nil {
		return nil, err
	}
	var rest, covered set
	for _, a := range areas {
		rest.add(a.Span)
	}
	for _, r := range runs {
		covered.add(r.Span)
	}
	for _, s := range rest.minus(covered) {
		err = errors.Join(err, pagemap{file}.scan(s, 0, func(r region) {
			if r.categories&isGuard != 0 {
				guards.add(r.Span)
			}
		}))
	}
	return guards, errors.Join(err, file.Close())
}

// displaced returns the parts of runs that had another place in the arena.
func displaced(old, runs []Staged) (moved set) {
	for _, r := range runs {
		for len(old) > 0 && old[0].End <= r.Start {
			old = old[1:]
		}
		for i := 0; i < len(old) && old[i].Start < r.End; i++ {
			if old[i].inArena(r.Span) != r.inArena(r.Span) {
				moved.add(Span{max(old[i].Start, r.Start), min(old[i].End, r.End)})
			}
		}
	}
	return moved
}

// register has the kernel follow new areas.
func (t *tracker) register(areas []area) {
	listed := make([]Listed, len(areas))
	for i, a := range areas {
		listed[i] = Listed{a.Span, uint64(a.flags), a.kernels()}
	}
	t.faults.registerNew(listed)
}

// noteSmall finds the areas that have asked not to get huge pages.
func (t *tracker) noteSmall(areas []area) {
	t.small = nil
	for _, a := range areas {
		if a.flags&noHuge != 0 {
			t.small.add(a.Span)
		}
	}
}

func (t *tracker) protect(s Span) {
	_ = t.pagemap.scan(s, protect, func(region) {}) // or it is sent once more
}

// read goes through a file, since process_vm_readv would give the process a copy of each page that it shares.
func (t *tracker) read(s Span, b []byte) bool {
	_, err := t.mem.ReadAt(b, int64(s.Start))
	return err == nil
}

// release leaves a process that runs on as it was. Closing alone would keep it from its memory for 40 ms a GiB.
func (t *tracker) release() {
	for _, s := range t.runs {
		for part := range s.cut(16 << 20) {
			_ = t.faults.unprotect(part) // it may have gone
		}
	}
	_ = t.faults.Close()
	for _, s := range t.wasHuge { // a write to a protected one has split it
		t.makeHugeAgain(s)
	}
	t.close()
}

// makeHugeAgain collapses those blocks of a span for which that takes no more memory. Each must be full, and the kernel would copy
// a page that the process shares, and keep one that it has lazily freed.
func (t *tracker) makeHugeAgain(s Span) {
	var small set
	_ = t.pagemap.scanWithout(isZero|isHuge|isSwapped, s, 0, func(r region) { small.add(r.Span) }) // It may have gone.
	for _, full := range small {
		for block := range full.inner(huge).cut(huge) {
			frames, sharable := t.pagemap.frames(block)
			if sharable == 0 && !slices.Contains(frames, 0) && t.pagemap.onceFreed(block) == nil {
				collapse(t.process, block)
			}
		}
	}
}

func (t *tracker) close() {
	_, _, _, _ = t.faults.Close(), t.pagemap.Close(), t.mem.Close(), unix.Close(t.process)
}

// collapse gives a span of a process huge pages, if the machine has any to spare.
func collapse(pidfd int, s Span) { advise(pidfd, s, unix.MADV_COLLAPSE) }

// advise gives advice that the kernel is free to ignore, so it has no error.
func advise(pidfd int, s Span, advice uintptr) {
	_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&[2]uint64{s.Start, s.Size()})), 1, advice, 0, 0)
}

// workers returns how many threads scan, read or write at once, and lets the runtime run so many.
var workers = sync.OnceValue(func() int {
	n := min(runtime.NumCPU(), 8)
	runtime.GOMAXPROCS(max(n, runtime.GOMAXPROCS(0)))
	return n
})

func inParallel[T any](all []T, f func(*T)) {
	if len(all) == 1 {
		f(&all[0])
		return
	}
	var next atomic.Int64
	var jobs sync.WaitGroup
	for range min(workers(), len(all)) {
		jobs.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(all)); i = next.Add(1) - 1 {
				f(&all[i])
			}
		})
	}
	jobs.Wait()
}
