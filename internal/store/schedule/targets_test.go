package schedule

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

func TestALongMoveCountsForLittleIfItsKindHasSizes(t *testing.T) {
	for name, row := range map[string]struct {
		quickBytes, slowBytes uint64
		want                  int
	}{
		"no sizes":                           {want: slowBurden},
		"sizes":                              {quickBytes: 1, slowBytes: 1, want: slowSizedBurden},
		"a size that the leader has not had": {quickBytes: 1, want: slowSizedBurden},
	} {
		ts, began := newTargets(), time.Unix(1e9, 0)
		drain := &Drain{handoffs: 1}
		move := func(id addr.Revision, bytes uint64, took time.Duration) {
			ts.expect(&Start{Candidate: &Candidate{Bytes: bytes}, drain: drain, began: began}, &state.Move{ID: id, To: 1})
			ts.Arrived(began.Add(took), id, 0)
		}
		move(1, row.quickBytes, time.Second)
		move(2, row.slowBytes, 5*time.Second)
		if got := ts.Burden(began.Add(6*time.Second), 1).Busy; got != row.want {
			t.Errorf("%s: the target's burden is %d, want %d", name, got, row.want)
		}
	}
}
