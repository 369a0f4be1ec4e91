package router

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// hearMembers takes a leader's word on who the replicas are. A deposed one can mislead the router only
// until the next status of its successor.
func (c *Core) hearMembers(from addr.Locator, m *wire.StoreStatus) {
	if len(m.Replicas) == 0 {
		return
	}
	if m.Applied < c.membersAt {
		if c.peers.find(from) == nil { // a store that a restored one has replaced halts when it hears this
			c.sender.Send(from, &c.told)
		}
		return
	}
	if c.membersAt = m.Applied; slices.Equal(m.Replicas, c.bulletins.Replicas()) {
		return
	}
	c.logger.Info("heard who the replicas are", "replicas", m.Replicas)
	c.bulletins.SetReplicas(slices.Clone(m.Replicas))
	for i := range c.calls.open {
		if call := &c.calls.open[i]; call.id != 0 && call.peer.replica != slices.Contains(m.Replicas, call.peer.locator) {
			c.end(call)
		}
	}
	c.peers.setReplicas(m.Replicas)
	if p := c.calls.behind; p != nil && c.peers.find(p.locator) != p {
		c.calls.behind = nil
	}
}

// setReplicas forgets the replicas that are no longer members, and adds the new ones.
func (s *peerSet) setReplicas(replicas []addr.Locator) {
	var members, routers []*peer
	for _, l := range replicas {
		if p := s.find(l); p != nil && p.replica {
			members = append(members, p)
		} else if l != s.self {
			members = append(members, &peer{locator: l, replica: true})
		}
	}
	for _, p := range s.all {
		if !p.replica && !slices.Contains(replicas, p.locator) {
			routers = append(routers, p)
		}
	}
	s.all = append(members, routers...)
	clear(s.byID)
	for _, p := range s.all {
		s.byID[p.locator] = p
	}
}

// Replicas returns the store's members, as configured or last heard.
func (c *Core) Replicas() (replicas []addr.Locator) {
	for _, p := range c.peers.all {
		if p.replica {
			replicas = append(replicas, p.locator)
		}
	}
	return replicas
}

func (r *Router) replicas() (replicas []addr.Locator) {
	r.loops[0].Read(func() { replicas = r.core.Replicas() })
	return replicas
}
