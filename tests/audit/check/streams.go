package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

// checkOrder: each life gets each stream's messages from the first on, as one life of its peer sent them.
// A message may reach two lives of a task only if its stream had never been answered, or if the second is
// older than the one that answered and has yet to be fenced: no sender can recall a datagram on its way there.
func checkOrder(h *history, r *Result) {
	sent := map[record.Message]bool{}
	for _, e := range h.of[record.Sent] {
		sent[e.Message] = true
	}
	type direction struct {
		stream uint64
		reply  bool
	}
	for _, steps := range h.steps {
		next, sender := map[direction]uint64{}, map[direction]uint32{}
		for _, e := range steps {
			if m := e.Message; e.Kind == record.Got {
				d := direction{m.Stream, m.Reply}
				sender[d] = cmp.Or(sender[d], m.Epoch)
				r.expect(m.Seq == next[d] && m.Epoch == sender[d] && sent[m] && e.What != record.Damaged, e,
					"%v got %+v (sent: %v) %s, and was due number %d from epoch %d", e.Task, m, sent[m], e.What, next[d], sender[d])
				next[d] = m.Seq + 1
			}
		}
	}
	answers := map[uint64]record.Event{}
	for _, e := range h.of[record.Got] {
		if e.Message.Reply && e.Message.Seq == 0 {
			answers[e.Message.Stream] = e
		}
	}
	for _, e := range h.of[record.Got] {
		if answer, ok := answers[e.Message.Stream]; ok && !e.Message.Reply && e.Message.Seq == 0 {
			r.expect(e.At <= answer.At+h.skew || e.Epoch < answer.Message.Epoch && h.unfenced(e), e,
				"%v got %+v again after it had been answered", e.Task, e.Message)
		}
	}
}

// unfenced reports whether a step is that of a lost copy, on a host that was stated off and had not yet stopped.
func (h *history) unfenced(e record.Event) bool {
	return h.lost[life{e.Task, e.Epoch}] && slices.ContainsFunc(h.of[record.Faulted], func(f record.Event) bool {
		return f.What == record.StatedOff && f.Node == e.Node && f.Start-h.skew <= e.At && e.At <= f.At+h.skew
	})
}

// checkFenced: a life that has heard from a new copy of a task never again hears from an old one.
func checkFenced(h *history, r *Result) {
	for _, steps := range h.steps {
		newest := map[addr.ID]uint32{}
		for _, e := range steps {
			if e.Kind == record.Got {
				r.expect(e.Message.Epoch >= newest[e.Peer], e, "%v got %+v after a message from epoch %d", e.Task, e.Message, newest[e.Peer])
				newest[e.Peer] = max(newest[e.Peer], e.Message.Epoch)
			}
		}
	}
}

func checkAddressee(h *history, r *Result) {
	for _, e := range h.of[record.Got] {
		r.expect(e.Message.To == e.Task && e.Message.From == e.Peer, e, "%v got %+v on its stream with %v", e.Task, e.Message, e.Peer)
	}
}

// checkUnbroken: a stream may end only if one of its tasks has died since the stream was opened.
// Each life that sent is a case too.
func checkUnbroken(h *history, r *Result) {
	r.Cases = len(h.steps)
	opened := map[uint64]int64{}
	for _, e := range h.of[record.Sent] {
		opened[e.Message.Stream] = min(e.At, cmp.Or(opened[e.Message.Stream], never))
	}
	for _, e := range h.of[record.Broken] {
		s := span{opened[e.Message.Stream], e.At}
		r.expect(h.died(e.Task, s) || h.died(e.Peer, s), e, "the stream of %v with %v ended: %s", e.Task, e.Peer, e.What)
	}
}

// checkOneCopy: a life's steps are numbered 1, 2, 3 across all hosts. Two copies would repeat a number,
// and so would a copy that went back to an old checkpoint.
func checkOneCopy(h *history, r *Result) {
	for l, steps := range h.steps {
		due := uint64(1)
		for _, e := range steps {
			r.expect(e.Step == due, e, "%v in epoch %d took step %d, and was due to take %d", l.task, l.epoch, e.Step, due)
			due = e.Step + 1
		}
	}
}

