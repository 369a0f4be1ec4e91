package precopy

import (
	"hash/maphash"
	"slices"
	"unsafe"
)

// hashed is memory whose changes are found by comparing each page with a hash of what was sent, in the last round too.
type hashed struct {
	staging // of one run
	hashes  []uint64
	// look calls use with the bytes of a span, unless they have gone.
	look func(s Span, use func([]byte)) (whole bool)
}

var hashSeed = maphash.MakeSeed()

// hashOf hashes a page as a string, since maphash.Bytes takes over twice as long.
func hashOf(b []byte) uint64 {
	return maphash.Comparable(hashSeed, unsafe.String(unsafe.SliceData(b), len(b)))
}

func newHashed(run Staged, look func(Span, func([]byte)) bool) hashed {
	return hashed{staging{runs: []Staged{run}, small: set{run.Span}}, make([]uint64, run.Size()/page), look}
}

func (h *hashed) hashAt(address uint64) *uint64 { return &h.hashes[(address-h.runs[0].Start)/page] }

// compare takes the pages that hold data.
func (h *hashed) compare(data set) change {
	type piece struct {
		Span
		same set
	}
	var pieces []piece
	for _, s := range data {
		for part := range s.cut(frameSize) {
			pieces = append(pieces, piece{Span: part})
		}
	}
	inParallel(pieces, func(p *piece) {
		h.look(p.Span, func(b []byte) {
			for at := p.Start; at < p.End; at += page {
				if *h.hashAt(at) == hashOf(b[at-p.Start:][:page]) {
					p.same.add(Span{at, at + page})
				}
			}
		})
	})
	var same set
	for _, p := range pieces {
		same.add(p.same...)
	}
	kept := h.held.within(data)
	c := change{staging: &h.staging, read: h.read, send: data.minus(kept.within(same).minus(h.stale)), drop: h.unwanted(kept)}
	h.held, h.stale = data, nil
	return c
}

func (h *hashed) read(s Span, b []byte) bool {
	whole := h.look(s, func(now []byte) { copy(b, now) })
	h.noteSent(s, b)
	return whole
}

func (h *hashed) noteSent(s Span, b []byte) {
	for sent := range slices.Chunk(b, page) {
		*h.hashAt(s.Start) = hashOf(sent)
		s.Start += page
	}
}
