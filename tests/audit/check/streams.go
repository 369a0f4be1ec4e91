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
// No stream reaches two lives of a task.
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
	receiver := map[direction]uint32{}
	for _, e := range h.of[record.Got] {
		d := direction{e.Message.Stream, e.Message.Reply}
		receiver[d] = cmp.Or(receiver[d], e.Epoch)
		if e.Epoch != receiver[d] {
			r.expect(false, e, "%v got %+v in epoch %d, and had the same stream in epoch %d", e.Task, e.Message, e.Epoch, receiver[d])
		}
	}
}

// checkDatagrams: a life gets only datagrams that were sent, each whole and once at most. A change of gateway may repeat one to an outsider.
func checkDatagrams(h *history, r *Result) {
	r.moot = !h.sockets
	cast := map[record.Message]bool{}
	for _, e := range h.of[record.Cast] {
		cast[e.Message] = true
	}
	for _, steps := range h.steps {
		had := map[record.Message]bool{}
		for _, e := range steps {
			if m := e.Message; e.Kind == record.Caught {
				r.expect(cast[m] && (!had[m] || record.IsOutsider(e.Task)) && e.What != record.Damaged, e, "%v got %+v (sent: %v; had: %v) %s", e.Task, m, cast[m], had[m], e.What)
				had[m] = true
			}
		}
	}
	r.Note = fmt.Sprint("of ", len(cast), " sent")
}

// unfenced reports whether a step is that of a lost copy, on a host that was stated off and had not yet stopped.
func (h *history) unfenced(e record.Event) bool {
	return h.lost[life{e.Task, e.Epoch}] && slices.ContainsFunc(h.of[record.Faulted], func(f record.Event) bool {
		return f.What == record.StatedOff && f.Node == e.Node && f.Start-h.skew <= e.At && e.At <= f.At+h.skew
	})
}

// checkFenced: a life that has heard from a new copy of a task never again hears from an old one.
// Only a single socket keeps the order in which packets came, so on the kernel's sockets it goes by the datagrams.
func checkFenced(h *history, r *Result) {
	heard := record.Got
	if h.sockets {
		heard = record.Caught
	}
	for _, steps := range h.steps {
		newest := map[addr.ID]uint32{}
		for _, e := range steps {
			if e.Kind == heard && !record.IsOutsider(e.Task) {
				r.expect(e.Message.Epoch >= newest[e.Peer], e, "%v got %+v after a message from epoch %d", e.Task, e.Message, newest[e.Peer])
				newest[e.Peer] = max(newest[e.Peer], e.Message.Epoch)
			}
		}
	}
}

func checkAddressee(h *history, r *Result) {
	for _, e := range slices.Concat(h.of[record.Got], h.of[record.Caught]) {
		r.expect(e.Message.To == e.Task && e.Message.From == e.Peer, e, "%v got %+v on its stream with %v", e.Task, e.Message, e.Peer)
	}
}

// openings returns when each stream was opened: by its first message, or by the dial before that.
func (h *history) openings() map[uint64]int64 {
	opened := map[uint64]int64{}
	for _, e := range h.of[record.Sent] {
		opened[e.Message.Stream] = min(e.At, cmp.Or(opened[e.Message.Stream], never))
	}
	for _, e := range h.of[record.Broken] {
		if first, sent := opened[e.Message.Stream]; sent && e.Start != 0 {
			opened[e.Message.Stream] = min(first, e.Start)
		}
	}
	return opened
}

