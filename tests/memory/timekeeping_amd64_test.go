package memory

import (
	"syscall"
	"testing"
)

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

func TestATimedWaitGoesOnToItsDeadline(t *testing.T) {
	for name, aborts := range map[string]bool{"committed": false, "aborted": true} {
		t.Run(name, func(t *testing.T) {
			r := newTimekeeper(t, "timed_waits")
			if err := r.tryMove(&move{aborts: aborts}); err != nil {
				t.Fatal(err)
			}
			r.expectKept()
		})
	}
}

func TestASignalInTheFreezeEndsATimedWait(t *testing.T) {
	r := newTimekeeper(t, "signalled_wait")
	if err := r.try(new(move), func(_, target *instance) { target.signal(target.processes()[0], syscall.SIGALRM) }); err != nil {
		t.Fatal(err)
	}
	r.expectKept()
}
