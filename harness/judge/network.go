package judge

import (
	"cmp"
	"slices"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// fault is a history.Fault with its nodes as sets.
type fault struct {
	span
	kind          history.FaultKind
	nodes, others map[scenario.Node]bool // others is nil for everything else
}

// separates reports whether a cut stands between two nodes. A one-way cut does, since every exchange needs both ways.
func (f *fault) separates(a, b scenario.Node) bool {
	if f.nodes[b] {
		a, b = b, a
	}
	if f.others == nil {
		return f.nodes[a] && !f.nodes[b]
	}
	return a != b && (f.nodes[a] && f.others[b] || f.nodes[b] && f.others[a])
}

// network says what the faults of a run took away, and when.
type network struct {
	fleet      scenario.Fleet
	faults     []*fault               // all but the kills and pauses of hosts, which can be thousands
	kills      map[int][]history.Time // of each host by kill events, in order
	strikes    map[int][]history.Time // likewise by drains and hops
	troubles   map[int][]span         // when an event killed, paused or named in a cut each host
	isolated   map[int]spans          // when each host was paused, or cut off from everything
	partial    []*fault               // the cuts that name their other side
	routerless map[int]spans          // filled on demand
	noMajority spans                  // to the latest that it can have lasted, for excuses
	surelyNone spans                  // the same to the earliest, for blame
}

func hostNode(index int) scenario.Node { return scenario.Node{Role: scenario.Host, Index: index} }

func nodeSet(nodes []scenario.Node) map[scenario.Node]bool {
	if nodes == nil {
		return nil
	}
	set := make(map[scenario.Node]bool, len(nodes))
	for _, node := range nodes {
		set[node] = true
	}
	return set
}

func newNetwork(s *scenario.Scenario, faults []history.Fault) *network {
	n := &network{
		fleet: s.Fleet, kills: map[int][]history.Time{}, strikes: map[int][]history.Time{}, troubles: map[int][]span{},
		isolated: map[int]spans{}, routerless: map[int]spans{},
	}
	var sure []*fault
	for _, given := range faults {
		f := &fault{span{given.Start, orForever(given.Healed)}, given.Kind, nodeSet(given.Nodes), nodeSet(given.From)}
		var hosts []int
		for _, node := range given.Nodes {
			if node.Role == scenario.Host {
				hosts = append(hosts, node.Index)
			}
		}
		for _, node := range slices.Concat(given.Nodes, given.From) {
			if node.Role == scenario.Host && f.kind != history.Strike {
				n.troubles[node.Index] = append(n.troubles[node.Index], f.span)
			}
		}
		if f.kind == history.Cut || len(hosts) < len(given.Nodes) {
			short := *f
			short.to = cmp.Or(given.Healing, f.to)
			n.faults, sure = append(n.faults, f), append(sure, &short)
		}
		switch {
		case f.kind == history.Kill:
			noteDeaths(n.kills, hosts, f.from)
		case f.kind == history.Strike:
			noteDeaths(n.strikes, hosts, f.from)
		case f.kind == history.Cut && f.others != nil:
			n.partial = append(n.partial, f)
		case f.kind == history.Pause || len(hosts) < s.Fleet.Hosts+s.Spares(): // else no host is on the other side
			for _, host := range hosts {
				n.isolated[host] = union(append(n.isolated[host], f.span))
			}
		}
	}
	outage := func(active []*fault) bool { return !n.hasMajority(active) }
	n.noMajority, n.surelyNone = when(n.faults, outage), when(sure, outage)
	return n
}

func noteDeaths(deaths map[int][]history.Time, hosts []int, at history.Time) {
	for _, host := range hosts {
		deaths[host] = append(deaths[host], at)
		slices.Sort(deaths[host])
	}
}

// when returns the times at which the faults then in force satisfy holds.
func when(faults []*fault, holds func(active []*fault) bool) spans {
	var edges []history.Time
	for _, f := range faults {
		edges = append(edges, f.from, f.to)
	}
	slices.Sort(edges)
	var found []span
	var active []*fault
	for i := 1; i < len(edges); i++ {
		active = active[:0]
		for _, f := range faults {
			if f.contains(edges[i-1]) {
				active = append(active, f)
			}
		}
		if holds(active) {
			found = append(found, span{edges[i-1], edges[i]})
		}
	}
	return union(found)
}

// reached counts the nodes of a role that are running and can talk with the given node, itself included.
func reached(active []*fault, from scenario.Node, role scenario.Role, of int) (count int) {
	for index := range of {
		to := scenario.Node{Role: role, Index: index}
		blocks := func(f *fault) bool {
			if f.kind == history.Cut {
				return f.separates(from, to)
			}
			return f.nodes[to] || f.nodes[from]
		}
		if !slices.ContainsFunc(active, blocks) {
			count++
		}
	}
	return count
}

func (n *network) majority() int { return n.fleet.StoreReplicas/2 + 1 }

func (n *network) hasMajority(active []*fault) bool {
	for index := range n.fleet.StoreReplicas {
		leader := scenario.Node{Role: scenario.Replica, Index: index}
		if reached(active, leader, scenario.Replica, n.fleet.StoreReplicas) >= n.majority() {
			return true
		}
	}
	return false
}

// withoutRouter returns when a host could reach no router.
func (n *network) withoutRouter(host int) spans {
	set, known := n.routerless[host]
	if !known {
		set = when(n.faults, func(active []*fault) bool {
			return reached(active, hostNode(host), scenario.Router, n.fleet.Routers) == 0
		})
		n.routerless[host] = set
	}
	return set
}

// killed returns the first time in s at which a kill event killed a host, or 0.
func (n *network) killed(host int, s span) history.Time { return firstIn(n.kills[host], s) }

// struck is killed for the strikes of drains and hops.
func (n *network) struck(host int, s span) history.Time { return firstIn(n.strikes[host], s) }

func firstIn(times []history.Time, s span) history.Time {
	if i := slices.IndexFunc(times, s.contains); i >= 0 {
		return times[i]
	}
	return 0
}

// disturbs reports whether a kill, pause or cut can be blamed for the failure of work that some hosts did in s.
// That is a fault on one of them, or one on the servers that is recent or leaves no majority or no router.
func (n *network) disturbs(s span, hosts ...int) bool {
	s.from = s.from.Add(-promise) // the time that the product has to get over a fault
	touches := func(f span) bool { return !f.within(s).empty() }
	for _, host := range hosts {
		if slices.ContainsFunc(n.troubles[host], touches) || len(n.withoutRouter(host).touching(s)) > 0 {
			return true
		}
	}
	return len(n.noMajority.touching(s)) > 0 || slices.ContainsFunc(n.faults, func(f *fault) bool {
		return s.contains(f.from) && f.onServers()
	})
}

func (f *fault) onServers() bool {
	for node := range f.nodes {
		if node.Role != scenario.Host {
			return true
		}
	}
	return false
}
