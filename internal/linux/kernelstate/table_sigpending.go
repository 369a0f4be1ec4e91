package kernelstate

import "golang.org/x/sys/unix"

var sigpendingTable = table{
	name: "sigpending",
	rules: []rule{
		derived("signal", "signal", "Signals come and go. SIGALRM shows in the queue, or with its timer.", pendingSignals),
		derived("queue", "list", "Each queued signal is compared with all that its handler will be told.", queuedSignals),
	},
}

func pendingSignals(s scope) link {
	set := s.member("signal")
	return link{stream: liveStream, number: func(_ *walker, o object) uint64 { return set.in(o.raw) &^ (1 << (unix.SIGALRM - 1)) }}
}

// queuedSignals leaves out that of ITIMER_REAL, which alarmIsDue compares.
func queuedSignals(s scope) link {
	queued := s.of("sigqueue")
	head, node, info := s.member("list"), queued.member("list"), queued.member("info")
	const fromKernel = 0x80 // This is SI_KERNEL.
	signal, code := queued.member("info.si_signo"), queued.member("info.si_code")
	return link{stream: liveStream, text: func(w *walker, o object) []byte {
		var all []byte
		for _, address := range w.list(o, head, node) {
			if w.value(address, signal) == uint64(unix.SIGALRM) && w.value(address, code) == fromKernel {
				continue
			}
			all = append(all, w.read(info.address(address), int(info.Width/8))...)
		}
		return all
	}}
}
