package criu

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// alarmGuest notes the alarm that it is asked to set.
type alarmGuest struct {
	trace.Guest
	left time.Duration
}

func (g *alarmGuest) CallWith(data any, _ uint64, _ ...uint64) (uint64, error) {
	g.left = time.Duration(data.(*unix.Itimerval).Value.Nano())
	return 0, nil
}

func TestAnAlarmThatIsSetAfterTheRestoreCountsTheFreeze(t *testing.T) {
	var g alarmGuest
	read := now() - instant(time.Minute)
	alarm := lateAlarm{from: clockReading{At: read}, real: &stoppedTimer{left: time.Hour}}
	must(0, alarm.set(&g, sourceClock{}))
	if least := time.Hour - time.Duration(now()-read); g.left < least || g.left > 59*time.Minute {
		t.Errorf("an hour's alarm has %v left after a minute", g.left)
	}
}
