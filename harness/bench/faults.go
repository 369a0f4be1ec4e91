package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// findLeader returns the replica that leads or, if none does within the client's patience, the last that did.
func (c *coordinator) findLeader(ctx context.Context) int {
	at, err := c.store.Leader(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.fleet.replicas, at); err == nil && i >= 0 {
		c.leader = i
	}
	return c.leader
}

// selectNodes resolves the selectors of one event, all against the same leader.
func (p *player) selectNodes(selectors ...scenario.NodeSelector) [][]scenario.Node {
	leader := 0
	if slices.ContainsFunc(selectors, func(s scenario.NodeSelector) bool {
		return s.Role() == scenario.Replica && s.Kind != scenario.StoreAll
	}) {
		leader = p.findLeader(p.running)
	}
	rng := p.plan.Rand("nodes", p.index)
	nodes := make([][]scenario.Node, len(selectors))
	for i, s := range selectors {
		nodes[i] = p.plan.Nodes(s, leader, rng)
	}
	return nodes
}

// last waits out a fault. Every fault that is meant to end does so with the scenario at the latest, so that
// what it held up has the time to arrive.
func (p *player) last(span time.Duration) {
	if span == 0 {
		span = p.plan.Duration
	}
	wait.For(p.running, span)
}

func (p *player) kill() {
	k := p.Kill
	nodes := p.selectNodes(k.Nodes)[0]
	killed := time.Now()
	heal := p.ledger.fault(history.Fault{Kind: history.Kill, Nodes: nodes})
	ok := p.check(p.fleet.kill(p.faults, nodes, !k.Restart))
	p.say("kill %s", describe(k.Nodes, nodes))
	if !ok || !k.Restart {
		return
	}
	wait.For(p.running, k.RestartAfter-time.Since(killed))
	if p.check(heal(func() error { return p.fleet.restart(p.faults, nodes, k.Disk, k.Reboot) })) {
		p.say("%s %s, disk %s", map[bool]string{false: "restart", true: "reboot"}[k.Reboot], list(nodes), k.Disk)
	}
}

func (p *player) pause() {
	nodes := p.selectNodes(p.Pause.Nodes)[0]
	heal := p.ledger.fault(history.Fault{Kind: history.Pause, Nodes: nodes})
	if !p.check(p.fleet.pause(p.faults, nodes)) {
		return
	}
	p.say("pause %s", describe(p.Pause.Nodes, nodes))
	p.last(p.Pause.For)
	if p.check(heal(func() error { return p.fleet.resume(p.faults, nodes) })) {
		p.say("resume %s", list(nodes))
	}
}

func (p *player) hog() {
	span := min(p.Hog.For, p.plan.Duration-p.At)
	p.say("run %s for %v on each machine that has hosts", count(p.Hog.Loops, "busy loop"), span)
	p.check(p.fleet.all(p.faults, "Hog", scenario.Hog{Loops: p.Hog.Loops, For: span}))
}

func (p *player) cut() {
	cut, from := &machine.Cut{ID: p.index, OneWay: p.Cut.OneWay}, "everything else"
	if p.Cut.From == nil {
		cut.Nodes = p.selectNodes(p.Cut.Nodes)[0]
	} else {
		sides := p.selectNodes(p.Cut.Nodes, *p.Cut.From)
		cut.Nodes, cut.From, from = sides[0], sides[1], describe(*p.Cut.From, sides[1])
	}
	if cut.OneWay {
		from += ", one way"
	}
	heal := p.ledger.fault(history.Fault{Kind: history.Cut, Nodes: cut.Nodes, From: cut.From, OneWay: cut.OneWay})
	if !p.check(p.fleet.change(p.faults, machine.Change{Cut: cut})) {
		return
	}
	p.say("cut %s from %s", describe(p.Cut.Nodes, cut.Nodes), from)
	p.last(p.Cut.For)
	if p.check(heal(func() error { return p.fleet.change(p.faults, machine.Change{Heal: []int{cut.ID}}) })) {
		p.say("heal the cut of %s", list(cut.Nodes))
	}
}

// strike starts what a drain or a hop does to a host that its tasks have left.
func (p *player) strike(host int, then scenario.Strike) {
	if then == scenario.ThenKeep {
		return
	}
	nodes := []scenario.Node{layout.Host(host)}
	p.work.Go(func() {
		before := p.ledger.saw(0)
		heal := p.ledger.fault(history.Fault{Kind: history.Strike, Nodes: nodes})
		if !p.check(p.fleet.kill(p.faults, nodes, then != scenario.ThenReuse)) || then != scenario.ThenReuse {
			return
		}
		if p.check(heal(func() error { return p.fleet.restart(p.faults, nodes, scenario.DiskEmpty, true) })) {
			p.refill(layout.Name(nodes[0]), before)
		}
	})
}

// refill gives a reused host its share of new tasks, once it has registered after the given revision.
func (p *player) refill(name string, after addr.Revision) {
	group := client.TaskGroup{Kind: load.KindName, Host: name, Count: max(p.plan.Fleet.Tasks/p.plan.Fleet.Hosts, 1)}
	try := func() error {
		for h, err := range p.store.ListHosts(p.calls, client.HostFilter{Name: name}) {
			if err != nil {
				return err
			}
			if addr.Revision(h.Incarnation) <= after {
				return fmt.Errorf("%s has not registered again", name)
			}
		}
		if err := p.store.Uncordon(p.calls, client.CordonRequest{Hosts: []string{name}}); err != nil {
			return err
		}
		_, err := p.add(group)
		return err
	}
	for delay := firstRetry; ; delay = min(2*delay, longestRetry) {
		err := try()
		if err == nil {
			return
		}
		if !wait.For(p.running, delay) {
			p.say("%s was not refilled: %v", name, err)
			return
		}
	}
}

func describe(s scenario.NodeSelector, nodes []scenario.Node) string {
	if s.Kind == scenario.OneHost || s.Kind == scenario.OneRouter {
		return list(nodes)
	}
	return fmt.Sprintf("%v (%s)", s, list(nodes))
}

func list(nodes []scenario.Node) string {
	if len(nodes) > 5 && nodes[0].Role != nodes[len(nodes)-1].Role {
		return count(len(nodes), "node")
	} else if len(nodes) > 5 {
		return count(len(nodes), string(nodes[0].Role))
	}
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.String()
	}
	return strings.Join(names, ", ")
}
