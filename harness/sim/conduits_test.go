package sim

import (
	"runtime"
	"testing"
)

func TestBulkySeeds(t *testing.T) {
	var total Stats
	for r := range RunMany(FirstBulky, max(*seeds/6, 30), runtime.GOMAXPROCS(0)) {
		if r.Violation != nil {
			t.Fatalf("seed %d: %v\nto replay it:\n\t%s", r.Seed, r.Violation, r.Replay())
		}
		total.Add(r.Stats)
	}
	if total.Pieces < 100 {
		t.Errorf("conduits carried only %d pieces, so the seeds test less than they should", total.Pieces)
	}
}
