package bench

import (
	"testing"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

func TestAFaultEndsBetweenItsTwoTimes(t *testing.T) {
	l := newLedger(scenario.Fleet{})
	var undone history.Time
	must(t, l.fault(history.Fault{})(func() error { undone = history.Now(); return nil }))
	if f := l.faults[0]; f.Healing < f.Start || f.Healing > undone || f.Healed < undone {
		t.Errorf("a fault that was undone at %v is recorded as %+v", undone, f)
	}
}

// The judge takes a hop with no record for one that the benchmark forgot.
func TestTheHopOfALostTaskIsRecorded(t *testing.T) {
	id := layout.ID(0)
	p := &player{coordinator: &coordinator{ledger: newLedger(scenario.Fleet{Hosts: 1, Tasks: 1})}}
	p.ledger.answered(p.ledger.open(history.Move{Task: id}), history.Now(), answer{Outcome: history.Lost})
	if p.unasked(id, 0); len(p.ledger.moves) != 2 {
		t.Errorf("the moves are %+v", p.ledger.moves)
	}
}
