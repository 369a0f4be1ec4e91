package replica

import (
	"errors"
	"testing"

	"perch.example/perch/tests/known"
)

// One of two witnesses is enough to break a pin, so the record ends with that one's revert.
func TestARevertedWitnessOfTwoRevivesNoBrokenPin(t *testing.T) {
	var symptom error
	if commitsAfterAWitnessIsReverted(t, 2) {
		symptom = errors.New("the store commits on a log that lacks a confirmed commit")
	}
	known.Fails(t, "reverted-witness-loses-a-commit", symptom)
}
