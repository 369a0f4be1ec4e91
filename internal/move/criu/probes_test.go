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
		for _, want := range []int64{90, 0, 90} {
			probed.Store(want == 0)
			time.Sleep(2 * probePoll)
			if got := applied.Load().Load(); got != want {
				t.Errorf("with a probe: %v, the task is held for %d%% of the time", probed.Load(), got)
			}
		}
	})
}
