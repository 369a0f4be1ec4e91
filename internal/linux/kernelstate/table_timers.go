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
		live("it_status it_active it_overrun it_overrun_last", "They change when the timer fires."),
		carried("it", "It has the deadline, by the host's clock or the process's."),
		ignored("it_signal_seq it_sigqueue_seq it_requeue_pending it_sig_periodic", "They tell the kernel whether a queued signal is stale."),
		ignored("it_signal kclock", "They follow from the process and from it_clock."),
	},
}

func timerSignal(s scope) link {
	queued := s.of("sigqueue")
	at, number, value := s.member("sigq"), queued.member("info.si_signo"), queued.member("info._sifields._timer._sigval")
	size := queued.size()
	return link{text: func(w *walker, o object) []byte {
		address := at.address(o.address)
		if at.Width == 64 { // Before Linux 6.13 the timer has only a pointer.
			address = at.in(o.raw)
		}
		raw := w.read(address, size)
		return append([]byte{byte(number.in(raw))}, value.bytes(raw)...)
	}}
}
