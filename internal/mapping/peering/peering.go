// Package peering owns the set of tenants that may reach each other, as the store and every host hold it. It is pure.
package peering

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/wire"
)

// MaxPairs keeps the set within the first page of a host's account.
const MaxPairs = 4096

// A Pair is two tenants, the lower number first.
type Pair uint64

const pairSize = 8

// PairOf does not depend on the order.
func PairOf(a, b wire.Tenant) Pair { return Pair(min(a, b))<<32 | Pair(max(a, b)) }

// Tenants undoes PairOf.
func (p Pair) Tenants() (a, b wire.Tenant) { return wire.Tenant(p >> 32), wire.Tenant(p) }

// A Set is all the peerings as of a change. It never changes in place, so copies may share it.
type Set struct {
	// Version is the revision of that change, or zero if there has been none. After lost history the highest wins.
	Version addr.Revision
	Pairs   []Pair // sorted
}

// Has reports whether a pair is peered.
func (s Set) Has(p Pair) bool {
	_, found := slices.BinarySearch(s.Pairs, p)
	return found
}

// A Patch replaces the pairs from First to Last. Its version is zero if more patches follow.
type Patch struct {
	First, Last Pair
	Set
}

// Change returns the patch that begins or ends one peering.
func Change(p Pair, peered bool, version addr.Revision) Patch {
	patch := Patch{p, p, Set{Version: version}}
	if peered {
		patch.Pairs = []Pair{p}
	}
	return patch
}

// With returns the set after a patch.
func (s Set) With(p Patch) Set {
	start, _ := slices.BinarySearch(s.Pairs, p.First)
	end, found := slices.BinarySearch(s.Pairs, p.Last)
	if found {
		end++
	}
	return Set{max(s.Version, p.Version), slices.Concat(s.Pairs[:start], p.Pairs, s.Pairs[end:])}
}

// Patches returns those that turn any earlier set into this one. Each fits an order. None that is applied alone adds a
// pair which neither set has, or drops one which both have.
func (s Set) Patches() (all []Patch) {
	const most = (wire.MaxArgs - 4*binary.MaxVarintLen64) / pairSize
	first, rest := Pair(0), s.Pairs
	for ; len(rest) > most; first, rest = rest[most], rest[most:] {
		all = append(all, Patch{first, rest[most] - 1, Set{Pairs: rest[:most]}})
	}
	return append(all, Patch{first, math.MaxUint64, Set{s.Version, rest}})
}

// Append appends the set's encoding to b.
func (s Set) Append(b []byte) []byte {
	b = packed.AppendUints(b, uint64(s.Version), uint64(len(s.Pairs)))
	for _, p := range s.Pairs {
		b = binary.BigEndian.AppendUint64(b, uint64(p))
	}
	return b
}

// Read undoes Append. Failures go to r.
func Read(r *packed.Reader) Set {
	s := Set{Version: addr.Revision(r.UpTo(math.MaxInt64))}
	for b := range slices.Chunk(r.Bytes(pairSize*r.Count(pairSize)), pairSize) {
		p := Pair(binary.BigEndian.Uint64(b))
		if a, b := p.Tenants(); a >= b || len(s.Pairs) > 0 && p <= s.Pairs[len(s.Pairs)-1] {
			r.Failf("peerings out of order")
			return Set{}
		}
		s.Pairs = append(s.Pairs, p)
	}
	return s
}

// Encode returns the Args of the patch's order.
func (p Patch) Encode() []byte {
	return p.Append(packed.AppendUints(nil, uint64(p.First), uint64(p.Last)))
}

// DecodePatch undoes Encode.
func DecodePatch(b []byte) (Patch, error) {
	r := packed.NewReader(b)
	p := Patch{Pair(r.Uint()), Pair(r.Uint()), Read(r)}
	if p.First > p.Last || len(p.Pairs) > 0 && (p.Pairs[0] < p.First || p.Pairs[len(p.Pairs)-1] > p.Last) {
		r.Failf("peerings out of range")
	}
	if err := r.Finish(); err != nil {
		return Patch{}, fmt.Errorf("peering: %w", err)
	}
	return p, nil
}
