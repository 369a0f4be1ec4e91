package state

import (
	"errors"
	"testing"

	"perch.example/perch/tests/known"
)

func TestARestoreRevivesNoEndedPeering(t *testing.T) {
	lost := newWorld(t, 1)
	lost.must(&SetPeering{A: "a", B: "b", Peered: true}, Committed)
	w := lost.branch(0)
	lost.must(&SetPeering{A: "a", B: "b"}, Committed)
	w.register(0) // it has rebooted, and remembers nothing
	var symptom error
	if w.must(&Reopen{}, Committed); len(w.Peerings().Pairs) > 0 {
		symptom = errors.New("the tenants are peered again")
	}
	known.Fails(t, "restore-revives-an-ended-peering", symptom)
}
