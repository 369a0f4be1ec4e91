package main

import (
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

func TestOnlyAMoveFirstAskedForAfterAFaultShowsRecovery(t *testing.T) {
	const fault = 100
	for _, c := range []struct {
		first, start int64
		outcome      client.Outcome
		want         bool
	}{
		{0, 110, client.Committed, true},
		{0, 90, client.Committed, false},
		{110, 120, client.Committed, true},
		{90, 120, client.Committed, false},
		{110, 120, client.Aborted, false},
	} {
		f := &fleet{heard: []record.Event{{
			Kind: record.Called, First: c.first, Start: c.start, At: 130, Call: record.Call{Op: record.Move, Repeat: c.first != 0, Outcome: c.outcome},
		}}}
		f.tail.Dir = t.TempDir()
		if got := f.latest(fault, committedMove).Kind != ""; got != c.want {
			t.Errorf("%+v: counted: %v", c, got)
		}
	}
}
