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
