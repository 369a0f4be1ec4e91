package tcpstate

import (
	"slices"
	"time"

	"perch.example/perch/internal/net/segment"
)

// In a move within a machine the sockets stay as they are, and so do their backed-off timers. Only the Watch is new,
// and it would have nothing to resend until they next fire.

// Stalled returns the TCP state of such a move, or nil if there is none: a packet for each connection of which the Watch
// keeps anything. One is enough, since the socket sends the rest once that is answered. It takes those that have only
// just been sent too, since in a run of moves no Watch may last long enough to find them stalled.
func (w *Watch) Stalled() *State {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := new(State)
	for _, u := range w.kept {
		if !hasUrgent(u.segments...) {
			l.tail = append(l.tail, u.again()[0])
		}
	}
	for f, s := range w.shut {
		if s.probe.header.Packet != nil {
			l.tail = append(l.tail, s.probe.present().Seal().Packet)
			continue
		}
		l.tail = append(l.tail, f.from(w.self, 0, s.next-1, 0).Build().Packet) // without flags, it only names the window
	}
	if len(l.tail) == 0 {
		return nil
	}
	return l
}

// Inherit goes on waking what another Watch found Stalled, which may be nil. It must have the same device. It returns
// packets to send once the task runs, since the next move may come before its own turn to resend.
func (w *Watch) Inherit(l *State) (packets [][]byte) {
	w.mu.Lock()
	defer w.unlock()
	if w.kernel == nil {
		return nil
	}
	w.keepAWhile() // it cannot tell a socket's first repeat from new data
	if l == nil {
		return nil
	}
	for _, packet := range l.tail {
		s, ok := segment.Parse(slices.Clone(packet))
		if !ok {
			continue
		}
		f := flowOf(s.From(), s.To())
		if s.Bare() {
			shut := &shutWindow{next: s.Seq() + 1}
			put(&w.shut, f, shut)
			if w.tendLater(); !s.Has(segment.ACK) {
				continue
			}
			shut.note(s)
		} else if w.keep(f, s); w.kept[f] != nil {
			w.kept[f].troubled = time.Now()
		}
		packets = append(packets, packet)
	}
	return packets
}