// checkUnbroken: a stream may end only if one of its tasks has died since the stream was opened, and if it has
// carried a message, only if that was one of the two lives that it joined.
// Each life that sent is a case too.
func checkUnbroken(h *history, r *Result) {
	r.Cases = len(h.steps)
	opened := h.openings()
	outlived := map[uint64]bool{}
	for _, e := range h.of[record.Got] {
		outlived[e.Message.Stream] = h.finished && !h.lost[life{e.Task, e.Epoch}] && !h.lost[life{e.Peer, e.Message.Epoch}]
	}
	for _, e := range h.of[record.Broken] {
		s := span{cmp.Or(opened[e.Message.Stream], e.Start), e.At}
		r.expect((h.died(e.Task, s) || h.died(e.Peer, s)) && !outlived[e.Message.Stream], e, "the stream of %v with %v ended: %s", e.Task, e.Peer, e.What)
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

// A delivery is a message and its deadline.
type delivery struct {
	sent record.Event
	// due is when the message, or the one that it answers, was to be sent. Its 2 s began at from:
	// then, or when its last excuse ended.
	due, from, got int64
	// allowed is the 2 s, or more for a message that takes many round trips, or may wait for CRIU.
	allowed         int64
	moved, headless bool
}

// findDeliveries gives each message and its reply 2 s between them, without an excuse.
func (h *history) findDeliveries() {
	got, opened := map[record.Message]int64{}, h.openings()
	for _, e := range h.of[record.Got] {
		got[e.Message] = min(e.At, cmp.Or(got[e.Message], never))
	}
	type exchange struct{ stream, seq uint64 }
	type end struct {
		stream uint64
		task   addr.ID
	}
	dues, dialed := map[exchange]int64{}, map[uint64]record.Message{}
	for _, e := range h.of[record.Sent] {
		if m := e.Message; !m.Reply {
			dues[exchange{m.Stream, m.Seq}], dialed[m.Stream] = cmp.Or(e.Start, e.At), m
		}
	}
	told := map[end]int64{}
	for _, e := range h.of[record.Broken] {
		told[end{e.Message.Stream, e.Task}] = e.At
	}
	copyAt := map[end]life{}
	for _, e := range h.of[record.Got] {
		copyAt[end{e.Message.Stream, e.Task}] = life{e.Task, e.Epoch}
	}
	noMajority, freezes := h.faults(record.NoMajority), h.slowFreezes()
	for _, e := range h.of[record.Sent] {
		m := e.Message
		due := dues[exchange{m.Stream, m.Seq}]
		d := delivery{sent: e, due: due, from: due, got: cmp.Or(got[m], never), allowed: bound}
		if dialed[m.Stream].Bulk || h.opaque {
			d.allowed = 5 * bound
		}
		if e.At > h.end+bound-d.allowed {
			continue
		}
		// A stream needs its acknowledgements, so both ends are senders.
		spans := slices.Concat(h.unrouted[route{m.From, m.To}], h.unrouted[route{m.To, m.From}])
		if h.opaque || crossesGateway(m) { // a gateway shows no cache either
			spans = h.faults(record.NoRouter)
		}
		for _, x := range slices.Concat(h.excuses[m.From], h.excuses[m.To]) {
			spans = append(spans, x.span)
		}
		slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
		if crossesGateway(m) {
			spans = backedOff(spans)
		}
		for _, s := range spans {
			if s.start < d.from+d.allowed {
				d.from = max(d.from, s.end)
			}
		}
		d.from += covered(span{d.from, d.got}, slices.Concat(freezes[m.From], freezes[m.To]))
		if crossesGateway(m) && d.got == never && d.from > h.end {
			continue // the run ended first
		}
		whole := span{opened[m.Stream], d.from + d.allowed}
		if d.got == never && h.died(m.From, whole) && (h.lost[life{m.From, m.Epoch}] || !h.finished) {
			continue
		} else if d.got == never && h.died(m.To, whole) {
			// The sender must be told instead, unless it has closed its socket, or the dead peer's kernel may have acknowledged the message.
			// An earlier copy may have died too, so it also counts if the one that had the stream died in this wait.
			lived := !h.died(m.To, span{opened[m.Stream], e.At - blameless}) || h.ranUntil(copyAt[end{m.Stream, m.To}], span{e.At - blameless, whole.end})
			closed, acknowledged := m.Reply && dialed[m.Stream].Brief, h.sockets && lived
			if d.got = cmp.Or(told[end{m.Stream, m.From}], never); d.from > h.end || closed || acknowledged {
				continue
			}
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
	h.checkDeadlines(r, func(d delivery) bool { return d.moved && !crossesGateway(d.sent.Message) })
}

func checkForwarding(h *history, r *Result) {
	h.checkDeadlines(r, func(d delivery) bool { return d.headless && !crossesGateway(d.sent.Message) })
}

func checkFlow(h *history, r *Result) {
	h.checkDeadlines(r, func(d delivery) bool { return !d.moved && !d.headless && !crossesGateway(d.sent.Message) })
}

func (h *history) checkDeadlines(r *Result, concerns func(delivery) bool) {
	var worst int64
	excused := 0
	for _, d := range h.deliveries {
		if !concerns(d) {
			continue
		}
		late, starved := d.got-d.from > d.allowed, false
		fate := "never arrived"
		if d.got != never {
			if d.allowed == bound || h.opaque {
				worst = max(worst, d.got-d.from)
			}
			fate = fmt.Sprint("took ", time.Duration(d.got-d.due))
			starved = late && h.starvedFor(span{d.from, d.got}) >= blameless
		}
		if !late && d.got-d.due > d.allowed {
			excused++
		}
		r.expectTimely(!late, starved, d.sent, "%+v %s, of which %v are excused", d.sent.Message, fate, time.Duration(d.from-d.due))
	}
	r.Note = fmt.Sprintf("slowest %v; %d more that were late are excused", time.Duration(worst).Round(time.Millisecond), excused)
	if h.opaque {
		r.Note += "; the limit is 10 s, since freezes count"
	}
}
