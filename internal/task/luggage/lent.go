package luggage

import (
	"slices"
	"time"

	"perch.example/perch/internal/task/segment"
)

// In a move within a machine the sockets stay as they are, and so do their backed-off timers. Only the Watch is new,
// and it would have nothing to resend until they next fire.

// Stalled returns the luggage of such a move, or nil if there is none: a packet for each connection that the Watch is
// waking. One is enough, since the socket sends the rest once that is answered.
func (w *Watch) Stalled() *Luggage {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := new(Luggage)
	for _, u := range w.kept {
		if (u.repeats > 0 || time.Since(u.since) >= resendAfter) && !hasUrgent(u.segments...) {
			l.tail = append(l.tail, u.again()[0])
		}
	}
	for _, s := range w.shut {
		if s.probe.header.Packet != nil {
			l.tail = append(l.tail, s.probe.present().Packet)
		}
	}
	if len(l.tail) == 0 {
		return nil
	}
	return l
}

// Inherit goes on waking what another Watch found Stalled. It must have the same device.
func (w *Watch) Inherit(l *Luggage) {
	w.mu.Lock()
	defer w.unlock()
	for _, packet := range l.tail {
		s, ok := segment.Parse(slices.Clone(packet))
		if !ok || w.kernel == nil {
			continue
		}
		f := flowOf(s.From(), s.To())
		if s.Bare() {
			put(&w.shut, f, &shutWindow{next: s.Seq() + 1, probe: lastHeader{s, time.Now()}})
			w.tendLater()
		} else if w.keep(f, s); w.kept[f] != nil {
			w.kept[f].troubled, w.kept[f].repeats = time.Now(), 1 // so that the next move takes it along too
		}
	}
}
