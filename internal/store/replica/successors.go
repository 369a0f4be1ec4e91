package replica

import (
	"slices"

	"perch.example/perch/addr"
)

// Successors returns the members of a leader that this replica hears, and has no seat with. A caller that knows only
// replicas which were removed has no other way to find the store.
func (c *Core) Successors() []addr.Locator {
	for _, p := range c.gossip.peers {
		if r := c.fresh(p.address); r != nil && r.role == RoleLeader {
			if seats := r.roster.Seats(); !slices.Contains(seats, c.cfg.Self) {
				return seats
			}
		}
	}
	return nil
}
