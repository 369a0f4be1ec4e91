package node

import (
	"testing"
	"time"
)

func TestRoundsFollowALastingDemandForTheCores(t *testing.T) {
	now := time.Now()
	l := lodging{longest: 4 * time.Millisecond, cpus: 8, readAt: now}
	for i, line := range []string{"1.0 1.0 1.0 9/80 7", "nonsense", "1.0 1.0 1.0 9/80 7", "1.0 1.0 1.0 9/80 7"} {
		if l.note([]byte(line)); l.Round(now) > 0 != (i == 3) || l.Round(now) > l.longest/2 {
			t.Errorf("after line %d, the round is %v", i, l.Round(now))
		}
	}
	if l.note([]byte("1.0 1.0 1.0 900/980 7")); l.Round(now) != l.longest {
		t.Errorf("on a full machine the round is %v", l.Round(now))
	}
}

func TestALodgingReadsThisMachine(t *testing.T) {
	l, err := newLodging(time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	defer l.loadavg.Close()
	const unread = -1e9
	l.runnable = unread
	if l.Round(time.Now()); l.cpus == 0 || l.runnable == unread {
		t.Errorf("this machine has %d CPUs and the load %q", l.cpus, l.line)
	}
}
