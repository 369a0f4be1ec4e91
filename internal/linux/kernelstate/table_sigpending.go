package kernelstate

import "golang.org/x/sys/unix"

var sigpendingTable = table{
	name: "sigpending",
	rules: []rule{
		derived("signal", "signal", "A signal that has its details shows in the queue, or with its timer.", bareSignals),
		derived("queue", "list", "Each queued signal is compared with all that its handler will be told.", queuedSignals),
	},
}

// A queueReader walks a struct sigpending.
type queueReader struct{ head, node, flags, info, signal, code place }

func newQueueReader(s scope, head string) queueReader {
	queued := s.of("sigqueue")
	return queueReader{
		s.member(head), queued.member("list"), queued.member("flags"), queued.member("info"), queued.member("info.si_signo"), queued.member("info.si_code"),
	}
}

// isTimersOwn is for the signals that a POSIX timer holds.
func (q queueReader) isTimersOwn(w *walker, queued uint64) bool {
	const preallocated = 1
	return w.value(queued, q.flags)&preallocated != 0
}

func bareSignals(s scope) link {
	set, q := s.member("signal"), newQueueReader(s, "list")
	return link{stream: liveStream, number: func(w *walker, o object) uint64 {
		bare := set.in(o.raw) &^ (1 << (unix.SIGALRM - 1))
		for _, queued := range w.list(o, q.head, q.node) {
			bare &^= 1 << (w.value(queued, q.signal) - 1)
		}
		return bare
	}}
}

// queuedSignals leaves out those of timers, which alarmIsDue and timerIsDue compare.
func queuedSignals(s scope) link {
	const fromKernel = 0x80 // This is SI_KERNEL.
	q := newQueueReader(s, "list")
	return link{stream: liveStream, text: func(w *walker, o object) []byte {
		var all []byte
		for _, queued := range w.list(o, q.head, q.node) {
			isAlarm := w.value(queued, q.signal) == uint64(unix.SIGALRM) && w.value(queued, q.code) == fromKernel
			if !isAlarm && !q.isTimersOwn(w, queued) {
				all = append(all, w.read(q.info.address(queued), int(q.info.Width/8))...)
			}
		}
		return all
	}}
}
