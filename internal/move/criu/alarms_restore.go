package criu

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	timerimage "github.com/checkpoint-restore/go-criu/v8/crit/images/timer"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// CRIU gives each timer the time that its image has left, and does so near the end of the restore. So the timer would be late by
// the restore's length. The target therefore stops the timers in the images, and has the restored process set them itself.

// A lateAlarm has the timers that one process must set. Each had its time left when the source's clocks showed from.
type lateAlarm struct {
	process int
	from    clockReading
	// real is ITIMER_REAL, and is nil if CRIU sets it.
	real  *stoppedTimer
	posix []stoppedTimer
}

type stoppedTimer struct {
	id, clock    uint32
	left, period time.Duration
	// timeOfDay is its end if it follows that, and otherwise zero.
	timeOfDay time.Duration
	// lastOverruns are what timer_getoverrun gave, if the process can take its signal again. See retake.
	lastOverruns int64
	signal       unix.Signal
}

// shortenAlarms takes the time that has passed off a dumped process's timers. They count from a reading of the source's clocks.
// It leaves to CRIU those that need only fire once, and at once. It stops the others, and returns them.
func shortenAlarms(images Images, process int, from clockReading, passed time.Duration) ([]lateAlarm, error) {
	var entry core.CoreEntry
	magic, err := readImage(images.core(process), &entry)
	if err != nil || !hasTimers(&entry) {
		return nil, err
	}
	var days timesOfDay
	if err := images.readJSON(timesOfDayName(process), &days); err != nil && !gone(err) {
		return nil, err
	}
	late, timers := lateAlarm{process: process, from: from}, entry.Tc.Timers
	alarm := timers.Real
	switch left := imageTime(alarm.GetVsec(), alarm.GetVusec(), time.Microsecond); {
	case left == 0 || left >= forever:
	case left < passed && len(timers.Posix) > 0:
		queueAlarm(&entry)
		*alarm.Vsec, *alarm.Vusec = alarm.GetIsec(), alarm.GetIusec()
	case left < passed || !trace.Supported:
		putImageTime(left-passed, alarm.Vsec, alarm.Vusec, time.Microsecond)
	default:
		late.real = &stoppedTimer{left: left, period: imageTime(alarm.GetIsec(), alarm.GetIusec(), time.Microsecond)}
		*alarm.Vsec, *alarm.Vusec, *alarm.Isec, *alarm.Iusec = 0, 0, 0, 0
	}
	for _, t := range timers.Posix {
		stopped := stoppedTimer{
			id: t.GetItId(), clock: t.GetClockId(), timeOfDay: days[t.GetItId()], signal: unix.Signal(t.GetSiSigno()),
			left: imageTime(t.GetVsec(), t.GetVnsec(), time.Nanosecond), period: imageTime(t.GetIsec(), t.GetInsec(), time.Nanosecond),
		}
		if mayRetake(t, timers.Posix, process) {
			stopped.lastOverruns = int64(t.GetOverrun())
		}
		switch isDue := stopped.left < passed; {
		case !countsFreeze(stopped.clock) || stopped.left == 0 || stopped.left >= forever:
		case isDue && stopped.period == 0 || !isDue && !trace.Supported:
			putImageTime(stopped.left-passed, t.Vsec, t.Vnsec, time.Nanosecond)
		default:
			late.posix = append(late.posix, stopped)
			*t.Vsec, *t.Vnsec, *t.Isec, *t.Insec = 0, 0, 0, 0
		}
	}
	if err := writeImage(images.core(process), magic, &entry); err != nil || late.real == nil && late.posix == nil {
		return nil, err
	}
	// Those that are due fire as they are set, and so queue their signals in this order.
	slices.SortStableFunc(late.posix, func(a, b stoppedTimer) int { return cmp.Compare(a.left, b.left) })
	return []lateAlarm{late}, nil
}

// imageTime reads a time of an image's, which is in seconds and a smaller unit.
func imageTime(seconds, rest uint64, unit time.Duration) time.Duration {
	return time.Duration(min(seconds, uint64(forever/time.Second)))*time.Second + time.Duration(rest)*unit
}

// putImageTime writes at least one unit, since zero would stop the timer.
func putImageTime(span time.Duration, seconds, rest *uint64, unit time.Duration) {
	span = max(span, unit)
	*seconds, *rest = uint64(span/time.Second), uint64(span%time.Second/unit)
}

