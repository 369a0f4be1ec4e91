package check

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

// A stay is the time for which a life depended on a host: from the making of its copy there until the
// copy's end or, if a move ended it, until the store said how that move went.
type stay struct {
	life
	host string
	span
	ran, released bool
}

func (h *history) findStays() (stays []stay) {
	events := slices.Concat(h.of[record.Restored], h.of[record.Resumed], h.of[record.Stopped], h.of[record.Up])
	slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	open := map[string]map[life]int{}
	for _, e := range events {
		l := life{e.Task, e.Epoch}
		if open[e.Node] == nil {
			open[e.Node] = map[life]int{}
		}
		i, here := open[e.Node][l]
		for node, lives := range open { // a source may die before it has ended the copy that it released
			if j, has := lives[l]; has && e.Kind == record.Resumed && node != e.Node && stays[j].ran {
				stays[j].released = true
			}
		}
		switch {
		case e.Kind == record.Up:
			// Up is written just after the agent starts, so a task may already be running.
			for l, i := range open[e.Node] {
				if h.hostDied(e.Node, span{stays[i].start, e.At}) {
					stays[i].end = e.At
					delete(open[e.Node], l)
				}
			}
		case e.Kind != record.Stopped && !here:
			open[e.Node][l] = len(stays)
			stays = append(stays, stay{life: l, host: e.Node, span: span{e.At, never}, ran: e.Kind == record.Resumed})
		case e.Kind == record.Resumed:
			stays[i].ran = true
		case e.Kind == record.Stopped && here:
			stays[i].end, stays[i].released = e.At, e.What == record.Moved
			delete(open[e.Node], l)
		}
	}
	moves := h.moves()
	for i, s := range stays {
		for _, m := range moves[s.task] {
			if s.released && m.from == s.host && m.ended >= s.end-h.skew && !m.aborted || !s.ran && m.to == s.host && m.ended >= s.start-h.skew {
				stays[i].end = m.ended
				break
			}
		}
	}
	for task, list := range moves {
		for _, m := range list {
			if h.opaque { // a copy that never ran has left no trace
				stays = append(stays, stay{life: life{task, m.epoch}, host: m.to, span: span{m.after, m.ended}},
					stay{life: life{task, m.epoch}, host: m.from, span: span{m.after, m.ended}, released: true})
			}
		}
	}
	return stays
}

type move struct {
	from, to string
	epoch    uint32
	// The scheduler heard of the revision before its begin at after, and of its end at ended.
	after, ended int64
	aborted      bool
}

func (h *history) moves() map[addr.ID][]move {
	moves := map[addr.ID][]move{}
	for _, c := range h.log {
		own := moves[addr.ID(c.ID)]
		if c.Type == client.EventMoveBegun {
			was := h.before(c.ID, c.Version)
			moves[addr.ID(c.ID)] = append(own, move{from: h.hostAt[was.Locator], to: h.hostAt[c.Locator],
				epoch: was.Epoch, after: h.known[c.Version-1] - blameless, ended: never})
		} else if !aboutName(c) && len(own) > 0 && own[len(own)-1].ended == never {
			own[len(own)-1].ended, own[len(own)-1].aborted = h.known[c.Version], c.Type == client.EventMoveAborted
		}
	}
	return moves
}

// An excuse is a time for which a fault of a host stopped the clocks of a task's streams.
type excuse struct {
	span
	died  bool   // the task was lost, and ran again at the span's end
	epoch uint32 // of the life that died
	// fenced is when the old copy had stopped, if its host was only stated to be off. It may open
	// streams until then, and they must not work.
	fenced int64
}

