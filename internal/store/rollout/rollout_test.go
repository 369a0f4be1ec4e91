package rollout

import (
	"testing"
	"time"
)

func TestAStepWaitsOnlyForNodesInReach(t *testing.T) {
	for name, c := range map[string]struct {
		second func(r *Rollout, now time.Time, s int)
		want   int
	}{
		"all confirm":             {func(r *Rollout, now time.Time, _ int) { r.Answered(now, 2, 4) }, 0},
		"one is silent":           {func(*Rollout, time.Time, int) {}, 3},
		"a revoked machine talks": {func(r *Rollout, now time.Time, _ int) { r.Answered(now, 9, 3) }, 3},
		"one cannot fetch":        {func(r *Rollout, now time.Time, _ int) { r.Answered(now, 2, 3) }, 9},
		"one fetches slowly": {func(r *Rollout, now time.Time, s int) {
			if r.Answered(now, 2, 3); s == 5 {
				r.Answered(now, 2, 4)
			}
		}, 5},
	} {
		var r Rollout
		now, s := time.Unix(0, 0), 0
		r.Begin(now, 4, []Node{{At: 1}, {At: 2}})
		r.Answered(now, 1, 4)
		for c.second(&r, now, s); !r.Over(now); c.second(&r, now, s) {
			now, s = now.Add(time.Second), s+1
		}
		if s != c.want {
			t.Errorf("%s: it waited %d s, want %d", name, s, c.want)
		}
	}
}

func TestAStepWaitsForAHostThatRegistersMeanwhile(t *testing.T) {
	var r Rollout
	now := time.Unix(1, 0)
	r.Begin(now, 3, []Node{{At: 1, Incarnation: 1}, {At: 2}})
	r.Answered(now, 1, 3)
	r.Answered(now, 2, 3)
	r.Meet(now, []Node{{At: 1, Incarnation: 2}, {At: 2}, {At: 3}})
	if behind, _ := r.Progress(3); r.Over(now) || len(behind) != 2 {
		t.Errorf("it waits for %v", behind)
	}
}
