package kernelstate

import (
	"encoding/binary"
	"math"
	"testing"
	"time"
)

func TestFlagsAreComparedByTheirMeaning(t *testing.T) {
	older, newer := threadNumbering(release{6, 12}), threadNumbering(release{7, 3})
	for name, row := range map[string]struct {
		older, newer uint64
		areEqual     bool
	}{
		"TIF_SSBD in both":                {1 << 5, 1 << 16, true},
		"TIF_NOTSC, and TIF_SSBD":         {1 << 16, 1 << 16, false},
		"TIF_NEED_FPU_LOAD, which passes": {1 << 14, 0, true},
		"an unknown bit in both":          {1 << 30, 1 << 30, false},
		"an unknown bit in one":           {0, 1 << 63, false},
	} {
		if areEqual := older.meaning(row.older) == newer.meaning(row.newer); areEqual != row.areEqual {
			t.Errorf("with %s, that they are equal is %v", name, areEqual)
		}
	}
	if newer.meaning(1<<30) == newer.meaning(1<<31) {
		t.Error("two unknown bits are taken for one")
	}
}

func TestJiffiesAreComparedAsTimes(t *testing.T) {
	value := func(raw uint64, width uint32, tick time.Duration) uint64 {
		f := field{At: place{0, width}, Tick: uint64(tick)}
		return f.value([streams][]byte{binary.LittleEndian.AppendUint64(nil, raw)})
	}
	const slow, fast = 4 * time.Millisecond, time.Millisecond
	if value(50, 32, slow) != value(200, 32, fast) || value(50, 32, slow) == value(50, 32, fast) {
		t.Error("they are compared as counts")
	}
	if value(math.MaxInt64, 64, slow) != value(math.MaxInt64, 64, fast) || value(math.MaxUint32, 32, slow) != value(math.MaxUint32, 32, fast) {
		t.Error("a value that is no time has been scaled")
	}
}
