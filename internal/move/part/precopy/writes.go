package precopy

import (
	"context"
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// Writes tells which of a process's private pages a copy lacks. It is the tracking of a [Source], for a caller that keeps
// the copy by itself.
type Writes struct {
	tracker *tracker
	// held has the pages that the copy has been given, and stale those of them that could not be read.
	held, stale set
}

// A Private is an area whose written pages belong to its process.
type Private struct {
	Span
	// OfFile says that the pages which have not been written are a file's.
	OfFile bool
}

// ErrGuardPages says that a frozen process has used MADV_GUARD_INSTALL, which the pages' contents do not show.
var ErrGuardPages = errors.New("it has guard pages")

// FollowWrites stops a process for a moment, and needs Linux 6.7.
func FollowWrites(pid int) (*Writes, error) {
	if err := checkTracking(); err != nil {
		return nil, err
	}
	t, err := openTracker(Process{PID: pid}, 0)
	if err != nil {
		return nil, err
	}
	t.faults, err = startUserfault(trace.OpenInRepeating(pid, unix.SYS_USERFAULTFD, userfaultFlags))
	if err != nil {
		t.close()
		return nil, err
	}
	return &Writes{tracker: t}, nil
}

// Register follows every area in a span, which may have gaps. An area that it fails for is sent whole in the freeze.
func (w *Writes) Register(s Span) { _ = w.tracker.faults.register(s) }

// Scan returns the pages that the copy must be given, and those that it must drop. areas are in order, and emptied are
// the spans that the copy has mapped afresh since the last scan.
func (w *Writes) Scan(areas []Private, emptied []Span, frozen bool) (send, drop []Span, err error) {
	var anonymous, files set
	for _, a := range areas {
		if a.OfFile {
			files.add(a.Span)
		} else {
			anonymous.add(a.Span)
		}
	}
	w.tracker.runs = nil
	for _, s := range anonymous {
		w.tracker.runs = append(w.tracker.runs, Staged{Span: s})
	}
	data, clean, err := w.scanFiles(files, frozen) // first, since the other scan collects the news of mremap
	if err != nil {
		return nil, nil, err
	}
	moved := w.tracker.faults.takeMoved()
	found, err := w.tracker.scan(w.tracker.runs, frozen)
	if err != nil {
		return nil, nil, err
	}
	if len(found.guards) > 0 {
		return nil, nil, ErrGuardPages
	}
	data = data.plus(found.data)
	clean = clean.plus(found.clean).minus(moved)
	held := w.held.minus(setOf(emptied...))
	send = data.minus(held.within(clean).minus(setOf(w.stale...)))
	w.held, w.stale = data, nil
	return send, held.minus(data), nil
}

// scanFiles takes no page of a frozen process for a clean one. Where a program has dropped its own version of a file's
// page, the kernel keeps the protection. A write's first fault then makes a fresh copy that is still protected, and the
// freeze may come before the second.
func (w *Writes) scanFiles(files set, frozen bool) (data, clean set, err error) {
	for _, s := range files {
		if frozen {
			err = w.tracker.pagemap.scanWithout(isZero|isFile, s, 0, func(r region) { data.add(r.Span) })
		} else {
			err = w.tracker.pagemap.scanWithout(isZero|isFile|isSwapped, s, protect, func(r region) {
				data.add(r.Span)
				if r.categories&(isRegistered|isWritten) == isRegistered {
					clean.add(r.Span)
				}
			})
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return data, clean, nil
}

// Read fills b with a span's pages. If that fails, as it may while the process runs, the next scan lists them again.
func (w *Writes) Read(s Span, b []byte) bool {
	if w.tracker.read(s, b) {
		return true
	}
	w.stale = append(w.stale, s)
	return false
}

// Throttle is [Source.Throttle] for this process.
func (w *Writes) Throttle(ctx context.Context, percent *atomic.Int64) {
	var s Source
	s.writers.Store(&[]int{w.tracker.PID})
	s.Throttle(ctx, percent)
}

// Close leaves the process as it was.
func (w *Writes) Close() { w.tracker.release() }

// Filled lists the pages of an anonymous span that hold data, given a process's file pagemap.
func Filled(file *os.File, s Span) ([]Span, error) { return pagemap{file}.copied(s) }
