package trace

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// A node that answers none of these questions is silent.
	askTries = 10
	askEvery = 100 * time.Millisecond

	// A host takes 100 ms to find a locator silent, so the second probe goes the way that a stream's
	// retransmission would.
	probeTries = 4
	probeEvery = 250 * time.Millisecond
)

// gather asks in the order that changes spread, so that a node that knows less than the last really
// lags. Probes come last, because the hints that they cause correct the caches.
func (t *Tracer) gather(ctx context.Context, tasks [2]addr.ID) *evidence {
	replicas := t.cfg.Replicas()
	e := &evidence{tasks: tasks, replicas: t.ask(ctx, replicas, tasks)}
	if !slices.Contains(replicas, t.cfg.Self) {
		e.routers = t.ask(ctx, []addr.Locator{t.cfg.Self}, tasks)
	}
	if e.newest() == nil {
		return e
	}
	routers := e.truth(0).Routers
	if len(e.routers) > 0 { // this one may not be registered
		routers = distinct(append(routers, t.cfg.Self))
	}
	if e.routers = t.ask(ctx, routers, tasks); e.newest() == nil {
		return e
	}
	e.hosts = t.ask(ctx, distinct(append(e.homes(0), e.homes(1)...)), tasks)

	var probing sync.WaitGroup
	for _, from := range ends {
		host := e.holder(from)
		if host == nil || e.truth(from.other()).Known.Locator == 0 {
			continue
		}
		e.paths[from] = []*path{{}, {large: true}}
		probing.Go(func() {
			for _, p := range e.paths[from] {
				if t.probe(ctx, host.node, wire.Probe{Src: tasks[from], Dst: tasks[from.other()], Large: p.large}, p); !p.arrived() {
					e.paths[from] = e.paths[from][:slices.Index(e.paths[from], p)+1]
					return
				}
			}
		})
	}
	probing.Wait()
	return e
}

// ask returns what each node says of both tasks.
func (t *Tracer) ask(ctx context.Context, nodes []addr.Locator, tasks [2]addr.ID) []*witness {
	nonce, box, done := t.exchange()
	defer done()
	all := make([]*witness, len(nodes))
	for i, node := range nodes {
		all[i] = &witness{node: node}
	}
	answered := func() bool { return !slices.ContainsFunc(all, (*witness).silent) }
	for try := 0; try < askTries && !answered() && ctx.Err() == nil; try++ {
		for _, w := range all {
			for _, of := range ends {
				if w.of[of] == nil {
					t.send(w.node, &wire.Query{Nonce: nonce | uint64(of), Task: tasks[of]})
				}
			}
		}
		collect(ctx, box, askEvery, func(l letter) bool {
			if i := slices.Index(nodes, l.from); i >= 0 && l.account != nil && l.index < len(ends) {
				all[i].of[l.index] = l.account
			}
			return answered()
		})
	}
	return all
}

// probe has a host send probes until one arrives.
func (t *Tracer) probe(ctx context.Context, host addr.Locator, m wire.Probe, p *path) {
	nonce, box, done := t.exchange()
	defer done()
	var seen [probeTries][]letter
	for p.tries < probeTries && !p.arrived() && ctx.Err() == nil {
		m.Nonce = nonce | uint64(p.tries)
		t.send(host, &m)
		p.tries++
		collect(ctx, box, probeEvery, func(l letter) bool {
			if l.account != nil || l.index >= probeTries || len(seen[l.index]) == maxLetters {
				return false
			}
			seen[l.index] = append(seen[l.index], l)
			next := path{hops: chain(seen[l.index])}
			if next.arrived() || !p.arrived() && len(next.hops) >= len(p.hops) {
				p.hops = next.hops
			}
			return p.arrived() && len(p.hops) > int(p.hops[len(p.hops)-1].sighting.Hop)
		})
	}
}

// chain puts one probe's sightings in order. Hosts send second copies to a move's target and through a
// second router, so there may be several for one hop. The path ends at the first that arrived.
func chain(sightings []letter) []letter {
	rank := func(l letter) int {
		if l.sighting.Fate == wire.Arrived {
			return 0
		}
		return 1
	}
	hops := slices.SortedStableFunc(slices.Values(sightings), func(a, b letter) int {
		return cmp.Or(cmp.Compare(a.sighting.Hop, b.sighting.Hop), cmp.Compare(rank(a), rank(b)))
	})
	hops = slices.CompactFunc(hops, func(a, b letter) bool { return a.sighting.Hop == b.sighting.Hop })
	if i := slices.IndexFunc(hops, func(l letter) bool { return reached(l.sighting.Fate) }); i >= 0 {
		return hops[:i+1]
	}
	return hops
}

// collect hands letters to take until it reports that it has enough, or the time is up.
func collect(ctx context.Context, box <-chan letter, patience time.Duration, take func(letter) (enough bool)) {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for {
		select {
		case l := <-box:
			if take(l) {
				return
			}
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}
