package precopy

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "perch.example/perch/internal/testkit/seeded"
)

func setOfBits(bits uint16) (s set) {
	for i := range uint64(16) {
		if bits>>i&1 != 0 {
			s.add(Span{i, i + 1})
		}
	}
	return s
}

func TestSetsAgreeWithBits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, y := rapid.Uint16().Draw(t, "x"), rapid.Uint16().Draw(t, "y")
		a, b := setOfBits(x), setOfBits(y)
		for i, got := range []set{a.plus(b), a.minus(b), a.within(b)} {
			if want := setOfBits([]uint16{x | y, x &^ y, x & y}[i]); !slices.Equal(got, want) {
				t.Errorf("operation %d of %v and %v gives %v, want %v", i, a, b, got, want)
			}
		}
	})
}
