package check

import (
	"fmt"
	"slices"
	"strings"

	"perch.example/perch/tests/audit/record"
)

// checkTenants: a message passes between two tenants only if they were peered at some time while it was on its way. A
// peering lasts on a host until the store has confirmed its end there.
func checkTenants(h *history, r *Result) {
	r.moot, r.Cases = len(h.of[record.Knocked]) == 0, len(h.of[record.Knocked])
	for _, e := range h.of[record.Entered] {
		from, to := record.TenantOf(e.Peer), record.TenantOf(e.Task)
		way := span{e.Start - h.skew, e.At + h.skew}
		// A task may have had it on any host that it was on meanwhile, and have read it only later.
		admitted := h.mayBePeered(e.Node, way) || slices.ContainsFunc(h.of[record.Stopped], func(left record.Event) bool {
			return left.Task == e.Task && left.At >= way.start && left.At <= way.end+bound && h.mayBePeered(left.Node, way)
		})
		r.expect(from != record.Blue && to != record.Blue && admitted, e, "task %d of %v got a message from task %d of %v", uint64(e.Task), to, uint64(e.Peer), from)
	}
	r.Note = fmt.Sprint(len(h.of[record.Entered]), " passed in ", len(h.of[record.Peering]), " peerings")
}

// mayBePeered reports whether Red and Green may have been peered on a host at some time in s. The store does not wait
// for a host that it has given up.
func (h *history) mayBePeered(host string, s span) bool {
	confirmed := func(e record.Event) bool {
		return !slices.Contains(strings.Fields(e.What), host) && !slices.ContainsFunc(h.of[record.Faulted], func(f record.Event) bool {
			return f.Node == host && f.What == record.StatedOff && f.Start-bound <= e.At && e.At <= f.At+heardWithin+bound
		})
	}
	return slices.ContainsFunc(h.of[record.Peering], func(began record.Event) bool {
		return began.At <= s.end && !slices.ContainsFunc(h.of[record.Unpeered], func(e record.Event) bool {
			return began.At < e.At && e.At < s.start && confirmed(e)
		})
	})
}
