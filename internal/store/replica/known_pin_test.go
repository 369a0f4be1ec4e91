package replica

import (
	"errors"
	"testing"
	"time"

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

func TestAPinWithSilentWitnessesStopsNoSoundMajority(t *testing.T) {
	w, routers, members, absent := pinnedWorld(t, 3)
	crash(members[1])
	for _, r := range routers {
		r.vanish()
	}
	start(absent...)
	var symptom error
	if !w.tryCommit(30 * time.Second) {
		symptom = errors.New("two sound replicas of three commit nothing")
	}
	known.Fails(t, "pin-stops-a-sound-majority", symptom)
}
