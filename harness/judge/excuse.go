package judge

import (
	"slices"

	"perch.example/perch/harness/history"
)

// excuses holds when a stream is excused from timing.
type excuses struct {
	always     spans
	routerless []routerless // these excuse only a message whose host had no current entry
}

// routerless is a time in which the host of one end could reach no router.
type routerless struct {
	span
	end     int
	arrived history.Time // when that end came to the host
}

// findExcuses applies the rules that the package comment lists, and no other.
func (e *evidence) findExcuses(s *stream) (x excuses) {
	if len(e.run.Faults) == 0 || len(s.messages) == 0 {
		return x
	}
	inUse := span{s.messages[0].due, s.messages[0].due + 1}
	for i := range s.messages {
		inUse.to = max(inUse.to, e.answered(&s.messages[i]))
	}
	var always []span
	var all []stay
	for end, t := range s.ends {
		stays := slices.DeleteFunc(t.stays(), func(at stay) bool { return at.within(inUse).empty() })
		all = append(all, stays...)
		for _, at := range stays {
			always = e.network.isolated[at.host].appendWithin(always, at.span)
			for _, part := range e.network.withoutRouter(at.host).touching(at.span) {
				x.routerless = append(x.routerless, routerless{part.within(at.span), end, at.from})
			}
		}
		for _, m := range t.moves {
			always = e.appendOrphaned(always, m)
		}
	}
	// A cut between two named sides excuses only the streams that it stands in the way of.
	for _, cut := range e.network.partial {
		for i, a := range all {
			if cut.within(a.span).empty() {
				continue
			}
			for _, b := range all[:i] {
				if cut.separates(hostNode(a.host), hostNode(b.host)) {
					always = append(always, cut.within(a.span).within(b.span))
				}
			}
		}
	}
	x.always = union(always)
	return x
}

// appendOrphaned appends the time for which a move whose source died after freezing the task had no store to say
// whether the target may run it.
func (e *evidence) appendOrphaned(to []span, m *move) []span {
	if m.frozen == 0 {
		return to
	}
	open := span{m.frozen, min(orForever(m.resumed), orForever(m.committed), m.to)}
	if open.from = e.network.killed(m.From, open); open.from == 0 {
		return to
	}
	for _, outage := range e.network.noMajority.touching(open) {
		to = append(to, span{max(outage.from, open.from), min(outage.to, orForever(m.resumed))})
	}
	return to
}

// inherit passes on the lack of an entry: a stream keeps its order, so m waits behind a message or an echo that has no
// route, whatever the hosts know by the time that m leaves.
func (x *excuses) inherit(m, before *message) {
	behind := span{m.due, orForever(before.echoed)}
	for _, r := range x.routerless {
		if !r.within(behind).empty() {
			m.outdated[r.end] = min(m.outdated[r.end], before.outdated[r.end])
		}
	}
}

// of returns the times at which message m is excused.
func (x *excuses) of(m *message) spans {
	if len(x.routerless) == 0 {
		return x.always
	}
	all := slices.Clone(x.always)
	for _, r := range x.routerless {
		from, left := m.outdated[r.end], m.sent
		if r.end == receiver {
			left = m.delivered
		}
		if left != 0 && r.arrived > left { // the entry that it left with stayed on the old host
			from = 0
		}
		all = append(all, r.within(span{from, forever}))
	}
	return union(all)
}
