package router

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// ready is whether the router takes a share of the hosts. Its table comes over TCP, so it may be current while no
// datagram passes.
func (c *Core) ready() bool { return c.mode == Serving && !c.prober.Isolated() }

func (c *Core) probe(now time.Time) {
	if !c.prober.Due(now) {
		return
	}
	peers := make([]addr.Locator, len(c.peers.all))
	for i, p := range c.peers.all {
		peers[i] = p.locator
	}
	c.prober.Ask(now, c.sender, peers)
}

// hello also fences a host that the store has given up, since that host may reach no replica, or know of none that is left.
func (c *Core) hello(now time.Time, from addr.Locator, m *wire.Hello) {
	if m.Verdict != 0 {
		c.prober.Answered(from, m)
	} else if fence := c.fence(now, from, m.Incarnation); fence != nil {
		c.sender.Send(from, fence)
	} else {
		c.directMissed(from, m.Incarnation)
		c.sender.Send(from, &wire.Hello{Incarnation: m.Incarnation, Verdict: wire.NoVerdict, Supports: version.Latest})
		if c.zone != "" && slices.Contains(c.Replicas(), from) {
			c.sender.Send(from, &wire.Zone{Name: []byte(c.zone)})
		}
	}
}

// directMissed names the replicas to a host that a census missed, since the store may have been restored elsewhere.
func (c *Core) directMissed(at addr.Locator, incarnation uint64) {
	if revision, routers := c.state.Revision(), c.state.Routers(); c.state.MissedHost(at, incarnation) {
		c.sender.Send(at, &wire.Bulletin{After: revision, Through: revision, Routers: routers[:min(len(routers), wire.MaxRouters)], Replicas: c.Replicas()})
	}
}

// fence returns nil unless the store has given an incarnation up. Only a router that serves can tell: another's
// table may be of a history that was lost.
func (c *Core) fence(now time.Time, at addr.Locator, incarnation uint64) *wire.Orders {
	_, listed := slices.BinarySearch(c.state.Hosts(), at)
	if incarnation == 0 || listed || incarnation > uint64(c.state.Revision()) || c.state.MissedHost(at, incarnation) || c.modeAt(now) != Serving {
		return nil
	}
	return wire.Fence(incarnation, c.state.Revision())
}

// fence is a loop.Fencer.
func (r *Router) fence(at addr.Locator, incarnation uint64) (fence *wire.Orders) {
	r.do(func(now time.Time, c *Core) { fence = c.fence(now, at, incarnation) })
	return fence
}
