//go:build amd64

package standby

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/known"
)

// complaintAfterAMove returns the check of a kind's that fails once it has moved, or nil.
func complaintAfterAMove(t *testing.T, program, kind string) error {
	k, c := startContainer(t, 0, compile(t, program), kind)
	k.expectKept()
	k.moveContainer(c)
	if got := k.ask(); got != "kept" {
		return errors.New(got)
	}
	return nil
}

func TestADueTimerKeepsTheOverrunsOfItsLastSignal(t *testing.T) {
	known.Fails(t, "move-forgets-a-timers-last-overruns", complaintAfterAMove(t, "descriptors", "overruns-of-a-due-timer"))
}

// No test may set the machine's time of day, so this one asks the kernel which clock drives the timer.
func TestADueRelativeTimerIgnoresTheTimeOfDay(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "descriptors"), "due-relative-timer")
	k.expectKept()
	drivingClock := func() int32 {
		timers, _, err := k.engine.probe.ThreadAt(must(readOne[processRecord](k.engine.process, k.pid)).Address).PosixTimers()
		check(err)
		return timers[0].Schedule.Clock
	}
	if clock := drivingClock(); clock != unix.CLOCK_MONOTONIC {
		t.Fatalf("clock %d drives it before the move", clock)
	}
	k.moveContainer(c)
	var symptom error
	if drivingClock() != unix.CLOCK_MONOTONIC {
		symptom = errors.New("the time of day drives it")
	}
	known.Fails(t, "move-ties-a-due-timer-to-the-time-of-day", symptom)
}

// A timer's ticks can have gone unread for longer than the target has been up.
func TestAnEndBeforeTheTargetsBootIsRefused(t *testing.T) {
	beforeBoot := must(clockOffsets(os.Getpid())).Monotonic - time.Hour
	unread := schedule{IsSet: true, End: beforeBoot, Interval: time.Second, Clock: unix.CLOCK_MONOTONIC}
	target := &Standby{pid: os.Getpid(), stub: new(stub)}
	_, _, err := unread.setting(target, unix.CLOCK_MONOTONIC)
	if _, isRefused := errors.AsType[*Refusal](err); !isRefused {
		t.Errorf("it gave %v", err)
	}
}

func TestWaitGivesTheElderChildFirst(t *testing.T) {
	known.Fails(t, "move-changes-what-wait-tells", complaintAfterAMove(t, "trees", "ordered-children"))
}

func TestAZombieKeepsItsUseOfResources(t *testing.T) {
	known.Fails(t, "move-changes-what-wait-tells", complaintAfterAMove(t, "trees", "costly-zombie"))
}
