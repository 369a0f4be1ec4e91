package bench

import (
	"math/rand/v2"
	"time"

	"perch.example/perch/harness/scenario"
)

const (
	shortestFault, longestFault = 100 * time.Millisecond, 4 * time.Second
	// recovery is the least time after a bad disk, so that a soak never has more of them than the store allows.
	recovery = 5 * time.Second
	// calmEnd leaves the end of a run free of faults, so that every move can be required to finish.
	calmEnd = 6 * time.Second
)

// RandomFaults draws faults from the scenario's seed, one at a time, with about gap between the end of one and
// the start of the next. Each heals. A killed host's tasks and streams never come back, so at most a tenth of
// the hosts are killed, and the load stays level.
func RandomFaults(s *scenario.Scenario, gap time.Duration) []scenario.Event {
	d := &faultDrawer{Fleet: s.Fleet, rng: scenario.NewPlan(s).Rand("random faults", 0), hostKills: s.Fleet.Hosts / 10}
	var events []scenario.Event
	for at := time.Duration(0); ; {
		at += d.between(gap/2, gap*3/2)
		span := d.between(shortestFault, longestFault)
		if at+span > s.Duration-calmEnd {
			return events
		}
		e := d.fault(span)
		e.At, at = at, at+span
		if e.Kill != nil && e.Kill.Nodes.Role() == scenario.Replica && (e.Kill.Disk != scenario.DiskIntact || e.Kill.Reboot) {
			at += recovery
		}
		events = append(events, e)
	}
}

type faultDrawer struct {
	scenario.Fleet
	rng       *rand.Rand
	hostKills int // still allowed
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func (d *faultDrawer) between(lo, hi time.Duration) time.Duration {
	return scenario.Range[time.Duration]{Min: lo, Max: hi}.Pick(d.rng.Uint64()).Round(time.Millisecond)
}

func (d *faultDrawer) fault(span time.Duration) scenario.Event {
	nodes := d.nodes()
	switch kind := d.rng.IntN(3); {
	case kind == 0 && nodes.Role() != scenario.Host:
		return scenario.Event{Kill: d.kill(nodes, span)}
	case kind == 0 && d.hostKills > 0:
		d.hostKills--
		return scenario.Event{Kill: d.kill(scenario.NodeSelector{Kind: scenario.RandomHosts, N: 1}, span)}
	case kind == 1:
		return scenario.Event{Pause: &scenario.Pause{Nodes: nodes, For: span}}
	}
	cut := &scenario.Cut{Nodes: nodes, For: span, OneWay: d.rng.IntN(3) == 0}
	if from := d.nodes(); from.Role() != nodes.Role() && d.rng.IntN(2) == 0 {
		cut.From = &from
	}
	return scenario.Event{Cut: cut}
}

func (d *faultDrawer) kill(nodes scenario.NodeSelector, span time.Duration) *scenario.Kill {
	k := &scenario.Kill{Nodes: nodes, Restart: true, RestartAfter: span, Disk: scenario.DiskIntact, Reboot: d.rng.IntN(2) == 0}
	minority := nodes.Kind == scenario.StoreLeader && d.StoreReplicas >= 3 || nodes.Kind == scenario.StoreFollowers
	if minority || nodes.Role() == scenario.Router {
		k.Disk = pick(d.rng, scenario.DiskIntact, scenario.DiskEmpty, scenario.DiskOld)
	}
	return k
}

func (d *faultDrawer) nodes() scenario.NodeSelector {
	followers := scenario.NodeSelector{Kind: scenario.StoreLeader}
	if spare := (d.StoreReplicas - 1) / 2; spare > 0 {
		followers = scenario.NodeSelector{Kind: scenario.StoreFollowers, N: 1 + d.rng.IntN(spare)}
	}
	leader := scenario.NodeSelector{Kind: scenario.StoreLeader}
	router := scenario.NodeSelector{Kind: scenario.RandomRouters, N: 1 + d.rng.IntN(max(d.Routers/2, 1))}
	return pick(d.rng, leader, leader, followers, followers, router, router,
		scenario.NodeSelector{Kind: scenario.StoreMajority},
		scenario.NodeSelector{Kind: scenario.StoreAll},
		scenario.NodeSelector{Kind: scenario.AllRouters},
		scenario.NodeSelector{Kind: scenario.RandomHosts, N: 1 + d.rng.IntN(max(d.Hosts/20, 1))},
		scenario.NodeSelector{Kind: scenario.Rack, N: d.rng.IntN(d.Racks())},
	)
}
