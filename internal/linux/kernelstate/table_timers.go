package kernelstate

// hrtimerTable is for ITIMER_REAL's timer, and a timerfd's.
var hrtimerTable = table{
	name:    "hrtimer",
	renamed: map[string]string{"state": "is_queued"},
	rules: []rule{
		live("state is_queued", "It says whether the timer is set, which ends when it fires."),
		carried("node _softexpires", "They have the deadline, by the host's clock."),
		ignored("base function is_rel is_soft is_hard is_lazy", "They say how this host runs the timer. Its owner has its clock."),
	},
}

var posixTimerTable = table{
	name: "k_itimer",
	rules: []rule{
		derived("target", "it_pid it_process", "The process knows the thread to be signalled by number.", pidAt("it_pid", 0)),
		derived("signal", "sigq", "The signal's number and value are compared. The rest of it is filled in when it is sent.", timerSignal),
		derived("is_set", "it_status it_active", "It may fire in either copy at any moment, so it counts as set until its signal is taken.", timerIsDue),
		ignored("it_overrun_last", "No call can set it for a timer that is due. CRIU loses it too, so a refusal would save nothing. It is a listed bug."),
		carried("it it_overrun", "They have the deadline, by the host's clock or the process's, and the ticks that have been counted since."),
		ignored("it_signal_seq it_sigqueue_seq it_requeue_pending it_sig_periodic", "They tell the kernel whether a queued signal is stale."),
		ignored("it_signal kclock it_pid_type", "They follow from the process, from it_clock and from it_sigev_notify."),
	},
}

// signalOfTimer returns what finds the address of a timer's sigqueue.
func signalOfTimer(s scope) func(timer object) uint64 {
	at := s.member("sigq")
	return func(timer object) uint64 {
		if at.Width == 64 { // Before Linux 6.13 the timer has only a pointer.
			return at.in(timer.raw)
		}
		return at.address(timer.address)
	}
}

func timerSignal(s scope) link {
	queued := s.of("sigqueue")
	find, number, value := signalOfTimer(s), queued.member("info.si_signo"), queued.member("info._sifields._timer._sigval")
	size := queued.size()
	return link{text: func(w *walker, o object) []byte {
		raw := w.read(find(o), size)
		return append([]byte{byte(number.in(raw))}, value.bytes(raw)...)
	}}
}

// timerIsDue leaves out a timer that sends no signal. Kernels differ on its state, and only its deadline shows.
func timerIsDue(s scope) link {
	const silent = 1 // This is SIGEV_NONE.
	find, node := signalOfTimer(s), s.of("sigqueue").member("list")
	state, notify, running := s.member("it_status|it_active"), s.member("it_sigev_notify"), s.of("hrtimer_clock_base").member("running")
	clock, timer, base := s.member("it_clock"), s.member("it.real.timer"), s.member("it.real.timer.base")
	return link{stream: liveStream, number: func(w *walker, o object) uint64 {
		if notify.in(o.raw) == silent {
			return 0
		}
		if state.in(o.raw) != 0 {
			return 1
		}
		// One that fires clears its state before it queues its signal, so these must be read afresh, and in this order.
		isFiring := int32(clock.in(o.raw)) >= 0 && w.fresh(running.address(base.in(o.raw))) == timer.address(o.address)
		if link := node.address(find(o)); isFiring || w.fresh(link) != link {
			return 1
		}
		return 0
	}}
}
