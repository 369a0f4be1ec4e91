package check

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

var effects = map[string]client.EventType{
	record.Move: client.EventTaskMoved, record.Drain: client.EventTaskMoved,
	record.Create: client.EventTaskCreated, record.Restart: client.EventTaskRestarted,
}

// checkDurable: after the last fault, the history holds every answer and every change that was ever
// given out, and the table is what the history adds up to.
func checkDurable(h *history, r *Result) {
	if !h.finished {
		return
	}
	for _, e := range h.of[record.Watched] {
		now, ok := h.revision[e.Change.Version]
		r.expect(ok && now == e.Change, e, "watched %+v, and that revision is now %+v", e.Change, now)
	}
	for _, e := range h.of[record.Called] {
		switch c := e.Call; {
		case c.Outcome != client.Committed || c.Op == record.Get || c.Op == record.Rename:
		case c.Op == record.Delete:
			r.expect(h.before(c.Task, never).Type == client.EventTaskDeleted, e, "deleted %v, which is still there", addr.ID(c.Task))
		default:
			now := h.revision[c.Result.Version]
			r.expect(now == record.Change{Type: effects[c.Op], Mapping: c.Result} && now.ID == c.Task && (c.To == "" || h.hostAt[now.Locator] == c.To),
				e, "committed %+v, and that revision is now %+v", c, now)
		}
	}
	table := map[uint64]record.Mapping{}
	for _, e := range h.of[record.Listed] {
		table[e.Mapping.ID] = e.Mapping
		r.expect(h.isMapping(e.Mapping), e, "listed %+v, which the history does not have", e.Mapping)
	}
	for task := range h.mappings {
		want := h.before(task, uint64(len(h.log))) // the last revision follows the listing
		if want.Type == client.EventTaskDeleted {
			want = record.Change{}
		}
		r.expect(table[task] == want.Mapping, h.of[record.Finished][0], "listed %+v, and the history ends with %+v", table[task], want)
	}
}

// checkHistory: watches skip and repeat nothing, an identifier is issued once, and an epoch survives a move.
func checkHistory(h *history, r *Result) {
	for _, kind := range []record.Kind{record.Watched, record.Replayed} {
		due := uint64(1)
		for _, e := range h.of[kind] {
			c, last := e.Change, h.before(e.Change.ID, e.Change.Version)
			r.expect(c.Version == due, e, "watched revision %d, and was due %d", c.Version, due)
			due = c.Version + 1
			if remaps(c) {
				r.expect((c.Type == client.EventTaskCreated) == (last.ID == 0) && last.Type != client.EventTaskDeleted &&
					(c.Type != client.EventTaskMoved || c.Epoch == last.Epoch) && (c.Type != client.EventTaskLost || c.Epoch > last.Epoch),
					e, "%+v follows %+v", c, last)
			}
		}
	}
}

// checkRefused: every change in the history belongs to exactly one request, whose answer tells of it.
// So a request that was refused did nothing, one that was repeated acted once, and an aborted move did abort.
func checkRefused(h *history, r *Result) {
	if !h.finished {
		return
	}
	type claim struct {
		client.EventType
		task, revision uint64
	}
	owners := map[claim]map[string]bool{}
	for _, e := range h.of[record.Called] {
		c := e.Call
		var key claim
		switch {
		case c.MoveID != 0 && c.Outcome != client.Refused && c.Outcome != client.Unknown:
			key = claim{client.EventMoveBegun, c.Task, c.MoveID}
			end := h.endOf(c.Task, c.MoveID)
			r.expect(end == c.Outcome, e, "%+v, and in the history that move is %q", c, end)
		case c.Outcome != client.Committed || c.Op == record.Get || c.Op == record.Rename:
			continue
		case c.Op == record.Delete:
			key = claim{client.EventTaskDeleted, c.Task, h.before(c.Task, never).Version}
		default:
			key = claim{effects[c.Op], c.Task, c.Result.Version}
		}
		if owners[key] == nil {
			owners[key] = map[string]bool{}
		}
		// A drain also reports moves off its hosts that others asked for.
		if c.Op != record.Drain {
			owners[key][cmp.Or(c.Request, time.Unix(0, e.Start).String())] = true
		}
	}
	for _, e := range h.of[record.Replayed] {
		switch c := e.Change; c.Type {
		case client.EventMoveBegun, client.EventTaskCreated, client.EventTaskRestarted, client.EventTaskDeleted:
			requests, claimed := owners[claim{c.Type, c.ID, c.Version}]
			own := c.Type == client.EventTaskCreated && h.isGateway(c.Locator) || c.Type == client.EventTaskDeleted && h.isGateway(h.before(c.ID, c.Version).Locator)
			r.expect(claimed != own && len(requests) <= 1, e, "%+v is in the answers to %d requests", c, len(requests))
		default:
		}
	}
}

