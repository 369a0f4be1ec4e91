package trace

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

const replica1, replica2, router, hostA, hostB, hostC addr.Locator = 1, 2, 3, 4, 5, 6

// agreed is the evidence of a healthy cluster at revision 20.
func agreed() *evidence {
	mappings := [2]addr.Mapping{{ID: 1, Locator: hostA, Version: 10, Epoch: 1}, {ID: 2, Locator: hostB, Version: 15, Epoch: 1}}
	says := func(node addr.Locator, standing wire.Standing) *witness {
		w := &witness{node: node}
		for of, m := range mappings {
			w.of[of] = &wire.Account{Standing: standing, Revision: 20, Known: m, Presence: wire.TaskAbsent, Routers: []addr.Locator{router}}
			if m.Locator == node {
				w.of[of].Presence, w.of[of].Copy = wire.TaskRunning, m
			}
		}
		return w
	}
	direct := func(from, to addr.Locator) []*path {
		hops := []letter{{from: from, sighting: wire.Sighting{Fate: wire.Sent, To: to}}, {from: to, sighting: wire.Sighting{Hop: 1, Fate: wire.Arrived}}}
		return []*path{{tries: 1, hops: hops}, {tries: 1, hops: hops, large: true}}
	}
	return &evidence{
		tasks:    [2]addr.ID{1, 2},
		replicas: []*witness{says(replica1, wire.Leading), says(replica2, wire.Current)},
		routers:  []*witness{says(router, wire.Current)},
		hosts:    []*witness{says(hostA, wire.Current), says(hostB, wire.Current)},
		paths:    [2][]*path{direct(hostA, hostB), direct(hostB, hostA)},
	}
}

// TestEachDisagreementIsNamed has the states that a real cluster cannot readily be held in.
func TestEachDisagreementIsNamed(t *testing.T) {
	older := addr.Mapping{ID: 2, Locator: hostC, Version: 12, Epoch: 1}
	ends := func(fate wire.Fate) func(*evidence) {
		return func(e *evidence) {
			e.paths[0] = []*path{{hops: []letter{{from: hostA, sighting: wire.Sighting{Fate: fate}}}}}
		}
	}
	for _, c := range []struct {
		kind      string
		reachable bool
		damage    func(*evidence)
	}{
		{"", true, func(*evidence) {}},
		{"", true, func(e *evidence) { e.replicas[1].of[1].Known, e.replicas[1].of[1].Revision = older, 13 }},
		{"", true, func(e *evidence) { e.hosts[0].of[1].Known.Version = 21 }},
		{"no_table", false, func(e *evidence) { e.replicas, e.routers = []*witness{{node: replica1}}, nil }},
		{"no_task", false, func(e *evidence) {
			e.replicas[0].of[1].Known, e.replicas[0].of[1].Deleted = addr.Mapping{ID: 2, Version: 19, Epoch: table.MissingEpoch}, true
		}},
		{"task_unknown", false, func(e *evidence) {
			e.replicas[0].of[1].Known, e.replicas[0].of[1].Unknown = addr.Mapping{ID: 2, Version: 19, Epoch: 1}, true
		}},
		{"task_unknown", false, func(e *evidence) {
			e.replicas, e.routers[0].of[1].Known = []*witness{{node: replica1}}, addr.Mapping{}
		}},
		{"replica_differs", true, func(e *evidence) { e.replicas[1].of[1].Known = older }},
		{"router_differs", true, func(e *evidence) { e.routers[0].of[1].Known.Locator = hostC }},
		{"router_behind", true, func(e *evidence) { e.routers[0].of[1].Known, e.routers[0].of[1].Revision = older, 13 }},
		{"router_not_serving", true, func(e *evidence) { e.routers[0].of[0].Standing = wire.Alone }},
		{"stale_cache", true, func(e *evidence) { e.hosts[0].of[1].Known = older }},
		{"cache_differs", true, func(e *evidence) { e.hosts[0].of[1].Known.Version = 18 }},
		{"no_router", true, func(e *evidence) { e.hosts[0].of[1].Routers = nil }},
		{"task_absent", false, func(e *evidence) { e.hosts[1].of[1].Presence = wire.TaskAbsent }},
		{"not_attached", false, func(e *evidence) { e.hosts[1].of[1].Vacant = true }},
		{"not_attached", true, func(e *evidence) { e.hosts[0].of[0].Vacant = true }},
		{"task_moving", true, func(e *evidence) {
			e.replicas[0].of[1].Target, e.hosts[1].of[1].Presence = hostA, wire.TaskFrozen
		}},
		{"handoff_stuck", false, func(e *evidence) {
			e.replicas[0].of[1].Target, e.hosts[1].of[1].Presence, e.hosts[0].of[1].Presence = hostA, wire.TaskReleased, wire.TaskArriving
		}},
		{"", true, func(e *evidence) { e.paths[0][1].hops[0].sighting.To = router }},
		{"detour", true, func(e *evidence) { e.paths[0][1].hops[0].sighting.To, e.paths[0][1].tries = router, 2 }},
		{"source_fenced", false, ends(wire.SourceFenced)},
		{"no_route", false, ends(wire.Unroutable)},
		// What stops packets comes before an earlier disagreement that does not.
		{"host_silent", false, func(e *evidence) { e.routers[0].of[0], e.hosts[1].of[0] = nil, nil }},
	} {
		e := agreed()
		c.damage(e)
		r, kind := e.report(), ""
		if len(r.Findings) > 0 {
			kind = r.Findings[0].Kind
		}
		if kind != c.kind || r.Reachable != c.reachable {
			t.Errorf("want %q and reachable %v, got %v and %v", c.kind, c.reachable, r.Findings, r.Reachable)
		}
	}
}
