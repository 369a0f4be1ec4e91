package hidden

import "time"

// A PosixTimer is all that the kernel keeps of one of timer_create's.
type PosixTimer struct {
	ID, Clock int32
	// Notify, Signal and Value are as in its sigevent. Receiver is the own id of the thread or process that it signals.
	Notify, Signal, Receiver int32
	Value                    uint64
	// Schedule of a timer of processor time is by that time, and Driver is the own id of the thread or process that uses it.
	Schedule
	Driver int32
	// HasSignal says that its signal waits, and IsStale that it has been set again since that was sent.
	HasSignal, IsStale bool
	// LastOverruns are those of the last signal that was taken, which timer_getoverrun gives.
	LastOverruns int64
}

var (
	timerClock, timerNotify   = memberOf("k_itimer", "it_clock"), memberOf("k_itimer", "it_sigev_notify")
	timerReceiver, timerState = memberOf("k_itimer", "it_pid"), memberOf("k_itimer", "it_status", "it_active")
	timerInterval, realTimer  = memberOf("k_itimer", "it_interval"), memberOf("k_itimer", "it.real.timer")
	cpuTimerEnd               = memberOf("k_itimer", "it.cpu.node.expires")
	timersSignal              = memberOf("k_itimer", "sigq")
	timerLastOverruns         = memberOf("k_itimer", "it_overrun_last")
	// Since Linux 6.13 a timer holds its signal, and these tell whether that is stale.
	timerSettings, signalsSetting = memberOf("k_itimer", "it_signal_seq"), memberOf("k_itimer", "it_sigqueue_seq")
	signalValue                   = memberOf("sigqueue", "info._sifields._timer._sigval.sival_ptr")
	nextTimerID                   = memberOf("signal_struct", "next_posix_timer_id.counter", "next_posix_timer_id", "posix_timer_id")
	threadRunTime                 = memberOf("task_struct", "se.sum_exec_runtime")
)

// PosixTimers returns those of a stopped thread's process, and the id that the next would have.
func (t Thread) PosixTimers() (all []PosixTimer, next int32, _ error) {
	w := walk{Probe: t.probe}
	process := w.read(t.address, signalState)
	for _, at := range w.list(process, timerList, timerLink) {
		all = append(all, w.posixTimer(at))
	}
	next = int32(w.read(process, nextTimerID))
	return all, next, w.err
}

func (w *walk) posixTimer(at uint64) PosixTimer {
	const silent = 1 // This is SIGEV_NONE.
	holdsSignal := w.ways[timerSettings] != nil
	signal := at + w.offset(timersSignal)
	if !holdsSignal {
		signal = w.element(signal, 0)
	}
	t := PosixTimer{
		ID: int32(w.read(at, timerID)), Clock: int32(w.read(at, timerClock)), Notify: int32(w.read(at, timerNotify)),
		Signal: int32(w.read(signal, signalNumber)), Value: w.read(signal, signalValue), Receiver: w.ownID(w.read(at, timerReceiver)),
		LastOverruns: int64(w.read(at, timerLastOverruns)),
	}
	hasSignal := func() bool { return w.element(signal+w.offset(signalLink), 0) != signal+w.offset(signalLink) }
	hadSignal := hasSignal()
	var isQueued bool
	if t.Clock < 0 { // It counts processor time, and so does not fire now.
		t.End, t.Interval = time.Duration(w.read(at, cpuTimerEnd)), time.Duration(w.read(at, timerInterval))
		t.Driver, isQueued = w.ownID(w.read(at, timerTarget)), t.End != 0
	} else {
		timer := at + w.offset(realTimer)
		t.Schedule, isQueued = w.schedule(timer, w.read(at, timerInterval)), w.isQueued(timer)
	}
	t.HasSignal = hasSignal()
	t.IsStale = hadSignal && isQueued || t.HasSignal && holdsSignal && w.read(at, timerSettings) != w.read(at, signalsSetting)
	t.IsSet = isQueued || t.HasSignal || w.read(at, timerState) != 0 || t.Notify == silent && t.End != 0
	if t.HasSignal { // A look at a timer counts its overruns so far, from -1.
		t.End -= time.Duration(int64(w.read(at, timerOverruns))+1) * t.Interval
	}
	return t
}

// upidSize is that of an element of a struct pid's numbers.
const upidSize = 16

// ownID returns the number of a struct pid in its innermost namespace.
func (w *walk) ownID(pid uint64) int32 {
	if pid == 0 {
		return 0
	}
	return int32(w.read(pid+w.offset(pidNumbers)+upidSize*w.read(pid, pidLevel), pidNumber))
}

// RunTime returns the processor time that a stopped thread has used.
func (t Thread) RunTime() (time.Duration, error) {
	w := walk{Probe: t.probe}
	used := w.read(t.address, threadRunTime)
	return time.Duration(used), w.err
}
