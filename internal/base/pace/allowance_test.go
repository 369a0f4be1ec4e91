package pace

import (
	"testing"
	"time"
)

func TestAllowanceGivesABurstAndThenARate(t *testing.T) {
	var a Allowance
	taken, start := 0, time.Now()
	for at := time.Duration(0); at < time.Second; at += 10 * time.Microsecond {
		if a.Take(start.Add(at), time.Millisecond, 64) {
			taken++
		}
	}
	if taken != 1064 {
		t.Errorf("%d were allowed in a second", taken)
	}
}
