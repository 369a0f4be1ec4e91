// Package histogram counts durations in fixed buckets. A Histogram is a plain value with no lock or
// pointer, so pure logic can keep one in its Stats. It imports nothing of Perch.
package histogram

import (
	"slices"
	"time"
)

// Bounds are the buckets' upper limits. They run from a fast fsync to the longest copy of a checkpoint.
var Bounds = [...]time.Duration{
	250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond,
	500 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second, 30 * time.Second,
}

// A Histogram has a count for each bound, and one for all that is longer.
type Histogram struct {
	Counts [len(Bounds) + 1]uint64
	Sum    time.Duration
}

// Observe counts one duration.
func (h *Histogram) Observe(d time.Duration) {
	i, _ := slices.BinarySearch(Bounds[:], d)
	h.Counts[i]++
	h.Sum += max(d, 0)
}
