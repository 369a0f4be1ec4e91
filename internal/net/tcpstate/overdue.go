package tcpstate

import (
	"iter"
	"maps"
	"slices"
	"time"

	"perch.example/perch/internal/net/segment"
)

// A peer takes the time until its data is acknowledged for a round trip. After a freeze of seconds its timeout is then
// several times the freeze, and its next loss stalls it for that long. It measures nothing from data that it has sent
// twice, unless its clock is echoed. So a peer that has timed out gets one acknowledgement, without an echo, for
// its repeat and all that follows without a gap. It sends the rest again, and measures that.
// A peer without timestamps shows only by its repeats that it has timed out.

// overdueTicks of a peer's clock, which counts milliseconds, have passed by its second timeout.
const overdueTicks = 500

// An overdue connection has had data held since before its sender timed out.
type overdue struct {
	head                uint32 // its oldest sequence number
	first, repeat, last uint32 // its sender's clock: at the earliest data, at the latest from head, and at the latest packet
	passed              bool   // a packet has come that was sent after the freeze
	timed               bool   // its packets have a clock
	copies              int    // the held packets that start at head, and that the kernel has yet to be offered
}

func (o overdue) timedOut() bool {
	if o.timed {
		return int32(o.repeat-o.first) >= overdueTicks
	}
	return o.copies > 1
}

func receiver(s segment.Segment) flow { return flowOf(s.To(), s.From()) }

func findOverdue(held iter.Seq[[]byte], flowFor func(segment.Segment) flow) map[flow]overdue {
	all, ending := map[flow]overdue{}, map[flow]bool{}
	for packet := range held {
		s, ok := segment.Parse(packet)
		if !ok {
			continue
		}
		f := flowFor(s)
		clock, timed := s.SentAt()
		o, known := all[f]
		switch {
		case s.Has(segment.SYN|segment.RST) || known && timed != o.timed:
			ending[f] = true
			continue
		case !known && s.Bare():
			continue
		case !known:
			o = overdue{head: s.Seq(), first: clock, repeat: clock, last: clock, timed: timed, copies: 1}
		case s.Bare():
		case s.Seq() == o.head:
			o.repeat, o.copies = clock, o.copies+1
		case segment.Before(s.Seq(), o.head):
			o.head, o.repeat, o.copies = s.Seq(), clock, 1
		}
		if segment.Before(o.last, clock) {
			o.last = clock
		}
		all[f] = o
	}
	maps.DeleteFunc(all, func(f flow, o overdue) bool { return ending[f] || !o.timedOut() })
	return all
}

// Late comes before the Thaw that ends a long freeze, with the headers of the packets that were held for it.
func (w *Watch) Late(held iter.Seq[[]byte]) {
	all := findOverdue(held, receiver)
	w.mu.Lock()
	defer w.unlock()
	for f, o := range all {
		put(&w.overdue, f, o)
	}
	w.lateAt = time.Now()
	time.AfterFunc(keepAfter, func() {
		w.mu.Lock()
		defer w.unlock()
		w.overdue = nil
	})
}

// passOverdue reports whether the kernel should get a segment.
func (w *Watch) passOverdue(f flow, s segment.Segment) bool {
	o, late := w.overdue[f]
	if !late || o.passed {
		return true
	}
	if !o.timed {
		if !s.Bare() && s.Seq() == o.head {
			o.copies--
			o.passed = o.copies == 0
			w.overdue[f] = o
		}
		return o.passed || s.Bare()
	}
	clock, timed := s.SentAt()
	if !timed || segment.Before(o.last, clock) {
		o.passed = true
		w.overdue[f] = o
		return true
	}
	s.HideTimestamps()
	return s.Bare() || s.Seq() == o.head && clock == o.repeat
}

// staleEchoes is how long after a long freeze a peer may still echo a clock from before its end.
const staleEchoes = time.Second

// clearEcho keeps a socket from taking the freeze for a round trip, when what it resends is acknowledged. A restored one
// has no other, so BBR would pace it by that and sleep for seconds.
func (w *Watch) clearEcho(f flow, s segment.Segment) {
	if u := w.kept[f]; u != nil && !u.segments[0].Has(segment.SYN) && time.Since(w.lateAt) < staleEchoes {
		s.ClearEcho()
	}
}

