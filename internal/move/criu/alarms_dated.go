package criu

import (
	"cmp"
	"fmt"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"golang.org/x/sys/unix"
)

// CRIU records the time that a timer had left at some moment of the dump, and does not say which. A target that counted from the
// dump's end would lose the ticks in between. So the source reads each timer's end from the kernel, and gives the image the time to
// that from a reading of its own before the dump.

func hasTimers(entry *core.CoreEntry) bool {
	timers := entry.GetTc().GetTimers()
	return len(timers.GetPosix()) > 0 || timers.GetReal().GetVsec()+timers.GetReal().GetVusec() > 0
}

// countsFreeze reports whether a timer's clock goes on while its process is stopped.
func countsFreeze(clock uint32) bool {
	return clock == unix.CLOCK_REALTIME || clock == unix.CLOCK_MONOTONIC || clock == unix.CLOCK_BOOTTIME || clock == unix.CLOCK_TAI
}

// timesOfDay has the ends of the timers that follow the time of day, by their ids. CRIU would make each relative.
type timesOfDay map[uint32]time.Duration

// timesOfDayName is that of a process's among the images. Release 0.7 sends none, and passes over it.
func timesOfDayName(process int) string { return fmt.Sprintf("times-of-day-%d.json", process) }

// dateTimers dates the timers in a process's image, after rearmMissed.
func dateTimers(view *hiddenView, pid int, entry *core.CoreEntry, missed map[uint32]int, from clockReading, images Images) error {
	leader := view.of(pid)
	offsets, err := clockOffsets(pid)
	if err := cmp.Or(view.err, err); err != nil {
		return err
	}
	// until takes an end by one of the machine's own clocks.
	until := func(end time.Duration, clock int32) time.Duration {
		end = min(end, forever)
		switch clock {
		case unix.CLOCK_MONOTONIC:
			return max(1, end+offsets.Monotonic-from.Monotonic)
		case unix.CLOCK_BOOTTIME:
			return max(1, end+offsets.Boottime-from.Boottime)
		}
		return max(1, end-readClock(clock)+time.Duration(now()-from.At))
	}
	if alarm := entry.Tc.Timers.Real; alarm.GetVsec()+alarm.GetVusec() > 0 {
		end, err := leader.AlarmEnd()
		if err != nil {
			return err
		}
		left := until(end, unix.CLOCK_MONOTONIC) + time.Microsecond - 1 // It is rounded up, so that it is never early.
		*alarm.Vsec, *alarm.Vusec = uint64(left/time.Second), uint64(left%time.Second/time.Microsecond)
	}
	if len(entry.Tc.Timers.Posix) == 0 {
		return nil
	}
	found, _, err := leader.PosixTimers()
	if err != nil {
		return err
	}
	counts, err := leader.Timers()
	if err != nil {
		return err
	}
	lefts, days := map[uint32]time.Duration{}, timesOfDay{}
	for _, timer := range found {
		id := uint32(timer.ID)
		isMissed := missed[id] > 0
		if !countsFreeze(uint32(timer.Clock)) || !timer.IsSet || isMissed && !timer.HasSignal {
			continue
		}
		if timer.HasSignal && !isMissed { // The image's signal has the ticks that CRIU's look has counted.
			timer.End += time.Duration(counts[id].Overruns+1) * timer.Interval
		}
		lefts[id] = until(timer.End, timer.Schedule.Clock)
		if timer.Schedule.Clock == unix.CLOCK_REALTIME || timer.Schedule.Clock == unix.CLOCK_TAI {
			days[id] = timer.End
		}
	}
	for _, t := range entry.Tc.Timers.Posix {
		if left, isDated := lefts[t.GetItId()]; isDated && (missed[t.GetItId()] > 0 || t.GetVsec()+t.GetVnsec() > 0) {
			*t.Vsec, *t.Vnsec = uint64(left/time.Second), uint64(left%time.Second)
		}
	}
	if len(days) == 0 {
		return nil
	}
	return images.writeJSON(timesOfDayName(leader.OwnID), days)
}
