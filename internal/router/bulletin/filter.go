package bulletin

import (
	"math/bits"

	"perch.example/perch/addr"
)

const (
	// A filter takes 12 KiB. It matches 0.016% of other tasks with 5,000 in it, 0.3% with filterHolds, and half
	// with 30,000. At worst its host gets all the news, as if it had not subscribed.
	filterBits  = 12 << 13
	filterHolds = 8000
	probes      = 8
)

// filters are the Bloom filters of a few groups of hosts, sliced so that each bit of a word is one host's, and a word
// of each group shares a cache line. A few loads then test one task against them all.
type filters [filterBits]hostSet

// A hostSet has a word for each group that shares the filters.
type hostSet [groupsPerFilters]uint64

const groupsPerFilters = 8

// A filter is one host's part of them.
type filter struct {
	*filters
	column int
	bit    uint64
}

// A key is a task's hash.
type key uint64

func keyOf(id addr.ID) key { return key(addr.Mix(1, uint64(id))) }

func (k key) word(probe int) uint64 {
	x := uint64(k) + uint64(probe)*bits.RotateLeft64(uint64(k), 32)
	return x >> 32 * filterBits >> 32
}

// match returns the hosts that may have added the task. Among so many, stopping early would save few loads, and make
// each wait for the last.
func (f *filters) match(k key) hostSet {
	hosts := f[k.word(0)]
	for probe := 1; probe < probes; probe++ {
		for column, word := range &f[k.word(probe)] {
			hosts[column] &= word
		}
	}
	return hosts
}

// has is match for one host.
func (f filter) has(k key) bool {
	for probe := range probes {
		if f.filters[k.word(probe)][f.column]&f.bit == 0 {
			return false
		}
	}
	return true
}

// add reports whether the task is new to the filter.
func (f filter) add(k key) bool {
	had := f.bit
	for probe := range probes {
		word := &f.filters[k.word(probe)][f.column]
		had, *word = had&*word, *word|f.bit
	}
	return had == 0
}

// clear empties the filters of some hosts of this one's group.
func (f filter) clear(hosts uint64) {
	for i := range f.filters {
		f.filters[i][f.column] &^= hosts
	}
}