// checkDrained: no task runs on a host from when it is called safe until it is uncordoned.
func checkDrained(h *history, r *Result) {
	for _, safe := range h.of[record.Safe] {
		empty := span{safe.At + h.skew, never}
		for _, e := range h.of[record.Uncordoned] {
			if e.What == safe.What && e.At >= safe.At {
				empty.end = min(empty.end, e.At-h.skew)
			}
		}
		i := slices.IndexFunc(h.of[record.Sent], func(e record.Event) bool {
			// The store cannot know of copies on a host that it was wrongly told is off.
			return e.Node == safe.What && empty.start < e.At && e.At < empty.end && !h.lost[life{e.Task, e.Epoch}]
		})
		r.expect(i < 0, safe, "%s was called safe to switch off, and still ran a task", safe.What)
	}
}

// A delivery is a message and its deadline.
type delivery struct {
	sent record.Event
	// due is when the message, or the one that it answers, was to be sent. Its 2 s began at from:
	// then, or when its last excuse ended.
	due, from, got  int64
	moved, headless bool
}

// findDeliveries gives each message and its reply 2 s between them, without an excuse.
func (h *history) findDeliveries() {
	got, opened := map[record.Message]int64{}, map[uint64]int64{}
	for _, e := range h.of[record.Got] {
		got[e.Message] = min(e.At, cmp.Or(got[e.Message], never))
	}
	type exchange struct{ stream, seq uint64 }
	dues := map[exchange]int64{}
	for _, e := range h.of[record.Sent] {
		m := e.Message
		opened[m.Stream] = min(e.At, cmp.Or(opened[m.Stream], never))
		if !m.Reply {
			dues[exchange{m.Stream, m.Seq}] = cmp.Or(e.Start, e.At)
		}
	}
	noMajority := h.faults(record.NoMajority)
	for _, e := range h.of[record.Sent] {
		m := e.Message
		if e.At > h.end {
			continue
		}
		due := dues[exchange{m.Stream, m.Seq}]
		d := delivery{sent: e, due: due, from: due, got: cmp.Or(got[m], never)}
		// A stream needs its acknowledgements, so both ends are senders.
		spans := slices.Concat(h.unrouted[route{m.From, m.To}], h.unrouted[route{m.To, m.From}])
		for _, x := range slices.Concat(h.excuses[m.From], h.excuses[m.To]) {
			spans = append(spans, x.span)
		}
		slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
		for _, s := range spans {
			if s.start < d.from+bound {
				d.from = max(d.from, s.end)
			}
		}
		if whole := (span{opened[m.Stream], d.from + bound}); d.got == never && (h.died(m.From, whole) || h.died(m.To, whole)) {
			continue
		}
		waiting := span{due, min(d.got, d.from+bound)}
		for _, c := range slices.Concat(h.mappings[uint64(m.From)], h.mappings[uint64(m.To)]) {
			at := h.known[c.Version]
			d.moved = d.moved || c.Type == client.EventTaskMoved && waiting.overlaps(span{at - bound/4, at + bound})
		}
		d.headless = slices.ContainsFunc(noMajority, waiting.overlaps)
		h.deliveries = append(h.deliveries, d)
	}
}

// checkResume is stricter than the promise: the 2 s run from when the message was due, even if the commit came later.
func checkResume(h *history, r *Result) {
	h.checkDeadlines(r, func(d delivery) bool { return d.moved })
}

func checkForwarding(h *history, r *Result) {
	h.checkDeadlines(r, func(d delivery) bool { return d.headless })
}

func checkFlow(h *history, r *Result) {
	h.checkDeadlines(r, func(d delivery) bool { return !d.moved && !d.headless })
}

func (h *history) checkDeadlines(r *Result, concerns func(delivery) bool) {
	var worst int64
	excused := 0
	for _, d := range h.deliveries {
		if !concerns(d) {
			continue
		}
		late, starved := d.got-d.from > bound, false
		fate := "never arrived"
		if d.got != never {
			worst = max(worst, d.got-d.from)
			fate = fmt.Sprint("took ", time.Duration(d.got-d.due))
			starved = late && h.starvedFor(span{d.from, d.got}) >= blameless
		}
		if !late && d.got-d.due > bound {
			excused++
		}
		r.expectTimely(!late, starved, d.sent, "%+v %s, of which %v are excused", d.sent.Message, fate, time.Duration(d.from-d.due))
	}
	r.Note = fmt.Sprintf("slowest %v; %d more over 2 s are excused", time.Duration(worst).Round(time.Millisecond), excused)
}
