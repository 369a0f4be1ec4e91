package hidden

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A Timer is one of timer_create's.
type Timer struct {
	// Overruns is what its waiting signal would report, as of the last timer_gettime. It is negative if none waits.
	Overruns int64

	target uint64
}

var (
	signalState, threadIdentity = memberOf("task_struct", "signal"), memberOf("task_struct", "thread_pid")
	timerList, timerLink        = memberOf("signal_struct", "posix_timers"), memberOf("k_itimer", "list")
	timerID, timerOverruns      = memberOf("k_itimer", "it_id"), memberOf("k_itimer", "it_overrun")
	timerTarget                 = memberOf("k_itimer", "it.cpu.pid")
)

// Timers returns those of the thread's process, by their ids.
func (t Thread) Timers() (map[uint32]Timer, error) {
	w, all := walk{Probe: t.probe}, map[uint32]Timer{}
	for _, at := range w.list(w.read(t.address, signalState), timerList, timerLink) {
		all[uint32(w.read(at, timerID))] = Timer{int64(w.read(at, timerOverruns)), w.read(at, timerTarget)}
	}
	return all, w.err
}

// Drives reports whether a timer on a thread's CPU time is on this one's.
func (t Thread) Drives(timer Timer) (bool, error) {
	w := walk{Probe: t.probe}
	identity := w.read(t.address, threadIdentity)
	return identity == timer.target, w.err
}

var (
	ownQueue, sharedQueue = memberOf("task_struct", "pending.list"), memberOf("signal_struct", "shared_pending.list")
	signalLink            = memberOf("sigqueue", "list")
	signalCode            = memberOf("sigqueue", "info.si_code")
	signalTimer           = memberOf("sigqueue", "info._sifields._timer._tid")
)

const fromTimer = -2 // SI_TIMER

// FiredTimers returns the ids of those whose signals wait for the thread, or with shared for its process.
func (t Thread) FiredTimers(shared bool) (ids []uint32, _ error) {
	w, holder, queue := walk{Probe: t.probe}, t.address, ownQueue
	if shared {
		holder, queue = w.read(t.address, signalState), sharedQueue
	}
	for _, at := range w.list(holder, queue, signalLink) {
		if int32(w.read(at, signalCode)) == fromTimer {
			ids = append(ids, uint32(w.read(at, signalTimer)))
		}
	}
	return ids, w.err
}

var alarmTimer = memberOf("signal_struct", "real_timer")

// AlarmEnd returns when the process's ITIMER_REAL fires or last fired, by the machine's own monotonic clock.
func (t Thread) AlarmEnd() (time.Duration, error) {
	w := walk{Probe: t.probe}
	end := w.read(w.read(t.address, signalState)+w.offset(alarmTimer), timerEnd)
	return time.Duration(end), w.err
}

var signalNumber = memberOf("sigqueue", "info.si_signo")

// AwaitsAlarm reports whether a SIGALRM that no POSIX timer has sent waits for the thread's process.
func (t Thread) AwaitsAlarm() (bool, error) {
	w := walk{Probe: t.probe}
	awaits := slices.ContainsFunc(w.list(w.read(t.address, signalState), sharedQueue, signalLink), func(at uint64) bool {
		return w.read(at, signalNumber) == uint64(unix.SIGALRM) && int32(w.read(at, signalCode)) != fromTimer
	})
	return awaits, w.err
}
