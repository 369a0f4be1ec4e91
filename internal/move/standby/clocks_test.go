//go:build amd64

package standby

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// Hosts tick at different moments, so the target's coarse clock can be behind though its fine one is ahead.
func TestTheCoarseClockDoesNotGoBack(t *testing.T) {
	for range 5 {
		least := must(readClocks(os.Getpid()))
		least.Coarse++
		check(awaitClocks(os.Getpid(), least))
		if now := must(readClocks(os.Getpid())); now.Coarse < least.Coarse {
			t.Fatalf("it shows %v after %v", now.Coarse, least.Coarse)
		}
	}
}

func TestAStandbyThatStartsLateMakesUpForAllItsDelay(t *testing.T) {
	now, at, err := readWithTimeOfDay(hostClocks)
	check(err)
	then := Identity{Clocks: Clocks{Monotonic: now.Monotonic - time.Hour, Boot: now.Boot - time.Hour}, ReadAt: at.Add(-time.Hour)}
	var seconds int
	must(fmt.Sscanf(must(then.ClockOffsets()), "monotonic %d", &seconds))
	if seconds < -60 || seconds > 60 {
		t.Errorf("its clocks would be out by %d s", seconds)
	}
}

func TestAReadingOfClocksThatWasPausedIsRepeated(t *testing.T) {
	var pauseEnded time.Time
	_, at, _ := readWithTimeOfDay(func() (Clocks, error) {
		if pauseEnded.IsZero() {
			time.Sleep(20 * time.Millisecond)
			pauseEnded = time.Now()
		}
		return Clocks{}, nil
	})
	if at.Before(pauseEnded) {
		t.Error("the time of day is from before the pause")
	}
}
