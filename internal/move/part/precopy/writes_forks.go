package precopy

import (
	"maps"
	"os"
)

// A copy that is forked from another's has that one's pages. Those that the two processes still share need not be sent, and so
// stay shared between the copies.
//
// Both processes must be older than the other's last Scan, whose pages must all have been read. A frame that they share has not
// changed since the fork that made them, so it is what that copy was given.

// ReadFrozen is FollowWrites for a process that will not run again before its only Scan. It leaves the process alone.
func ReadFrozen(pid int) (*Writes, error) {
	t, err := openTracker(Process{PID: pid}, 0)
	if err != nil {
		return nil, err
	}
	return &Writes{tracker: t, copies: fileCopies{pid: pid, marks: map[uint64]copyMark{}}}, nil
}

// Inherit says that the copy is a fork of another's, which lacks some spans. It comes before the first Scan.
func (w *Writes) Inherit(from *Writes, lacking []Span) {
	w.forker, w.held = from, from.held.minus(setOf(lacking...))
	maps.Copy(w.copies.marks, from.copies.marks)
}

// SharedWith counts the bytes that a fork of another's copy would spare.
func (w *Writes) SharedWith(other *Writes) uint64 { return w.sharedWith(other, other.held).size() }

// inherited returns those of some pages that the copy has from its forker's. It follows the scan that first protects them.
func (w *Writes) inherited(pages set) set {
	forker := w.forker
	if forker == nil {
		return nil
	}
	w.forker, w.fromForker = nil, w.sharedWith(forker, pages)
	return w.fromForker
}

// Unshared follows the first Scan. It counts the bytes that the copy has of its own, though its process shares them with some others.
func (w *Writes) Unshared(others []*Writes) uint64 {
	own := w.held.minus(w.fromForker)
	w.fromForker = nil
	before := own.size()
	for _, other := range others {
		own = own.minus(w.sharedWith(other, own))
	}
	return before - own.size()
}

// Held counts the bytes of the copy's pages.
func (w *Writes) Held() uint64 { return w.held.size() }

func (w *Writes) sharedWith(other *Writes, pages set) (shared set) {
	const gapWorthReading, pieceSize = 64 * page, 16 << 20
	pages = pages.minus(setOf(other.stale...))
	for _, run := range pages.bridged(gapWorthReading) {
		for piece := range run.cut(pieceSize) {
			own, sharable := w.tracker.pagemap.frames(piece)
			if sharable == 0 {
				continue
			}
			others, _ := other.tracker.pagemap.frames(piece)
			for i, frame := range own {
				if at := piece.Start + uint64(i)*page; frame != 0 && frame == others[i] {
					shared.add(Span{at, at + page})
				}
			}
		}
	}
	return shared.within(pages).minus(other.tracker.faults.peekMoved())
}

// peekMoved is takeMoved, and leaves them for the next call.
func (u *userfault) peekMoved() set {
	u.mu.Lock()
	defer u.mu.Unlock()
	return setOf(u.moved...)
}

// CountShared returns how many bytes of some spans a process shares with others, given its file pagemap.
func CountShared(file *os.File, spans []Span) (bytes uint64) {
	for _, s := range spans {
		_, sharable := pagemap{file}.frames(s)
		bytes += uint64(sharable) * page
	}
	return bytes
}
