package sim

import (
	"bytes"
	"flag"
	"runtime"
	"testing"

	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
)

var seeds = flag.Int("seeds", 300, "how many seeds TestSeeds plays")

func TestSeeds(t *testing.T) {
	count := *seeds
	if testing.Short() {
		count = min(count, 60)
	}
	var total Stats
	for r := range RunMany(1, count, runtime.GOMAXPROCS(0)) {
		if r.Violation != nil {
			t.Fatalf("seed %d: %v\nto replay it:\n\t%s", r.Seed, r.Violation, r.Replay())
		}
		total.Add(r.Stats)
	}
	for what, n := range map[string]int{
		"committed move": total.Changes[feed.TaskMoved], "aborted move": total.Changes[feed.MoveAborted],
		"lost task": total.Changes[feed.TaskLost], "restarted task": total.Changes[feed.TaskRestarted],
		"deleted task": total.Changes[feed.TaskDeleted], "fenced host": total.Fenced, "bad disk": total.BadDisks,
		"restarted agent": total.Recoveries,
		"refusal":         total.Outcomes[state.Refused], "unknown outcome": total.Outcomes[state.Unknown], "echo": total.Echoes,
	} {
		if n == 0 {
			t.Errorf("%d seeds had no %s, so they test less than they should", count, what)
		}
	}
}

func TestBiasedSeeds(t *testing.T) {
	count := *seeds / 3
	if testing.Short() {
		count = min(count, 20)
	}
	for r := range RunMany(FirstBiased, count, runtime.GOMAXPROCS(0)) {
		if r.Violation != nil {
			t.Fatalf("seed %d: %v\nto replay it:\n\t%s", r.Seed, r.Violation, r.Replay())
		}
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for untraced := range RunMany(1, 12, 2) {
		var first, second bytes.Buffer
		a, b := Run(untraced.Seed, &first), Run(untraced.Seed, &second)
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gives two traces", a.Seed)
		}
		if a.Fingerprint != b.Fingerprint || a.Fingerprint != untraced.Fingerprint || a.Stats != untraced.Stats {
			t.Errorf("seed %d gives different runs: %+v, %+v and, untraced, %+v", a.Seed, a, b, untraced)
		}
		if seen[a.Fingerprint] {
			t.Errorf("seed %d repeats another", a.Seed)
		}
		seen[a.Fingerprint] = true
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, nil)
	}
}
