package priority

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALateStopIsRaisedAndThenLoweredBeforeItEnds(t *testing.T) {
	for took, want := range map[time.Duration]string{lateStop / 2: "", lateStop * 3 / 2: "raised, lowered", 5 * lateStop: "raised, lowered"} {
		synctest.Test(t, func(t *testing.T) {
			var steps string
			end := beginAfter(lateStop, func() func() {
				time.Sleep(lateStop)
				steps += "raised"
				return func() { steps += ", lowered" }
			})
			time.Sleep(took)
			end()
			if steps != want {
				t.Errorf("after a stop of %v, the steps were %q", took, steps)
			}
		})
	}
}
