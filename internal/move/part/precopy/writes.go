package precopy

import (
	"os"
	"slices"
	"sync"

	"perch.example/perch/internal/move/priority"
)

// Writes tells which of a process's private pages a copy lacks. It is the tracking of a [Source], for a caller that keeps
// the copy by itself.
type Writes struct {
	tracker *tracker
	kernel  *kernel
	// held has the pages that the copy has been given, and stale those of them that could not be read, or were pinned.
	held, stale set
	copies      fileCopies
	// long has the long runs of anonymous pages that this round has yet to protect again.
	long set
	// frozen says that the last scan was the freeze's, so no page needs a mark.
	frozen bool
	// forker is the process from whose copy this one's has been forked, until the first scan.
	forker *Writes
	// fromForker has the pages that the first scan found the copy to have already.
	fromForker set
}

// A Private is an area whose written pages belong to its process.
type Private struct {
	Span
	// Tracked says that it was registered when it was listed.
	Tracked bool
	// OfFile says that the pages which have not been written are a file's. Base is then the offset that address zero would
	// show, and FileChanged says that the file has changed during the move.
	OfFile, FileChanged bool
	Base                uint64
}

// Untracked says why the copy of a process's pages could be wrong.
type Untracked string

func (u Untracked) Error() string { return "it " + string(u) }

// FollowWrites stops a process for a moment, and needs Linux 6.7.
func FollowWrites(pid int) (*Writes, error) {
	k, err := loadTracking()
	if err != nil {
		return nil, err
	}
	_, _ = loadWordReader() // That takes too long for a freeze, which can do without it.
	t, err := openTracker(Process{PID: pid}, 0)
	if err != nil {
		return nil, err
	}
	defer priority.Hurry()()
	defer priority.RaiseParents([]string{priority.CgroupOf(pid)})()
	t.faults, err = openUserfault(pid)
	if err != nil {
		t.close()
		return nil, err
	}
	return &Writes{tracker: t, kernel: k, copies: fileCopies{pid: pid, marks: map[uint64]copyMark{}}}, nil
}

// Register follows those of a process's areas that are new. One that it fails for is sent whole in the freeze.
func (w *Writes) Register(areas []Listed) { w.tracker.faults.registerNew(areas) }

// Changes are what a copy needs.
type Changes struct {
	// Send has the anonymous pages that it must be given, and OfFiles those in files' areas. Drop has those that it must drop.
	Send, OfFiles, Drop []Span
	// Huge has those of Send that are new to it, and fill blocks that the process has had as huge pages.
	Huge []Span
	// Copied counts the bytes that it then has of its own in files' areas.
	Copied uint64
}

// Scan finds what has changed since the last. areas are in order, and emptied are the spans that the copy has mapped afresh
// meanwhile.
func (w *Writes) Scan(areas []Private, emptied []Span, frozen bool) (Changes, error) {
	defer priority.Hurry()() // a scan holds the lock on the process's areas
	var anonymous, tracked set
	w.copies.areas = nil
	for _, a := range areas {
		switch {
		case a.OfFile:
			w.copies.areas = append(w.copies.areas, a)
		case a.Tracked:
			tracked.add(a.Span)
			fallthrough
		default:
			anonymous.add(a.Span)
		}
	}
	w.tracker.runs = runsOf(anonymous)
	held := w.held.minus(setOf(emptied...))
	copied, protected, err := w.copies.scan(w.tracker, frozen) // first, since the last scan collects the news of mremap
	if err != nil {
		return Changes{}, err
	}
	var clean set
	var marks sync.WaitGroup
	defer marks.Wait()
	marks.Go(func() { clean = w.copies.unchanged(w.tracker, protected, frozen) })
	quiet, err := w.tracker.pagemap.stillProtected(held.within(tracked))
	if err != nil {
		return Changes{}, err
	}
	found, err := w.tracker.scan(runsOf(anonymous.minus(quiet).bridged(shortestSkip).within(anonymous)), frozen)
	if err != nil {
		return Changes{}, err
	}
	if err := w.check(found, frozen); err != nil {
		return Changes{}, err
	}
	marks.Wait()
	quiet = quiet.minus(found.covered)
	data := copied.plus(found.data).plus(quiet)
	clean = clean.plus(found.clean).plus(quiet).minus(found.moved)
	clean = clean.plus(w.inherited(data.within(held)))
	lacking := data.minus(held.within(clean).minus(setOf(w.stale...)))
	changes := Changes{Send: lacking.minus(copied), OfFiles: lacking.within(copied), Drop: held.minus(data), Copied: copied.size()}
	for _, s := range data.minus(held).within(w.tracker.wasHuge) {
		if blocks := s.inner(huge); blocks.Size() > 0 {
			changes.Huge = append(changes.Huge, blocks)
		}
	}
	w.long = nil
	if !frozen {
		w.long = slices.DeleteFunc(slices.Clone(changes.Send), func(s Span) bool { return s.Size() < huge })
	}
	w.held, w.stale, w.frozen = data, nil, frozen
	return changes, nil
}

func runsOf(spans set) []Staged {
	runs := make([]Staged, len(spans))
	for i, s := range spans {
		runs[i].Span = s
	}
	return runs
}

// check runs between a scan and the reading of its pages.
func (w *Writes) check(found *findings, frozen bool) error {
	if !alive(w.tracker.mem) {
		return Untracked("has ended, or started another program")
	}
	if len(found.guards) > 0 { // Their contents do not show MADV_GUARD_INSTALL.
		return Untracked("has guard pages")
	}
	if frozen {
		return nil
	}
	return w.checkNoPins()
}

func (w *Writes) checkNoPins() error {
	pins, err := w.kernel.findHazards(w.tracker.PID)
	if err != nil {
		return Untracked(err.Error())
	}
	w.tracker.mayPin = w.tracker.mayPin || pins
	w.tracker.awaitOutsiders()
	return nil
}

// ProtectAgain comes before each Read, and takes the end of what that will read. A long round's pages are read long after
// their scan, and the writes in between need not be sent a second time.
func (w *Writes) ProtectAgain(upTo uint64) error {
	const groupSize = 32 << 20
	if len(w.long) == 0 || w.long[0].Start >= upTo {
		return nil
	}
	for left := uint64(groupSize); left > 0 && len(w.long) > 0; {
		part := Span{w.long[0].Start, min(w.long[0].End, w.long[0].Start+left)}
		w.tracker.protect(part)
		left, w.long[0].Start = left-part.Size(), part.End
		if w.long[0].Size() == 0 {
			w.long = w.long[1:]
		}
	}
	return w.checkNoPins()
}

// Read fills b with the pages of some spans, and reports whether it could. That may fail while the process runs, and the
// next scan then lists the span again.
func (w *Writes) Read(spans []Span, b []byte) bool {
	whole := true
	for _, s := range spans {
		if !w.frozen {
			w.stale = append(w.stale, w.tracker.pinned(s)...)
		}
		if !w.tracker.read(s, b[:s.Size()]) {
			w.stale, whole = append(w.stale, s), false
		} else if !w.frozen {
			w.copies.mark(s, b[:s.Size()])
		}
		b = b[s.Size():]
	}
	return whole
}

// Close leaves the process as it was.
func (w *Writes) Close() { w.tracker.release() }

// Filled lists the pages of an anonymous span that hold data, given a process's file pagemap.
func Filled(file *os.File, s Span) ([]Span, error) { return pagemap{file}.copied(s) }
