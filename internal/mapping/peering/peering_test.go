package peering

import (
	"math/rand/v2"
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func randomSet(r *rand.Rand, version addr.Revision) Set {
	s := Set{Version: version}
	for range r.IntN(600) {
		a := wire.Tenant(r.IntN(30))
		s = s.With(Change(PairOf(a+1+wire.Tenant(r.IntN(30)), a), r.IntN(8) > 0, version))
	}
	return s
}

func TestPatchesLeadFromAnySetToAnotherByWayOfNoThird(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		from, to := randomSet(r, 1), randomSet(r, 2)
		s := from
		for _, sent := range to.Patches() {
			patch, err := DecodePatch(sent.Encode())
			if err != nil || len(sent.Encode()) > wire.MaxArgs || s.Version != from.Version {
				t.Fatalf("a patch of %d bytes for version %d: %v", len(sent.Encode()), s.Version, err)
			}
			s = s.With(patch)
			for _, p := range slices.Concat(from.Pairs, s.Pairs) {
				if from.Has(p) == to.Has(p) && s.Has(p) != to.Has(p) {
					t.Fatalf("pair %x changed on the way", p)
				}
			}
		}
		if s.Version != to.Version || !slices.Equal(s.Pairs, to.Pairs) {
			t.Fatalf("got %v, want %v", s, to)
		}
	}
}

func TestDamagedPatchesAreRefused(t *testing.T) {
	whole := Change(PairOf(1, 2), true, 3).Encode()
	for _, b := range [][]byte{
		nil, whole[:len(whole)-1], append(slices.Clone(whole), 0), Patch{First: 2, Last: 1}.Encode(),
		Patch{0, 1, Set{Pairs: []Pair{2}}}.Encode(), Patch{0, 9, Set{Pairs: []Pair{2, 2}}}.Encode(),
	} {
		if _, err := DecodePatch(b); err == nil {
			t.Errorf("%x was accepted", b)
		}
	}
}
