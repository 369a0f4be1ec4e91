package memory

import (
	"strings"
	"syscall"
	"testing"
)

func newTimekeeper(t *testing.T, habit string) *rig {
	r := startRig(t, "timekeeper", habit)
	r.awaitName("ready")
	return r
}

func TestTimersAndWaitsAreCarried(t *testing.T) {
	for _, habit := range []string{"timed_waits", "distant_timers", "taken_overruns", "unix_writer"} {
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

func TestASignalInTheFreezeEndsATimedWait(t *testing.T) {
	r := newTimekeeper(t, "signalled_wait")
	if err := r.try(new(move), func(_, target *instance) { target.signal(target.processes()[0], syscall.SIGALRM) }); err != nil {
		t.Fatal(err)
	}
	r.expectKept()
}

func TestAHandlerOverAConnectIsRefusedUnharmed(t *testing.T) {
	r := newTimekeeper(t, "handler_over_connect")
	if err := r.tryMove(new(move)); err == nil || !strings.Contains(err.Error(), "handler") {
		t.Error("the move gave", err)
	}
	r.expectKept()
}