// findExcuses applies the rules of ../doc.go, and no other.
func (h *history) findExcuses() {
	for task := range h.mappings {
		if id := addr.ID(task); h.sockets { // a namespace is attached to a task only after its creation
			h.excuses[id] = []excuse{{span: span{0, h.resumed(id, 1)}, died: true}}
		}
	}
	untold := h.faults(record.NoRouter)
	for _, s := range h.stays {
		for _, f := range h.of[record.Faulted] {
			fault := span{f.Start - h.skew, f.At + h.skew}
			if s.host != f.Node || f.What == record.Slowed || !s.overlaps(fault) {
				continue
			}
			var spans []span
			switch {
			case !isFatal(f):
				spans = s.appendCommon(nil, []span{fault})
			case h.endedBy(s.life, f):
				x := excuse{span: span{fault.start, h.resumed(s.task, s.epoch+1)}, died: true, epoch: s.epoch}
				if f.What == record.StatedOff {
					x.fenced = fault.end
				}
				h.excuses[s.task] = append(h.excuses[s.task], x)
			case s.released: // every entry names a dead host, and only a router can say where the task went
				spans = span{fault.start, s.end}.appendCommon(nil, untold)
			}
			for _, excused := range spans {
				h.excuses[s.task] = append(h.excuses[s.task], excuse{span: excused})
			}
		}
	}
}

// slowFreezes returns when each task was frozen and in the hands of a mover on a starved machine. The promise does not
// count a mover's time, and the audit otherwise does. This is taken off a wait, and does not start it again.
func (h *history) slowFreezes() map[addr.ID][]span {
	freezes := map[addr.ID][]span{}
	for _, f := range h.of[record.Faulted] {
		for _, e := range h.of[record.Handled] {
			if f.What == record.Slowed && e.Node == f.Node {
				freezes[e.Task] = span{e.Start, e.At}.appendCommon(freezes[e.Task], []span{{f.Start, f.At}})
			}
		}
	}
	return freezes
}

// endedBy reports whether a life was lost to this fault of a host, and not to a later one.
func (h *history) endedBy(l life, f record.Event) bool {
	steps := h.steps[l]
	if len(steps) == 0 {
		return false
	}
	last := steps[len(steps)-1]
	if !h.lost[l] { // a run that was cut short may have ended before the store could say so
		return !h.finished && last.At < f.At
	}
	return last.Node == f.Node || last.At < f.Start+h.skew+blameless // a fault is noted just before it strikes
}

func (h *history) died(task addr.ID, during span) bool {
	return slices.ContainsFunc(h.excuses[task], func(x excuse) bool { return x.died && during.overlaps(span{x.start, max(x.end, x.fenced)}) })
}

// ranUntil reports whether a life still took steps after a span began, and was dead when it ended.
func (h *history) ranUntil(l life, s span) bool {
	steps := h.steps[l]
	return len(steps) > 0 && steps[len(steps)-1].At > s.start &&
		slices.ContainsFunc(h.excuses[l.task], func(x excuse) bool { return x.died && x.epoch == l.epoch && x.start <= s.end })
}

// A route is the way from one task to another.
type route struct{ from, to addr.ID }

// findUnrouted finds when a task's host had no current entry for a peer, and no router to ask.
func (h *history) findUnrouted() {
	type key struct {
		route
		host string // set for entries that hold for all of a host's tasks
	}
	entries := map[key][]record.Event{}
	for _, e := range h.of[record.Routed] {
		k := key{route: route{e.Task, e.Peer}}
		if e.Task == 0 {
			k.host = e.Node
		}
		entries[k] = append(entries[k], e)
	}
	noRouter := h.faults(record.NoRouter)
	for k, list := range entries {
		slices.SortStableFunc(list, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
		for i, e := range list {
			lack := span{max(e.At, h.outdated(e.Mapping)), never}
			// A copy records only changes, so an entry holds until that copy or a later one records the next.
			if j := slices.IndexFunc(list[i+1:], func(next record.Event) bool { return next.Epoch >= e.Epoch }); j >= 0 {
				lack.end = list[i+1+j].At
			}
			if lack.start >= lack.end {
				continue
			}
			spans := lack.appendCommon(nil, noRouter)
			if k.host == "" {
				h.unrouted[k.route] = append(h.unrouted[k.route], spans...)
			} else if len(spans) > 0 {
				for _, s := range h.stays {
					if r := (route{s.task, k.to}); s.host == k.host {
						h.unrouted[r] = s.appendCommon(h.unrouted[r], spans)
					}
				}
			}
		}
	}
}

// outdated returns when the scheduler heard that a mapping had been replaced, or 0 for no mapping.
func (h *history) outdated(m record.Mapping) int64 {
	if m.Version == 0 {
		return 0
	}
	for _, c := range h.mappings[m.ID] {
		if c.Version > m.Version {
			return h.known[c.Version]
		}
	}
	return never
}
