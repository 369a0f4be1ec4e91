package feed

import (
	"fmt"

	"perch.example/perch/addr"
)

// DefaultLogSize changes take 12 MiB, and cover hours at 20,000 moves an hour.
const DefaultLogSize = 1 << 18

// A Log keeps the most recent changes in a ring. It is not safe for concurrent use.
type Log struct {
	ring  []Change // grows to size; revision r is at (r-start-1) % size
	size  int
	start addr.Revision
	last  addr.Revision
}

// NewLog returns an empty log of at most size changes, which continues from
// revision after.
func NewLog(size int, after addr.Revision) *Log {
	return &Log{size: max(size, 1), start: after, last: after}
}

// Reset empties the log, to continue from a snapshot at revision after.
func (l *Log) Reset(after addr.Revision) {
	l.ring, l.start, l.last = l.ring[:0], after, after
}

// Last returns the newest revision that the log has reached.
func (l *Log) Last() addr.Revision { return l.last }

// Base returns the revision just before the oldest change kept.
func (l *Log) Base() addr.Revision { return l.last - addr.Revision(len(l.ring)) }

// Append adds the change for revision Last()+1, and panics on any other:
// callers append only what State.Apply has accepted.
func (l *Log) Append(c Change) {
	if c.Revision != l.last+1 {
		panic(fmt.Sprintf("feed: log at revision %d was given %d", l.last, c.Revision))
	}
	l.last++
	if len(l.ring) < l.size {
		l.ring = append(l.ring, c)
	} else {
		l.ring[l.index(l.last)] = c
	}
}

// Read appends to dst up to limit changes that follow revision after. It
// reports false if the log no longer reaches back that far. A reader at or
// beyond Last gets no changes and true.
func (l *Log) Read(dst []Change, after addr.Revision, limit int) ([]Change, bool) {
	if after < l.Base() {
		return dst, false
	}
	for ; after < l.last && limit > 0; after, limit = after+1, limit-1 {
		dst = append(dst, l.ring[l.index(after+1)])
	}
	return dst, true
}

func (l *Log) index(r addr.Revision) int {
	return int((r - l.start - 1) % addr.Revision(l.size))
}
