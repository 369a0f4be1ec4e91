package judge

import (
	"fmt"
	"time"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// message is one entry of the schedule and what became of it. A step that did not happen is 0.
type message struct {
	stream                       *stream
	due, sent, delivered, echoed history.Time
	outdated                     [2]history.Time // from when each end needed a current entry for the other, and had none
	delay                        time.Duration   // or unmeasured
}

// The ends of a stream.
const (
	sender = iota
	receiver
)

// stream is one generation of a slot.
type stream struct {
	slot       scenario.Slot
	generation int
	ends       [2]*task
	opened     history.Time // 0 if before the clock started
	firstSeq   int
	messages   []message

	died    history.Time // the first death of one of its tasks, or 0
	freezes spans
	excuses excuses
	excused bool // from completeness, or from timing for some message
}

// schedule lists every message that the plan calls for.
func (e *evidence) schedule() {
	e.slots = make([][]message, e.plan.Slots())
	var due []time.Duration
	for index := range e.slots {
		slot := e.plan.Slot(index)
		due = due[:0]
		for m, more := e.plan.Next(slot, scenario.Message{}); more; m, more = e.plan.Next(slot, m) {
			due = append(due, m.At)
		}
		messages := make([]message, len(due))
		s := e.addStream(slot, 0)
		for i, at := range due {
			if generation := e.plan.Generation(slot, at); generation != s.generation {
				s = e.addStream(slot, generation)
				s.opened, s.firstSeq = e.run.Start.Add(at), i+1
			}
			messages[i] = message{stream: s, due: e.run.Start.Add(at), outdated: [2]history.Time{forever, forever}}
			s.messages = messages[s.firstSeq-1 : i+1]
		}
		e.slots[index] = messages
	}
}

func (e *evidence) addStream(slot scenario.Slot, generation int) *stream {
	s := &stream{slot: slot, generation: generation, firstSeq: 1}
	s.ends[sender] = e.task(e.run.Tasks[slot.Sender])
	s.ends[receiver] = e.task(e.run.Tasks[e.plan.Receiver(slot, generation)])
	if died := min(orForever(s.ends[sender].died), orForever(s.ends[receiver].died)); died != forever {
		s.died = died
	}
	e.streams = append(e.streams, s)
	return s
}

// find returns the message that a record is about, or nil if the plan has none such for that task at that end.
func (e *evidence) find(r *history.Record, end int) *message {
	if int(r.Slot) >= len(e.slots) || r.Seq == 0 || int(r.Seq) > len(e.slots[r.Slot]) {
		return nil
	}
	if m := &e.slots[r.Slot][r.Seq-1]; m.stream.ends[end].id == r.Task {
		return m
	}
	return nil
}

// readTraffic notes when each message was first sent, delivered and echoed. The checkers look at the other records.
func (e *evidence) readTraffic() {
	first := func(at *history.Time, r *history.Record) bool {
		*at = min(orForever(*at), r.At)
		return *at == r.At
	}
	e.each(history.Sent, func(_ int, r *history.Record) {
		if m := e.find(r, sender); m != nil && first(&m.sent, r) {
			m.outdated[sender] = m.stream.ends[receiver].outdated(r.Value)
		}
	})
	e.each(history.Delivered, func(_ int, r *history.Record) {
		if m := e.find(r, receiver); m != nil && first(&m.delivered, r) {
			m.outdated[receiver] = max(m.stream.ends[sender].outdated(r.Value), r.At)
		}
	})
	e.each(history.Echoed, func(_ int, r *history.Record) {
		if m := e.find(r, sender); m != nil {
			first(&m.echoed, r)
		}
	})
}

// describe names message i of a stream for a person.
func (e *evidence) describe(s *stream, i int) string {
	return fmt.Sprintf("message %d of stream %d/%d in %q (%v to %v), due at %v", s.firstSeq+i, s.slot.Index, s.generation,
		e.plan.Group(s.slot).Name, s.ends[sender].id, s.ends[receiver].id, e.clock(s.messages[i].due))
}
