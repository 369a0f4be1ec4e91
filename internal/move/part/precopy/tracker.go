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

	staging
	extents []Staged // the places that its areas may have in the arena
	wasHuge set
	patches []*patch
	guards  set // that the last round found
}

func newTracker(p Process, memory uint64) (*tracker, error) {
	t := &tracker{Process: p, memory: memory}
	var errs [4]error
	t.mem, errs[0] = os.Open(procPath(p.PID, "mem")) // first, so that alive speaks for the others
	t.pagemap.File, errs[1] = os.Open(procPath(p.PID, "pagemap"))
	t.process, errs[2] = unix.PidfdOpen(p.PID, 0)
	t.faults, errs[3] = openUserfault(p.PID)
	if err := errors.Join(errs[:]...); err != nil {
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

// place gives each run a place in the arena that is all of one piece, so that it becomes one area again. There is room
// around it to grow. Any that the arena cannot hold is left out.
func (t *tracker) place(runs set, free *Span) (placed []Staged) {
	const margin, alignment = 4 << 30, 1 << 30
	for _, run := range runs {
		i := slices.IndexFunc(t.extents, func(e Staged) bool { return e.contains(run) })
		if i < 0 {
			around := Span{run.Start - min(run.Start, margin), run.End + margin}.inner(alignment)
			if around.Size() > free.Size() {
				continue
			}
			i, t.extents = len(t.extents), append(t.extents, Staged{around, free.Start})
			free.Start += around.Size()
		}
		placed = append(placed, Staged{run, t.extents[i].inArena(run).Start})
	}
	return placed
}

// scanPiece bounds the time for which a process cannot map memory.
const scanPiece = 128 << 20

// scan finds what has changed since the last. It lists every page that holds data, and not only the written ones, so that
// it also sees those that have gone. Unless the process is frozen, it protects them again.
func (t *tracker) scan(runs []Staged, frozen bool) (change, error) {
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
	var data, clean, wasHuge set
	for _, p := range pieces {
		if p.err != nil {
			return change{}, p.err
		}
		data.add(p.data...)
		clean.add(p.clean...)
		t.guards.add(p.guards...)
		wasHuge.add(p.huge...)
	}
	t.wasHuge = t.wasHuge.plus(wasHuge)
	kept := t.held.within(data).minus(displaced(t.runs, runs))
	c := change{&t.staging, t.read, data.minus(kept.within(clean).minus(t.stale).minus(t.faults.takeMoved())), t.unwanted(kept), t.protect}
	t.runs, t.held, t.stale = runs, data, nil
	return c, nil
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

// register has the kernel follow new areas. Any may have grown since it was listed, and one that is registered in part is cut
// in two, which fails its mremap. So each call covers all that lies between two areas that cannot be registered.
func (t *tracker) register(areas []area) {
	const lowest, highest = 64 << 10, 1<<47 - page
	t.small = nil
	start, due := uint64(lowest), false
	for _, a := range append(slices.Clip(areas), area{Span: Span{highest, highest}, flags: unregistrable}) {
		if a.flags&noHuge != 0 {
			t.small.add(a.Span)
		}
		if a.flags&unregistrable == 0 && !a.kernels() {
			due = due || a.anonymous() && a.flags&registered == 0
			continue
		}
		if due {
			_ = t.faults.register(Span{start, a.Start}) // or such an area has come since, and the next round goes round it
		}
		start, due = a.End, false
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
		var data set
		_ = t.pagemap.scan(s, 0, func(r region) { data.add(r.Span) })
		for _, full := range data {
			for part := range full.inner(huge).cut(scanPiece) {
				collapse(t.process, part)
			}
		}
	}
	t.close()
}

func (t *tracker) close() {
	_, _, _, _ = t.faults.Close(), t.pagemap.Close(), t.mem.Close(), unix.Close(t.process)
}

// collapse gives a span of a process huge pages, if the machine has any to spare.
func collapse(pidfd int, s Span) {
	_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&[2]uint64{s.Start, s.Size()})), 1, unix.MADV_COLLAPSE, 0, 0)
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
