package check

import (
	"slices"

	"perch.example/perch/tests/audit/record"
)

func crossesGateway(m record.Message) bool {
	return record.IsOutsider(m.From) || record.IsOutsider(m.To)
}

// isGateway reports whether a locator is a gateway's. Those create and delete their own tasks.
func (h *history) isGateway(locator uint64) bool {
	return slices.ContainsFunc(h.of[record.Gateway], func(e record.Event) bool { return e.Mapping.Locator == locator })
}

// backedOff makes each excuse of a sorted list as long again. No agent resends for an outsider, whose kernel doubles
// its wait in an outage, and goes on doubling if the next begins before it has sent.
func backedOff(spans []span) (longer []span) {
	for _, s := range spans {
		if last := len(longer) - 1; last >= 0 && s.start <= longer[last].end {
			s.start = longer[last].start
		}
		if s.start > 0 && s.end < never { // zero is the time before a task's first start
			s.end += s.end - s.start
		}
		longer = append(longer, s)
	}
	return longer
}

// checkOutside: connections through gateways keep the same deadlines. A gateway's death excuses nothing.
func checkOutside(h *history, r *Result) {
	r.moot = len(h.of[record.Gateway]) == 0
	h.checkDeadlines(r, func(d delivery) bool { return crossesGateway(d.sent.Message) })
}

// checkPrefix: nothing passes to or from an address outside the gateways' prefix.
func checkPrefix(h *history, r *Result) {
	r.moot = len(h.of[record.Gateway]) == 0
	for _, e := range h.of[record.Cast] {
		if e.Message.From == record.Stranger || e.Message.To == record.Stranger {
			r.Cases++
		}
	}
	for _, e := range h.of[record.Caught] {
		if e.Task == record.Stranger || e.Peer == record.Stranger {
			r.expect(false, e, "%+v passed a gateway", e.Message)
		}
	}
}
