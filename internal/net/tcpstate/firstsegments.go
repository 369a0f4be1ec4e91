package tcpstate

import (
	"hash/maphash"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
)

// A gateway cannot always mark a late first segment (see lateopening.go): the SYN may have taken another gateway, or the segment
// may have waited in the gateway's device. Whichever ways they take, the Watch sees the SYN and every copy. So it vets each copy
// after the first.

// A generation of firstSegments takes about 2 MiB when it has maxFirstSegments.
const maxFirstSegments = 1 << 16

// firstSegments remembers where outside clients' connections start, and whether a segment that is numbered there has come. It has
// two generations, each of which lasts for cookieLife or until it is full.
type firstSegments struct {
	recent, older map[uint64]bool
	aging         *time.Timer // non-nil while either has any
}

var firstSegmentSeed = maphash.MakeSeed()

func firstSegmentKey(f flow, seq uint32) uint64 {
	return maphash.Comparable(firstSegmentSeed, struct {
		peer    [16]byte
		numbers uint64
	}{f.peer.As16(), uint64(f.local)<<48 | uint64(f.remote)<<32 | uint64(seq)})
}

func (all *firstSegments) size() int { return len(all.recent) + len(all.older) }

// generationOf returns the generation that has a key, or nil.
func (all *firstSegments) generationOf(key uint64) map[uint64]bool {
	if _, known := all.recent[key]; known {
		return all.recent
	}
	if _, known := all.older[key]; known {
		return all.older
	}
	return nil
}

// repeats notes a segment, and reports whether it is a connection's first and has come before.
func (all *firstSegments) repeats(f flow, s segment.Segment) bool {
	if all.size() == 0 || s.Bare() || s.Has(segment.SYN|segment.RST) {
		return false
	}
	key := firstSegmentKey(f, s.Seq())
	generation := all.generationOf(key)
	if generation == nil {
		return false
	}
	came := generation[key]
	generation[key] = true
	return came
}

// expectFirstSegment takes each SYN that the task is sent.
func (w *Watch) expectFirstSegment(f flow, syn segment.Segment) {
	if !addr.IsOutside(f.peer) {
		return
	}
	all, key := &w.firsts, firstSegmentKey(f, syn.Seq()+1)
	if all.generationOf(key) != nil {
		return
	}
	if len(all.recent) == maxFirstSegments {
		all.recent, all.older = nil, all.recent
	}
	put(&all.recent, key, false)
	if all.aging == nil {
		all.aging = time.AfterFunc(cookieLife, w.ageFirstSegments)
	}
}

func (w *Watch) ageFirstSegments() {
	w.mu.Lock()
	defer w.unlock()
	all := &w.firsts
	all.recent, all.older = nil, all.recent
	if all.size() == 0 {
		all.aging = nil
		return
	}
	all.aging.Reset(cookieLife)
}
