package hidden

import "golang.org/x/sys/unix"

// SentSignals returns those that wait for the thread's process, and that came from kill or sigqueue.
func (t Thread) SentSignals() (all []unix.Signal, _ error) {
	const byKill, byQueue = 0, -1 // SI_USER and SI_QUEUE
	w := walk{Probe: t.probe}
	for _, at := range w.list(w.read(t.address, signalState), sharedQueue, signalLink) {
		if code := int32(w.read(at, signalCode)); code == byKill || code == byQueue {
			all = append(all, unix.Signal(w.read(at, signalNumber)))
		}
	}
	return all, w.err
}

var sharedSignals = memberOf("task_struct", "signal.shared_pending.signal")

// WaitingSignals returns the set of those that wait for the thread's process. That is much quicker than to ask /proc.
func (t Thread) WaitingSignals() (uint64, error) {
	w := walk{Probe: t.probe}
	set := w.read(t.address, sharedSignals)
	return set, w.err
}

var (
	signalHandlers         = memberOf("task_struct", "sighand")
	signalQueue            = memberOf("sighand_struct", "signalfd_wqh.head")
	waiterLink, waiterTask = memberOf("wait_queue_entry", "entry"), memberOf("wait_queue_entry", "private")
	watchWaiter, watchSet  = memberOf("eppoll_entry", "wait"), memberOf("eppoll_entry", "base.ep.file")
)

// SignalSets returns the addresses of the epoll sets that the signals of the thread's process wake. A watch on a signalfd is
// woken only by those of the process that added it.
func (t Thread) SignalSets() (all []uint64, _ error) {
	w := walk{Probe: t.probe}
	for _, at := range w.list(w.read(t.address, signalHandlers), signalQueue, waiterLink) {
		if w.read(at, waiterTask) == 0 { // or it is a call that waits
			all = append(all, w.read(at-w.offset(watchWaiter), watchSet))
		}
	}
	return all, w.err
}
