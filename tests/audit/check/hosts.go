package check

import (
	"fmt"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

// checkVersions follows each host's cache across evictions and restarts.
func checkVersions(h *history, r *Result) {
	type entry struct {
		host string
		task uint64
	}
	r.moot = h.opaque
	highest := map[entry]uint64{}
	for _, e := range h.of[record.Cached] {
		m, key := e.Mapping, entry{e.Node, e.Mapping.ID}
		r.expect(m.Version >= highest[key], e, "cached %v at version %d after %d", addr.ID(m.ID), m.Version, highest[key])
		highest[key] = max(highest[key], m.Version)
	}
}

func checkCached(h *history, r *Result) {
	r.moot = h.opaque
	for _, e := range h.of[record.Cached] {
		r.expect(h.isMapping(e.Mapping) || h.isTombstone(e.Mapping), e, "cached %+v, and that revision is %+v", e.Mapping, h.revision[e.Mapping.Version])
	}
}

// isTombstone reports whether a mapping says that a deleted task is nowhere, as of another's later deletion. Tables merge those.
func (h *history) isTombstone(m record.Mapping) bool {
	own := h.before(m.ID, m.Version)
	return m.Locator == 0 && own.Type == client.EventTaskDeleted && m.Epoch >= own.Epoch && h.revision[m.Version].Type == client.EventTaskDeleted
}

// checkRouters: a lookup never brings a mapping that had been replaced for 2 s when it was asked for.
func checkRouters(h *history, r *Result) {
	r.moot = h.opaque
	for _, e := range h.of[record.Resolved] {
		stale := slices.ContainsFunc(h.mappings[e.Mapping.ID], func(c record.Change) bool {
			return c.Version > e.Mapping.Version && h.known[c.Version]+bound+h.skew < e.Start
		})
		r.expectTimely(!stale, h.starvedFor(span{e.Start - bound, e.At}) >= blameless, e, "a lookup gave %+v, long after it was replaced", e.Mapping)
	}
}

// checkLosses: the store calls a task lost only if the host that last ran it had been killed or stated
// off, and had not registered again before the task came to it. A move's other host counts only after the release.
func checkLosses(h *history, r *Result) {
	placed := map[uint64][]record.Change{}
	for _, c := range h.log {
		switch c.Type {
		case client.EventTaskCreated, client.EventTaskMoved, client.EventTaskRestarted:
			placed[c.ID] = []record.Change{c}
			r.Cases++
		case client.EventMoveBegun:
			placed[c.ID] = append(placed[c.ID], c)
		case client.EventMoveAborted:
			placed[c.ID] = placed[c.ID][:min(1, len(placed[c.ID]))]
		case client.EventTaskLost:
			holder := h.holder(life{addr.ID(c.ID), h.before(c.ID, c.Version).Epoch})
			if h.opaque && len(placed[c.ID]) > 1 { // the release is not recorded
				holder = ""
			}
			caused := slices.ContainsFunc(placed[c.ID], func(p record.Change) bool {
				return (holder == "" || holder == h.hostAt[p.Locator]) && h.hostGone(p, c.Version)
			})
			r.expect(caused, record.Event{At: h.known[c.Version], Node: "store"}, "%v was lost at revision %d, and its host was alive", addr.ID(c.ID), c.Version)
		default:
		}
	}
}

// holder returns the host that last ran a life, or "" if none did or that host released it.
func (h *history) holder(l life) string {
	steps := h.steps[l]
	if len(steps) == 0 {
		return ""
	}
	last := steps[len(steps)-1]
	if slices.ContainsFunc(h.of[record.Stopped], func(e record.Event) bool {
		return life{e.Task, e.Epoch} == l && e.What == record.Moved && e.Node == last.Node && e.At >= last.At
	}) {
		return ""
	}
	// A source keeps its copy after the release, and shows that it gave none by thawing the task, which is a step.
	if slices.ContainsFunc(h.of[record.Restored], func(e record.Event) bool {
		return life{e.Task, e.Epoch} == l && e.Node != last.Node && e.At >= last.At
	}) {
		return ""
	}
	return last.Node
}

// hostGone reports whether the incarnation that a task was placed on had died by a revision.
func (h *history) hostGone(placed record.Change, by uint64) bool {
	var registered uint64
	for _, c := range h.log {
		if c.Type == client.EventHostRegistered && c.Locator == placed.Locator && c.Version < placed.Version {
			registered = c.Version
		}
	}
	// The scheduler may hear of a registration late, so the host's own word counts too.
	host, born := h.hostAt[placed.Locator], int64(0)
	for _, e := range h.of[record.Up] {
		if e.Node == host && e.At <= h.known[registered] {
			born = e.At
		}
	}
	return h.hostDied(host, span{born, h.known[by]})
}

// checkStopped: a lost life takes no step, and a host that was stated off has stopped, once that host has been back
// in reach for 2 s, or away for 13 s if that is later.
func checkStopped(h *history, r *Result) {
	const rollCall = int64(13 * time.Second)
	r.Cases = len(h.steps)
	check := func(last record.Event, givenUp int64, what string) {
		deadline := givenUp + bound
		for _, f := range h.of[record.Faulted] {
			if f.Node == last.Node && !isFatal(f) && f.Start <= givenUp+h.skew && f.At > givenUp-bound {
				deadline = max(deadline, f.At+bound, f.Start+rollCall)
			}
		}
		r.expectTimely(last.At <= deadline+h.skew, h.starvedFor(span{deadline - bound, last.At}) >= blameless, last,
			"%s still ran %v after it was given up", what, time.Duration(last.At-givenUp))
	}
	for _, c := range h.log {
		switch c.Type {
		case client.EventTaskLost:
			l := life{addr.ID(c.ID), h.before(c.ID, c.Version).Epoch}
			if steps := h.steps[l]; len(steps) > 0 {
				check(steps[len(steps)-1], h.known[c.Version], fmt.Sprintf("%v in epoch %d", l.task, l.epoch))
			}
		case client.EventHostOff:
			at := h.known[c.Version]
			if i := slices.IndexFunc(h.of[record.Fenced], func(e record.Event) bool {
				return e.Node == h.hostAt[c.Locator] && e.At > at && !h.hostDied(e.Node, span{at, e.At})
			}); i >= 0 {
				fenced, since := h.of[record.Fenced][i], at
				for _, up := range h.of[record.Up] { // an agent that was cut off while it registered has not begun to run
					if up.Node == fenced.Node && up.At < fenced.At {
						since = max(since, up.At)
					}
				}
				check(fenced, since, "the host")
			}
		default:
		}
	}
}

// checkDrained: from when a host is called safe until it is uncordoned, no task runs on it, and the store has none there.
func checkDrained(h *history, r *Result) {
	for _, safe := range h.of[record.Safe] {
		empty := span{safe.At + h.skew, never}
		for _, e := range h.of[record.Uncordoned] {
			if e.What == safe.What && e.At >= safe.At {
				empty.end = min(empty.end, e.At-h.skew)
			}
		}
		ran := slices.ContainsFunc(h.of[record.Sent], func(e record.Event) bool {
			// The store cannot know of copies on a host that it was wrongly told is off.
			return e.Node == safe.What && empty.start < e.At && e.At < empty.end && !h.unfenced(e)
		})
		r.expect(!ran, safe, "%s was called safe to switch off, and still ran a task", safe.What)
		// A write that began after the answer has a later revision. One that was heard of before the uncordon began precedes it.
		from, to := uint64(never), uint64(0)
		for _, e := range h.of[record.Called] {
			if c := e.Call; e.Start > safe.At && c.Outcome == client.Committed && c.Op == record.Create && !c.Repeat {
				from = min(from, c.Result.Version)
			}
		}
		for revision, at := range h.known {
			if at < empty.end {
				to = max(to, revision)
			}
		}
		if task, revision := h.occupant(safe.What, from, to); task != 0 {
			r.expect(false, safe, "%s was called safe to switch off, and at revision %d %v was on it or on its way", safe.What, revision, task)
		}
	}
}

// occupant returns a task that the store had on a host, or on its way there, at some revision in a range.
func (h *history) occupant(host string, from, to uint64) (addr.ID, uint64) {
	here, coming := map[uint64]bool{}, map[uint64]bool{}
	set := func(m map[uint64]bool, c record.Change) {
		if delete(m, c.ID); c.Locator != 0 && h.hostAt[c.Locator] == host {
			m[c.ID] = true
		}
	}
	for _, c := range h.log {
		if c.Version > to {
			break
		}
		if aboutName(c) {
			continue
		}
		delete(coming, c.ID)
		switch {
		case c.Type == client.EventHostOff && h.hostAt[c.Locator] == host:
			clear(coming) // those moves can no longer commit, and one that does is found then
		case c.Type == client.EventMoveBegun:
			set(coming, c)
		case c.Type == client.EventTaskLost || c.Type == client.EventTaskDeleted:
			delete(here, c.ID)
		case remaps(c):
			set(here, c)
		}
		for _, tasks := range []map[uint64]bool{here, coming} {
			for task := range tasks {
				if c.Version >= from {
					return addr.ID(task), c.Version
				}
			}
		}
	}
	return 0, 0
}