// endOf returns how the history says that a move ended.
func (h *history) endOf(task, move uint64) client.Outcome {
	if begun := h.revision[move]; begun.Type != client.EventMoveBegun || begun.ID != task {
		return ""
	}
	for _, c := range h.log {
		if c.ID == task && c.Version > move && !aboutName(c) {
			return map[client.EventType]client.Outcome{
				client.EventTaskMoved: client.Committed, client.EventMoveAborted: client.Aborted, client.EventTaskLost: client.Lost,
			}[c.Type]
		}
	}
	return ""
}

func checkRepeats(h *history, r *Result) {
	first := map[string]record.Call{}
	for _, e := range h.of[record.Called] {
		c := e.Call
		if c.Request == "" || c.Op == record.Drain || c.Outcome == client.Unknown {
			continue
		}
		c.Repeat = false
		if was, ok := first[c.Request]; ok {
			r.expect(was == c, e, "answered %+v, and earlier %+v", c, was)
		}
		first[c.Request] = c
	}
}

// checkLinear needs no search, since revisions give the order. A call must come after every revision
// that was known when it began, and an expected version must be the one that it replaced.
func checkLinear(h *history, r *Result) {
	for _, e := range h.of[record.Called] {
		c := e.Call
		var seen uint64
		for revision, at := range h.known {
			if at < e.Start {
				seen = max(seen, revision)
			}
		}
		switch {
		case c.Op == record.Get && c.Reason == client.NotFound:
			r.expect(h.before(c.Task, seen+1).ID == 0, e, "%v was not found", addr.ID(c.Task))
		case c.Outcome != client.Committed || c.Op == record.Delete || c.Op == record.Rename:
		case c.Op == record.Get:
			least := h.before(c.Task, seen+1).Version
			r.expect(h.isMapping(c.Result) && c.Result.ID == c.Task && c.Result.Version >= least, e, "read %+v after version %d was known", c.Result, least)
		default:
			r.expect(c.Repeat || c.Result.Version > seen, e, "%+v began after revision %d was known", c, seen)
			if replaced := h.before(c.Task, c.Result.Version).Version; c.Expect != 0 && h.finished {
				r.expect(replaced == c.Expect, e, "%+v replaced version %d", c, replaced)
			}
		}
	}
}

// checkNoMajority: no new call that is made and answered within an outage succeeds, not even a read.
// In each outage of 3 s or more, moves are refused outright rather than left hanging.
func checkNoMajority(h *history, r *Result) {
	for _, outage := range h.faults(record.NoMajority) {
		var within []record.Call
		for _, e := range h.of[record.Called] {
			if c := e.Call; e.Start > outage.start+h.skew && e.At < outage.end-h.skew && c.Op != record.Drain && !c.Repeat {
				within = append(within, c)
				r.expect(c.Outcome == client.Unknown || c.Outcome == client.Refused && (c.Reason == client.NoMajority || c.Reason == client.Interrupted),
					e, "answered %+v without a majority", c)
			}
		}
		if outage.end-outage.start >= int64(3*time.Second) {
			refused := slices.ContainsFunc(within, func(c record.Call) bool { return c.Op == record.Move && c.Outcome == client.Refused })
			r.expectTimely(refused, h.starvedFor(outage) >= blameless, record.Event{At: outage.start, Node: "store"}, "no move was refused in this outage")
		}
	}
}

// checkRecovery: no process ended by itself, nothing that the audit waited for failed to come, and the run finished.
func checkRecovery(h *history, r *Result) {
	r.Cases = len(h.of[record.Faulted])
	for _, e := range h.of[record.Trouble] {
		// Only a wait has a Start. It is long, so it takes more to explain it.
		starved := e.Start != 0 && h.starvedFor(span{e.Start, e.At}) >= (e.At-e.Start)/4
		r.expectTimely(false, starved, e, "%s", e.What)
	}
	if len(h.of[record.Trouble]) == 0 {
		r.expect(h.finished, record.Event{At: h.end, Node: "scheduler"}, "never finished")
	}
}
