package check

import (
	"slices"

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
	highest := map[entry]uint64{}
	for _, e := range h.of[record.Cached] {
		m, key := e.Mapping, entry{e.Node, e.Mapping.ID}
		r.expect(m.Version >= highest[key], e, "cached %v at version %d after %d", addr.ID(m.ID), m.Version, highest[key])
		highest[key] = max(highest[key], m.Version)
	}
}

func checkCached(h *history, r *Result) {
	for _, e := range h.of[record.Cached] {
		r.expect(h.isMapping(e.Mapping), e, "cached %+v, and that revision is %+v", e.Mapping, h.revision[e.Mapping.Version])
	}
}

// checkRouters: a lookup never brings a mapping that had been replaced for 2 s when it was asked for.
func checkRouters(h *history, r *Result) {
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
