package check

import (
	"cmp"
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

const never = math.MaxInt64 / 2

type span struct{ start, end int64 }

func (s span) overlaps(t span) bool { return s.start <= t.end && t.start <= s.end }

// appendCommon appends what s has in common with each of spans.
func (s span) appendCommon(to, spans []span) []span {
	for _, t := range spans {
		if s.overlaps(t) {
			to = append(to, span{max(s.start, t.start), min(s.end, t.end)})
		}
	}
	return to
}

// A life is a task from one start until it is lost.
type life struct {
	task  addr.ID
	epoch uint32
}

// A history is a record, indexed.
type history struct {
	skew int64
	// of holds each kind of event in the order written.
	of map[record.Kind][]record.Event
	// log is the store's history: as it was read back, or as watched if the run never got that far.
	log      []record.Change
	revision map[uint64]record.Change
	// known is when the scheduler first heard of each revision, which is after it committed.
	known map[uint64]int64
	// mappings is each task's part of the log, without the changes that leave its mapping alone.
	mappings map[uint64][]record.Change
	hostAt   map[uint64]string
	named    map[uint64]string // by revision
	steps    map[life][]record.Event
	lost     map[life]bool
	starved  []span
	// finished says that the log is complete. The load stopped at end.
	finished bool
	end      int64

	// sockets says that the tasks used the kernel's TCP and UDP. If opaque too, the record has no caches and no freezes.
	sockets, opaque bool

	stays      []stay
	excuses    map[addr.ID][]excuse
	unrouted   map[route][]span
	deliveries []delivery
}

func newHistory(events []record.Event, skew int64) *history {
	h := &history{
		skew: skew, of: map[record.Kind][]record.Event{}, revision: map[uint64]record.Change{}, known: map[uint64]int64{},
		mappings: map[uint64][]record.Change{}, hostAt: map[uint64]string{}, steps: map[life][]record.Event{}, lost: map[life]bool{},
		named: map[uint64]string{}, excuses: map[addr.ID][]excuse{}, unrouted: map[route][]span{},
	}
	for _, e := range events {
		h.of[e.Kind] = append(h.of[e.Kind], e)
		h.end = max(h.end, e.At-2*bound)
		if e.Step > 0 {
			h.steps[life{e.Task, e.Epoch}] = append(h.steps[life{e.Task, e.Epoch}], e)
		}
		version := e.Change.Version
		if e.Call.Outcome == client.Committed {
			version = e.Call.Result.Version
		}
		if version != 0 {
			h.known[version] = min(e.At, cmp.Or(h.known[version], never))
		}
	}
	for _, steps := range h.steps {
		slices.SortStableFunc(steps, func(a, b record.Event) int { return cmp.Compare(a.Step, b.Step) })
	}
	for _, e := range h.of[record.Up] {
		h.hostAt[e.Mapping.Locator], h.opaque = e.Node, e.What == record.Opaque
	}
	source := record.Watched
	for _, e := range h.of[record.Finished] {
		h.finished, h.end, source = true, e.Start, record.Replayed
	}
	for _, e := range h.of[source] {
		c := e.Change
		h.log, h.revision[c.Version], h.named[c.Version] = append(h.log, c), c, e.Name
		if c.Type == client.EventTaskLost {
			h.lost[life{addr.ID(c.ID), h.before(c.ID, c.Version).Epoch}] = true
		}
		if remaps(c) {
			h.mappings[c.ID] = append(h.mappings[c.ID], c)
		}
	}
	h.sockets, h.stays = len(h.of[record.Cast]) > 0, h.findStays()
	h.findStarvation()
	h.findExcuses()
	h.findUnrouted()
	h.findDeliveries()
	return h
}

func remaps(c record.Change) bool {
	return c.ID != 0 && c.Type != client.EventMoveBegun && c.Type != client.EventMoveAborted && !aboutName(c)
}

// before returns a task's mapping just before a revision.
func (h *history) before(task, revision uint64) (last record.Change) {
	for _, c := range h.mappings[task] {
		if c.Version < revision {
			last = c
		}
	}
	return last
}

// isMapping reports whether the log has a mapping. A run that was cut short may not have seen the latest.
func (h *history) isMapping(m record.Mapping) bool {
	c, ok := h.revision[m.Version]
	return ok && remaps(c) && c.Mapping == m || !h.finished && m.Version > uint64(len(h.log))
}

// hostDied reports whether a fault that ends a host's tasks began during s.
func (h *history) hostDied(host string, s span) bool {
	return slices.ContainsFunc(h.of[record.Faulted], func(f record.Event) bool {
		return f.Node == host && s.overlaps(span{f.Start - h.skew, f.Start + h.skew}) && isFatal(f)
	})
}

func isFatal(f record.Event) bool {
	return f.What == record.Killed || f.What == record.PoweredOff || f.What == record.StatedOff
}

// resumed returns when a task first ran in the given epoch or a later one.
func (h *history) resumed(task addr.ID, epoch uint32) int64 {
	first := int64(never)
	for _, e := range h.of[record.Resumed] {
		if e.Task == task && e.Epoch >= epoch {
			first = min(first, e.At)
		}
	}
	return first
}

// faults returns when a fault of the whole cluster held.
func (h *history) faults(what string) (spans []span) {
	for _, f := range h.of[record.Faulted] {
		if f.What == what {
			spans = append(spans, span{f.Start, f.At})
		}
	}
	return spans
}

// findStarvation keeps the delays that no fault explains.
func (h *history) findStarvation() {
	for _, e := range h.of[record.Starved] {
		s := span{e.Start, e.At}
		for _, f := range h.of[record.Faulted] {
			if (f.What == record.Paused || f.What == record.Slowed) && f.Node == e.Node && s.overlaps(span{f.Start, f.At}) {
				s.start = max(s.start, min(f.At, s.end))
			}
		}
		h.starved = append(h.starved, s)
	}
}

// starvedFor returns for how much of s some process of the audit could not run.
func (h *history) starvedFor(s span) int64 { return covered(s, h.starved) }

// covered returns how much of s lies in any of spans, which it sorts.
func covered(s span, spans []span) (total int64) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	for _, t := range spans {
		if from, to := max(s.start, t.start), min(s.end, t.end); from < to {
			total, s.start = total+to-from, to
		}
	}
	return total
}

// aboutName reports whether a change leaves its task's mapping and move alone.
func aboutName(c record.Change) bool {
	return c.Type == client.EventTaskNamed || c.Type == client.EventNoticeGiven || c.Type == client.EventNoticeWithdrawn
}