// After an abort the socket is the old one. It still echoes a clock from before the freeze, and has acknowledgements
// queued and data out of order, of which its peer has sent most only once.

// CatchUp gives a paused device each overdue connection's held data, as far as the first gap. It adds what the device
// then holds to the packets that are unsent, for Lead.
// BBR takes the first acknowledgement's bytes for all that the path carried in the freeze, and
// paces itself by that. After only one segment, it would sleep for twice the freeze.
func (w *Watch) CatchUp(unsent [][]byte, held iter.Seq[[]byte]) [][]byte {
	s := w.still()
	if s.kernel == nil {
		return unsent
	}
	s.drain(0)
	next, acks := map[flow]uint32{}, highestAcks(slices.Concat(unsent, s.packets()))
	for f, o := range findOverdue(held, receiver) {
		next[f] = o.head
		if ack, ok := acks[f]; ok && segment.Before(o.head, ack.Ack()) { // what came before the freeze is no gap
			next[f] = ack.Ack()
		}
	}
	last := map[flow]segment.Segment{}
	for packet := range held {
		t, ok := segment.Parse(packet)
		if !ok {
			continue
		}
		f := flowOf(t.To(), t.From())
		seq, late := next[f]
		if follows := late && !segment.Before(seq, t.Seq()) && segment.Before(seq, t.End()); !follows {
			continue
		}
		if t = t.Clone().HideTimestamps(); w.Received(t.Packet) {
			s.give(t) // the peer repeats what a failure loses
			s.drain(0)
			next[f], last[f] = t.End(), t
		}
	}
	for _, t := range last {
		s.give(t) // a duplicate is acknowledged without delay
		s.drain(0)
	}
	s.awaitAcks(last)
	return append(unsent, s.packets()...)
}

// awaitAcks reads until each flow's segment is acknowledged. A socket answers late if its program is using it.
func (s *still) awaitAcks(given map[flow]segment.Segment) {
	s.drain(0)
	for deadline := time.Now().Add(answerPatience); ; {
		maps.DeleteFunc(given, func(f flow, t segment.Segment) bool {
			sent := s.segments[f]
			return len(sent) > 0 && !segment.Before(sent[len(sent)-1].Ack(), t.End())
		})
		if len(given) == 0 || time.Now().After(deadline) || !s.drain(time.Until(deadline)) {
			return
		}
	}
}

// Lead follows Late. It puts each overdue connection's highest acknowledgement ahead of the packets that waited through
// the freeze. That one covers data that was sent twice, and the rest are then no news.
func (w *Watch) Lead(packets [][]byte) [][]byte {
	w.mu.Lock()
	defer w.unlock()
	var ahead [][]byte
	for f, s := range highestAcks(packets) {
		if _, late := w.overdue[f]; late {
			ahead = append(ahead, s.Carrying(s.Seq(), segment.ACK, nil).Packet)
		}
	}
	return append(ahead, packets...)
}

// highestAcks returns, of the packets that a task sends, each connection's first to acknowledge the most.
func highestAcks(packets [][]byte) map[flow]segment.Segment {
	highest := map[flow]segment.Segment{}
	for _, packet := range packets {
		s, ok := segment.Parse(packet)
		if !ok || !s.Has(segment.ACK) || s.Has(segment.SYN|segment.RST) {
			continue
		}
		f := flowOf(s.From(), s.To())
		if highest[f].Packet == nil || segment.Before(highest[f].Ack(), s.Ack()) {
			highest[f] = s
		}
	}
	return highest
}

// hideFreeze keeps from an overdue peer whatever it would measure the freeze by.
func (w *Watch) hideFreeze(f flow, s segment.Segment) {
	o, late := w.overdue[f]
	if !late || !o.timed {
		return
	}
	if echo, _ := s.Echo(); !o.passed || !segment.Before(o.last, echo) {
		s.HideTimestamps()
	} else {
		delete(w.overdue, f)
	}
}
