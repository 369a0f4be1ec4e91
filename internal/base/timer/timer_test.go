package timer

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestTimersFireOnceAtTheirLastSetting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap Heap
		var timers [8]Timer
		var due [len(timers)]int64 // zero when stopped
		var last int64
		for i := range timers {
			timers[i].Fire = func(now time.Time) {
				if due[i] == 0 || due[i] > now.Unix() || due[i] < last {
					t.Fatalf("timer due at %d fired at %d, after one due at %d", due[i], now.Unix(), last)
				}
				last, due[i] = due[i], 0
			}
		}
		for range 100 {
			i, at := rapid.IntRange(0, len(timers)-1).Draw(t, "timer"), rapid.Int64Range(1, 50).Draw(t, "at")
			switch rapid.IntRange(0, 3).Draw(t, "op") {
			case 0:
				heap.Set(&timers[i], time.Unix(at, 0))
				due[i] = at
			case 1:
				heap.Advance(&timers[i], time.Unix(at, 0))
				if due[i] == 0 || at < due[i] {
					due[i] = at
				}
			case 2:
				heap.Stop(&timers[i])
				due[i] = 0
			default:
				last = 0
				heap.Run(time.Unix(at, 0))
				for _, d := range due {
					if d != 0 && (d <= at || heap.Deadline().Unix() > d) {
						t.Fatalf("a timer due at %d waits at %d, with deadline %v", d, at, heap.Deadline())
					}
				}
			}
		}
	})
}

func TestATimerSetInThePastCannotStarveRun(t *testing.T) {
	var heap Heap
	var timer Timer
	fired := 0
	timer.Fire = func(now time.Time) { fired++; heap.Set(&timer, now) }
	heap.Set(&timer, time.Unix(1, 0))
	if heap.Run(time.Unix(1, 0)); fired != 1 || !timer.Pending() {
		t.Errorf("fired %d times; pending %v", fired, timer.Pending())
	}
}
