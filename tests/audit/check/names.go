package check

import (
	"fmt"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

// The scheduler may hear of a change only after an outage.
const heardWithin = 5 * bound

// A tenure is a time for which a task had a name, by when the scheduler heard of each change.
type tenure struct {
	name string
	task addr.ID
	span
	deleted bool // that is how it ended
}

func (h *history) findTenures() (all []tenure) {
	var open []int
	for _, c := range h.log {
		if c.Type != client.EventTaskCreated && c.Type != client.EventTaskNamed && c.Type != client.EventTaskDeleted {
			continue
		}
		t := tenure{name: h.named[c.Version], task: addr.ID(c.ID), span: span{h.known[c.Version], never}}
		if c.Type == client.EventTaskDeleted {
			t.name = ""
		}
		open = slices.DeleteFunc(open, func(i int) bool {
			if all[i].task == t.task || all[i].name == t.name {
				all[i].end, all[i].deleted = t.start, c.Type == client.EventTaskDeleted
			}
			return all[i].end != never
		})
		if t.name != "" {
			open, all = append(open, len(all)), append(all, t)
		}
	}
	return all
}

// checkAnswers: what DNS says was true at some time from 2 s before the question. That goes for "no such name" too.
// Without the store, a router may also give a task that has been deleted. The history has only names that were asked for, and every one that was confirmed.
func checkAnswers(h *history, r *Result) {
	r.moot = len(h.of[record.LookedUp]) == 0
	if !h.finished {
		return
	}
	tenures, inTasks := h.findTenures(), 0
	for _, e := range h.of[record.Answered] {
		window := span{e.Start - bound - h.skew, e.At + h.skew}
		var right, once bool
		if e.Name != "" && e.Peer != 0 {
			for _, t := range tenures {
				if t.name == e.Name && t.task == e.Peer && t.start-heardWithin <= window.end {
					right, once = right || window.start <= t.end || t.deleted && h.routerMayLag(window), true
				}
			}
		} else {
			// Some tenure covers the window unless the name was free, or the task had none.
			var held []span
			for _, t := range tenures {
				if t.name == e.Name || t.task == e.Peer {
					held = append(held, t.span)
				}
			}
			window.end += heardWithin
			right = covered(window, held) < window.end-window.start
			once = right || covered(span{window.start - bound, window.end}, held) < window.end-window.start+bound
		}
		if e.Task != 0 {
			inTasks++
		}
		whole := e.What != record.Damaged
		r.expectTimely(right && whole, once && whole && h.starvedFor(span{e.Start - bound, e.At}) >= blameless, e,
			"a %s lookup at %q paired %q with task %d", e.What, e.Server, e.Name, uint64(e.Peer))
	}
	if r.Note = fmt.Sprint(inTasks, " asked by tasks"); h.sockets && inTasks == 0 {
		r.Doubts = append(r.Doubts, "no task had an answer")
	}
	given, granted := map[tenure]bool{}, map[tenure]bool{}
	for _, t := range tenures {
		given[tenure{name: t.name, task: t.task}] = true
	}
	for _, e := range h.of[record.Called] {
		if c := e.Call; c.Name != "" && c.Outcome == client.Committed {
			t := tenure{name: c.Name, task: addr.ID(c.Task)}
			granted[t] = true
			r.expect(given[t], e, "committed %+v, which the history does not have", c)
		}
	}
	for _, t := range tenures {
		r.expect(granted[tenure{name: t.name, task: t.task}], record.Event{At: t.start, Node: "store"}, "%v was named %q, and no call says so", t.task, t.name)
	}
}

// routerMayLag reports whether a router may not have heard the store. A host that is cut off excuses nothing.
func (h *history) routerMayLag(s span) bool {
	return slices.ContainsFunc(h.of[record.Faulted], func(f record.Event) bool {
		server := strings.HasPrefix(f.Node, "router") || strings.HasPrefix(f.Node, "replica") || f.Node == "spare"
		lags := f.What == record.NoMajority || f.What == record.CutOff && server
		return lags && s.overlaps(span{f.Start, f.At})
	})
}

// settled reports whether a lookup was of a name that its task kept throughout, with no notice that it might leave.
func (h *history) settled(tenures []tenure, e record.Event) bool {
	around := span{e.Start - bound, e.At + heardWithin}
	i := slices.IndexFunc(tenures, func(t tenure) bool {
		return (t.name == e.Name || t.task == e.Peer) && t.start <= around.start && around.end <= t.end
	})
	if i < 0 {
		return false
	}
	noticed := false
	for _, c := range h.log {
		switch at := h.known[c.Version]; {
		case addr.ID(c.ID) != tenures[i].task:
		case c.Type == client.EventNoticeGiven && at <= around.end:
			noticed = true
		case (c.Type == client.EventNoticeWithdrawn || c.Type == client.EventTaskNamed) && at <= around.start:
			noticed = false
		}
	}
	return !noticed
}

// checkLookups: while any router is up, one answers for a settled name within 2 s. Only lookups without a store majority count as cases.
func checkLookups(h *history, r *Result) {
	r.moot = len(h.of[record.LookedUp]) == 0
	noRouter, noMajority := h.faults(record.NoRouter), h.faults(record.NoMajority)
	tenures := h.findTenures()
	for _, e := range h.of[record.LookedUp] {
		s := span{e.Start - h.skew, e.At + h.skew}
		answered := e.What != record.Unanswered
		if !answered && !h.settled(tenures, e) {
			continue
		}
		if !slices.ContainsFunc(noRouter, s.overlaps) && (!answered || slices.ContainsFunc(noMajority, s.overlaps)) {
			r.expectTimely(answered, h.starvedFor(s) >= blameless, e, "no router answered for %q or task %d", e.Name, uint64(e.Peer))
		}
	}
	r.Note = fmt.Sprint("of ", len(h.of[record.LookedUp]), " lookups")
}
