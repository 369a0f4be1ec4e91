package criu

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAThrottleLetsATaskAnswerItsProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wanted atomic.Int64
		var applied atomic.Pointer[atomic.Int64]
		var probed atomic.Bool
		wanted.Store(90)
		throttle := func(_ context.Context, percent *atomic.Int64) time.Duration {
			applied.Store(percent)
			return 0
		}
		go sparingProbes(throttle, probed.Load)(t.Context(), &wanted)
		for i, step := range []struct {
			probed bool
			lasts  time.Duration
			want   int64
		}{
			{false, 2 * probePoll, 90}, {true, slowProbe / 2, 0}, {false, 2 * probePoll, 90},
			{true, 2 * slowProbe, 0}, {false, slowProbeRest / 2, 0}, {false, slowProbeRest, 90},
		} {
			probed.Store(step.probed)
			time.Sleep(step.lasts)
			if got := applied.Load().Load(); got != step.want {
				t.Errorf("after step %d, %+v, the task is held for %d%% of the time", i, step, got)
			}
		}
	})
}
