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

// filters are 64 hosts' Bloom filters, sliced so that bit h of each word is host h's. A few loads then test
// one task against them all.
type filters [filterBits]uint64

// A key is a task's hash.
type key uint64

func keyOf(id addr.ID) key { return key(addr.Mix(1, uint64(id))) }

func (k key) word(probe int) uint64 {
	x := uint64(k) + uint64(probe)*bits.RotateLeft64(uint64(k), 32)
	return x >> 32 * filterBits >> 32
}

// match returns those of the given hosts that may have added the task.
func (f *filters) match(k key, hosts uint64) uint64 {
	for probe := 0; probe < probes && hosts != 0; probe++ {
		hosts &= f[k.word(probe)]
	}
	return hosts
}

// add reports whether the task is new to the host's filter.
func (f *filters) add(k key, host uint64) bool {
	had := host
	for probe := range probes {
		word := &f[k.word(probe)]
		had, *word = had&*word, *word|host
	}
	return had == 0
}

func (f *filters) clear(hosts uint64) {
	for i := range f {
		f[i] &^= hosts
	}
}
