package memory

import "testing"

func newTimekeeper(t *testing.T, habit string) *rig {
	r := startRig(t, "timekeeper", habit)
	r.awaitName("ready")
	return r
}

func TestTimersAndWaitsAreCarried(t *testing.T) {
	for _, habit := range []string{"distant_timers", "taken_overruns"} {
		t.Run(habit, func(t *testing.T) {
			r := newTimekeeper(t, habit)
			for _, aborts := range []bool{false, true, false} {
				if err := r.tryMove(&move{aborts: aborts}); err != nil {
					t.Fatal(err)
				}
			}
			r.expectKept()
		})
	}
}
