package tcpstate

import (
	"slices"

	"perch.example/perch/internal/net/segment"
)

// Stale is given what has piled up in the device, and reports which packets must not be sent. Those are the data of sockets that
// timed out while their agent stalled. Each would measure the stall as a round trip, and sleep several times as long over its next
// loss. They are roused instead, as after a restart, and measure what they then send again.
func (w *Watch) Stale(packets [][]byte) (withheld map[int]bool) {
	sender := func(s segment.Segment) flow { return flowOf(s.From(), s.To()) }
	late := findOverdue(slices.Values(packets), sender)
	if len(late) == 0 {
		return nil
	}
	w.mu.Lock()
	defer w.unlock()
	kernel := w.kernel
	if kernel == nil {
		return nil
	}
	for i, packet := range packets {
		if s, ok := segment.Parse(packet); ok && !s.Bare() && late[sender(s)].timedOut() {
			w.keep(sender(s), s)
			w.noteResumed(s.To().Addr())
			put(&withheld, i, true)
		}
	}
	go func() { // if this fails, what has been kept is sent
		_ = w.rouseAll(kernel, func(s socket) bool { return late[s.flow].timedOut() }, func(socket) bool { return true })
	}()
	return withheld
}
