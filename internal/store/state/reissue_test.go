package state

import (
	"fmt"
	"testing"

	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/tests/known"
)

// One backup is restored twice. No node of the first restore survives, and the clock has been set back to the same time.
func TestNoIdentifierRepeatsWhenBothTheClockAndTheWitnessesFail(t *testing.T) {
	w := newWorld(t, 1)
	issued := make([]uint64, 2)
	for i := range issued {
		restored := w.rewound()
		restored.reconcile(someBase, &census.Findings{})
		restored.register(0)
		restored.must(&Cordon{Selection: Selection{Rack: "r0"}, Undo: true, All: true}, Committed)
		issued[i] = uint64(restored.createOn(0, 1))
	}
	var symptom error
	if issued[0] == issued[1] {
		symptom = fmt.Errorf("both stores issued %#x", issued[0])
	}
	known.Fails(t, "address-issued-twice", symptom)
}
