package criu

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// This file has the timers that send signals.

// completeAlarms gives a tree's images what CRIU cannot see of those: whose CPU time each counts, its overruns, and whether it has just fired.
// Unless from is nil, they then count from that reading.
func completeAlarms(tree Tree, images Images, from *clockReading) error {
	view := &hiddenView{tree: tree}
	return tree.eachProcess(func(pid int, s status) error {
		var entry core.CoreEntry
		magic, err := readImage(images.core(s.ownID), &entry)
		if err != nil {
			return err
		}
		missed, changed, err := rearmMissed(view, pid, &entry, images)
		if err == nil && from != nil && hasTimers(&entry) {
			changed, err = true, dateTimers(view, pid, &entry, missed, *from)
		}
		if err == nil && changed {
			err = writeImage(images.core(s.ownID), magic, &entry)
		}
		if err != nil || len(entry.GetTc().GetTimers().GetPosix()) == 0 {
			return err
		}
		timers, err := view.of(pid).Timers()
		tids, unlisted := threadsOf(pid)
		if err := cmp.Or(view.err, err, unlisted); err != nil {
			return err
		}
		overruns := map[uint32]int64{}
		for _, t := range entry.Tc.Timers.Posix {
			const perThread, kindBits, runTime = 4, 3, 2 // as in MAKE_THREAD_CPUCLOCK
			clock := int32(t.GetClockId())
			if overruns[t.GetItId()] = timers[t.GetItId()].Overruns; clock == unix.CLOCK_THREAD_CPUTIME_ID {
				clock = ^0<<kindBits | perThread | runTime
			}
			for i := 0; clock>>kindBits == ^0 && clock&perThread != 0 && i < len(tids); i++ { // its maker's, which would be the first
				if drives, err := view.of(tids[i]).Drives(timers[t.GetItId()]); err != nil {
					return err
				} else if drives {
					*t.ClockId = uint32(clock ^ int32(view.of(tids[i]).OwnID)<<kindBits)
				}
			}
		}
		maps.DeleteFunc(overruns, func(id uint32, _ int64) bool { return missed[id] > 0 }) // Such a timer counts its own again.
		err = writeImage(images.core(s.ownID), magic, &entry)
		for i := 0; i < len(tids) && err == nil; i++ {
			err = addOverruns(images.core(view.of(tids[i]).OwnID), overruns)
		}
		return err
	})
}

// addOverruns writes them in the waiting signals of a thread's image, as the kernel would at their delivery.
func addOverruns(image string, overruns map[uint32]int64) error {
	const overrunsAt = 20 // in a siginfo
	var entry core.CoreEntry
	magic, err := readImage(image, &entry)
	changed := false
	// The timer's own is the last. Any before it came with an earlier move.
	for _, s := range slices.Backward(slices.Concat(entry.GetTc().GetSignalsS().GetSignals(), entry.GetThreadCore().GetSignalsP().GetSignals())) {
		if id, is := timerOf(s); is && overruns[id] > 0 {
			binary.NativeEndian.PutUint32(s.Siginfo[overrunsAt:], uint32(min(overruns[id], math.MaxInt32)))
			overruns[id], changed = 0, true
		}
	}
	if !changed {
		return err
	}
	return writeImage(image, magic, &entry)
}

// A lateAlarm is a periodic timer that has come due in the freeze. It had the time left when the source's clocks showed from.
type lateAlarm struct {
	process      int
	id, clock    uint64
	from         clockReading
	left, period time.Duration
}

// shortenAlarms takes the time that has passed off a dumped process's timers. They count from a reading of the source's clocks.
// It stops the late ones, and returns them.
func shortenAlarms(images Images, process int, from clockReading, passed time.Duration) (late []lateAlarm, err error) {
	var entry core.CoreEntry
	magic, err := readImage(images.core(process), &entry)
	timers, changed := entry.GetTc().GetTimers(), false
	if err != nil || timers == nil {
		return nil, err
	}
	shorten := func(seconds, rest *uint64, unit time.Duration) (overdue time.Duration) {
		if *seconds+*rest == 0 || *seconds > uint64(forever/time.Second) {
			return 0
		}
		overdue = passed - time.Duration(*seconds)*time.Second - time.Duration(*rest)*unit
		left := max(unit, -overdue)
		*seconds, *rest, changed = uint64(left/time.Second), uint64(left%time.Second/unit), true
		return overdue
	}
	if alarm := timers.Real; shorten(alarm.Vsec, alarm.Vusec, time.Microsecond) > 0 && len(timers.Posix) > 0 {
		queueAlarm(&entry)
		*alarm.Vsec, *alarm.Vusec = alarm.GetIsec(), alarm.GetIusec()
	}
	for _, t := range timers.Posix {
		if !countsFreeze(t.GetClockId()) {
			continue
		}
		period := time.Duration(min(t.GetIsec(), uint64(forever/time.Second)))*time.Second + time.Duration(t.GetInsec())
		if overdue := shorten(t.Vsec, t.Vnsec, time.Nanosecond); overdue > 0 && period > 0 {
			late = append(late, lateAlarm{process, uint64(t.GetItId()), uint64(t.GetClockId()), from, passed - overdue, period})
			*t.Vsec, *t.Vnsec, *t.Isec, *t.Insec = 0, 0, 0, 0
		}
	}
	if !changed {
		return nil, nil
	}
	return late, writeImage(images.core(process), magic, &entry)
}

// set arms it at its time in the past, so that it keeps its phase, and the kernel counts the ticks since.
func (a lateAlarm) set(g trace.Guest, source sourceClock) error {
	var from time.Duration
	switch a.clock {
	case unix.CLOCK_MONOTONIC:
		from = a.from.Monotonic
	case unix.CLOCK_BOOTTIME:
		from = a.from.Boottime
	default: // The clocks are read in this order so that a delay between them makes no tick early.
		from = source.until(a.from.At)
		from += readClock(int32(a.clock))
	}
	setting := unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(a.period)), Value: unix.NsecToTimespec(int64(max(1, from+a.left)))}
	_, err := g.CallWith(&setting, unix.SYS_TIMER_SETTIME, a.id, unix.TIMER_ABSTIME, trace.Data)
	return err
}
