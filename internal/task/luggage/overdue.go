package luggage

import (
	"iter"
	"time"

	"perch.example/perch/internal/task/segment"
)

// A peer takes the time until its data is acknowledged for a round trip. After a freeze of seconds its timeout is then
// several times the freeze, and its next loss stalls it for that long. It measures nothing from data that it has sent
// twice, unless its clock is echoed. So a peer that has timed out gets only its last repeat acknowledged, without an echo.
// It sends the rest again at once, and measures that.

// overdueTicks of a peer's clock, which counts milliseconds, have passed by its second timeout.
const overdueTicks = 500

// An overdue connection has had data held since before its sender timed out.
type overdue struct {
	head                uint32 // its oldest sequence number
	first, repeat, last uint32 // its sender's clock: at the earliest data, at the latest from head, and at the latest packet
}

// Late comes before the Thaw that ends a long freeze, with the headers of the packets that were held for it.
func (w *Watch) Late(held iter.Seq[[]byte]) {
	all, ending := map[flow]overdue{}, map[flow]bool{}
	for packet := range held {
		s, ok := segment.Parse(packet)
		if !ok {
			continue
		}
		f := flowOf(s.To(), s.From())
		clock, timed := s.Timestamp()
		o, known := all[f]
		switch {
		case s.Has(segment.SYN|segment.RST) || !timed:
			ending[f] = true
			continue
		case !known && s.Bare():
			continue
		case !known:
			o = overdue{s.Seq(), clock, clock, clock}
		case !s.Bare() && !segment.Before(o.head, s.Seq()):
			o.head, o.repeat = s.Seq(), clock
		}
		if segment.Before(o.last, clock) {
			o.last = clock
		}
		all[f] = o
	}
	w.mu.Lock()
	defer w.unlock()
	for f, o := range all {
		if !ending[f] && int32(o.repeat-o.first) >= overdueTicks {
			put(&w.overdue, f, o)
		}
	}
	time.AfterFunc(keepAfter, func() {
		w.mu.Lock()
		defer w.unlock()
		w.overdue = nil
	})
}

// passOverdue reports whether the kernel should get a segment.
func (w *Watch) passOverdue(f flow, s segment.Segment) bool {
	o, late := w.overdue[f]
	if !late {
		return true
	}
	clock, timed := s.Timestamp()
	if !timed || segment.Before(o.last, clock) {
		delete(w.overdue, f)
		return true
	}
	s.HideTimestamps()
	return s.Bare() || s.Seq() == o.head && clock == o.repeat
}
