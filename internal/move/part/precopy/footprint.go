package precopy

import (
	"fmt"
	"runtime"
)

// A task that arrives larger than it left may be killed at its limit long after its move has committed. This file says how
// much it may grow, and compares the restored copy with the source.

const mebibyte = 1 << 20

// negligibleShare is the part of some memory whose sharing is not worth the copying that it takes to keep it.
const negligibleShare = 32

// negligible returns the growth that a move does not try to avoid, for a tree of some size. Its limit is zero if it has none.
func negligible(size, limit uint64) uint64 {
	return min(max(size/negligibleShare, 4*mebibyte), allowance(size, limit))
}

// allowedShare is the part of its size, and of its limit, by which a tree may grow.
const allowedShare = 16

// allowance returns the growth beyond which such a tree is not moved.
func allowance(size, limit uint64) uint64 {
	allowed := max(size/allowedShare, 64*mebibyte)
	if limit > 0 {
		allowed = min(allowed, limit/allowedShare)
	}
	if size < limit { // A larger tree is partly in swap, and its growth goes there too.
		allowed = min(allowed, (limit-size)/2)
	}
	return max(allowed, mebibyte) // A forecast for a running tree is no more exact than that.
}

// A Footprint is the anonymous memory of a tree that cannot run, in bytes.
type Footprint struct {
	// Resident counts a page once for each process that has it.
	Resident uint64
	// Saved is how much of that is counted more than once. It is zero where that is too little to be worth measuring.
	Saved uint64
	// Allowance is how much larger the copy may be.
	Allowance uint64
	// Error is the part of that which is only for errors of measurement.
	Error uint64
}

// Room is the bytes by which a copy may still grow: Most for what it must have, and Spare for what it can do without.
type Room struct{ Most, Spare uint64 }

// SharesMuch reports, after Freeze, whether the processes may share enough pages for that to be worth keeping.
func (s *Source) SharesMuch() bool { return s.forks.saveMuch(s.frozenSizes) }

// measuringError covers the pages that CRIU touches in each process, and the counts that each processor has yet to add to
// what /proc shows before Linux 6.16.
func measuringError(processes int) uint64 {
	const touched = 32 * page
	cpus := uint64(runtime.NumCPU())
	return 2*mebibyte + uint64(processes)*touched + cpus*max(32, 2*cpus)*page
}

// Compare fails if a restored tree, which has yet to run, takes more memory than its source.
func (f Footprint) Compare(restored []Process) (Room, error) {
	all := measure(restored)
	size, _ := resident(all)
	if f.Saved > 0 {
		size -= min(size, savedBySharing(all))
	}
	had := f.Resident - f.Saved
	if size > had+f.Allowance {
		return Room{}, fmt.Errorf("the restored copy takes %d MiB of memory where the task has %d MiB, and could be killed at its limit", size/mebibyte, had/mebibyte)
	}
	most := min(had+f.Allowance-size, f.Allowance-f.Error)
	return Room{Most: most, Spare: most / 2}, nil
}
