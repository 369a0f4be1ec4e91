package hidden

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
