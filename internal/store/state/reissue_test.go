package state

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
)

// issueAfterRestore restores a backup with no node surviving, and returns the first of the identifiers that it then issues.
func (w *world) issueAfterRestore(clock, luck uint64, count int) addr.ID {
	restored := w.rewound()
	restored.reconcile(clock, &census.Findings{Luck: luck})
	restored.register(0)
	restored.must(&Cordon{Selection: Selection{Rack: "r0"}, Undo: true, All: true}, Committed)
	return restored.createOn(0, count)
}

func TestRestoresSecondsApartIssueRisingIdentifiers(t *testing.T) {
	early := newWorld(t, 1)
	late := early.rewound()
	late.reconcile(someBase, early.find())
	last := late.Feed().Table().Last()
	for i, backup := range []*world{late, late, early, late} {
		first := backup.issueAfterRestore(someBase+uint64(i+1)*1e6, idScatter/uint64(i+2), 10)
		if first <= last {
			t.Errorf("restore %d issues %d after %d", i, first, last)
		}
		last = first + 9
	}
}

func TestAClockThatIsBehindTheIdentifiersScattersThem(t *testing.T) {
	w := newWorld(t, 1)
	backup := w.rewound()
	backup.reconcile(someBase, w.find())
	if a, b := backup.issueAfterRestore(someBase-60e6, 0, 1), backup.issueAfterRestore(someBase-50e6, 1<<30, 1); b-a < 1<<30 {
		t.Errorf("the stores issue %d and %d", a, b)
	}
}
