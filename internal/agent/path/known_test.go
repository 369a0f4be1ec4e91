package path

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/tests/known"
)

func TestNoPeerWhoseClockIsBehindLosesItsFirstPacket(t *testing.T) {
	task, n := newSlot(start, Config{}), tick(start.UnixNano())
	task.admits(start, 2, 1, n)
	task.forget(func(*peer) bool { return true })
	var symptom error
	for id := addr.ID(3); id < 2000 && symptom == nil; id++ {
		if !task.admits(start, id, 1, n-ticks(time.Minute)) {
			symptom = fmt.Errorf("task %d's was refused", id)
		}
	}
	known.Fails(t, "second-fault-costs-a-second", symptom)
}
