package router

import (
	"slices"
	"time"

	"perch.example/perch/addr"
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

// hello also fences a host that the store has given up, since that host may reach no replica, or know of none that
// is left. Only a router that serves does so: another's table may be of a history that was lost.
func (c *Core) hello(now time.Time, from addr.Locator, m *wire.Hello) {
	_, listed := slices.BinarySearch(c.state.Hosts(), from)
	switch {
	case m.Verdict != 0:
		c.prober.Answered(from, m)
	case m.Incarnation != 0 && !listed && m.Incarnation <= uint64(c.state.Revision()) && c.modeAt(now) == Serving:
		c.sender.Send(from, wire.Fence(m.Incarnation, c.state.Revision()))
	default:
		c.sender.Send(from, &wire.Hello{Incarnation: m.Incarnation, Verdict: wire.NoVerdict})
	}
}