// mayRetake reports whether a process's first thread can take a timer's signal, and could not take another timer's for it.
func mayRetake(t *timerimage.PosixTimerEntry, all []*timerimage.PosixTimerEntry, process int) bool {
	const toProcess, toThread = 0, 4 // These are SIGEV_SIGNAL and SIGEV_THREAD_ID.
	isFirsts := t.GetItSigevNotify() == toProcess || t.GetItSigevNotify() == toThread && int(t.GetNotifyThreadId()) == process
	disturbsTracer := slices.Contains([]unix.Signal{unix.SIGTRAP, unix.SIGCONT, unix.SIGSTOP, unix.SIGKILL}, unix.Signal(t.GetSiSigno()))
	isShared := slices.ContainsFunc(all, func(other *timerimage.PosixTimerEntry) bool {
		return other != t && other.GetSiSigno() == t.GetSiSigno()
	})
	return isFirsts && !disturbsTracer && !isShared
}

// set has the restored process start them all. ITIMER_REAL comes first, since a POSIX timer's SIGALRM would swallow its own.
func (a lateAlarm) set(g trace.Guest, source sourceClock) error {
	if a.real != nil {
		left := max(source.until(a.from.At)+a.real.left, 1)
		setting := unix.Itimerval{Interval: unix.NsecToTimeval(int64(a.real.period)), Value: unix.NsecToTimeval(int64(left))} // which rounds up
		if _, err := g.CallWith(&setting, unix.SYS_SETITIMER, uint64(unix.ItimerReal), trace.Data, 0); err != nil {
			return err
		}
	}
	for _, t := range a.posix {
		if t.signal == unix.SIGALRM && a.real != nil {
			t.lastOverruns = 0
		}
		if err := t.start(g, a.from, source); err != nil {
			return err
		}
	}
	return nil
}

// start gives a POSIX timer its end even if that has passed, so that it keeps its phase, and the kernel counts the ticks since.
func (t stoppedTimer) start(g trace.Guest, from clockReading, source sourceClock) error {
	left := source.until(from.At) + t.left
	var end time.Duration
	switch {
	case t.timeOfDay != 0:
		end = t.timeOfDay
	case t.clock == unix.CLOCK_MONOTONIC:
		end = from.Monotonic + t.left
	case t.clock == unix.CLOCK_BOOTTIME:
		end = from.Boottime + t.left
	case left > 0 || t.period == 0: // It was given a relative time, which setting the time of day must not change.
		return t.set(g, 0, left)
	default: // Only an absolute time can lie in the past. The clock is read after left, so that a delay makes no tick early.
		end = readClock(int32(t.clock)) + left
	}
	if isBetweenTicks := left > 0 && left <= t.period; isBetweenTicks && t.lastOverruns > 0 {
		if isSet, err := t.retake(g, end); err != nil || isSet {
			return err
		}
	}
	return t.set(g, unix.TIMER_ABSTIME, end)
}

func (t stoppedTimer) set(g trace.Guest, flags uint64, value time.Duration) error {
	setting := unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(t.period)), Value: unix.NsecToTimespec(int64(max(1, value)))}
	_, err := g.CallWith(&setting, unix.SYS_TIMER_SETTIME, uint64(t.id), flags, trace.Data)
	return err
}

// retake starts a timer with its last overruns, if that can be done. Only taking a signal sets those, so the timer is set as it was
// before its last signal, and the process takes that again. The kernel then moves it on to its end.
func (t stoppedTimer) retake(g trace.Guest, end time.Duration) (isSet bool, _ error) {
	const setSize, infoAt, noWaitAt = 8, 8, 8 + 128
	const firingTimeout = 10 * time.Second // It fires in an interrupt, but a hypervisor may take the processor away.
	var waiting uint64
	if _, err := g.CallWith(&waiting, unix.SYS_RT_SIGPENDING, trace.Data, setSize); err != nil || hasSignal(waiting, t.signal) {
		return false, err
	}
	if err := t.set(g, unix.TIMER_ABSTIME, end-time.Duration(t.lastOverruns+1)*t.period); err != nil {
		return false, err
	}
	taking := struct {
		Set    uint64
		Info   [16]uint64
		NoWait unix.Timespec
	}{Set: 1 << (t.signal - 1)}
	for deadline := time.Now().Add(firingTimeout); time.Now().Before(deadline); {
		_, err := g.CallWith(&taking, unix.SYS_RT_SIGTIMEDWAIT, trace.Data, trace.Data+infoAt, trace.Data+noWaitAt, setSize)
		if !errors.Is(err, unix.EAGAIN) {
			// With other overruns than the source's it has come due meanwhile, and must be set again to keep that tick.
			return int64(taking.Info[2]>>32) == t.lastOverruns, err
		}
	}
	return false, fmt.Errorf("timer %d does not fire", t.id)
}
