package driver

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// A standing says how far a router's table is believed. Those of a lower one than the best are ignored.
type standing int

const (
	blank       standing = iota // it has no table
	leftOver                    // it loaded one that another store may have left
	following                   // it followed a store, which this one cannot tell from itself, or which is another
	savedCousin                 // it loaded one that may be of this history, from before ids or from another upgrade
	cousin                      // it followed such a store
	kindred                     // it has this store's
)

// history returns the id that a router's table must have, or 0 if this store cannot tell.
func (c *counter) history() wire.StoreID {
	if c.m.Revision() == 0 {
		return 0
	}
	return cmp.Or(c.m.StoreID(), c.m.UpgradeID())
}

func (c *counter) standingOf(r *census.Router) standing {
	related := c.mayBeCousin(r.Store) && !c.contradicts(r)
	switch own := c.history(); {
	case r.Revision == 0:
		return blank
	case own != 0 && r.Store == own:
		return kindred
	case related && r.Unproven:
		return savedCousin
	case related:
		return cousin
	case !r.Unproven:
		return following
	case own != 0 && r.Store == 0 && !c.m.LacksID(): // it was saved before this store had an id, so it is behind at best
		return blank
	}
	return leftOver
}

// contradicts reports whether a router that has got further has tasks or hosts that no later state of this history could.
func (c *counter) contradicts(r *census.Router) bool {
	tasks := c.m.Feed().Table()
	if r.Revision < c.m.Feed().Revision() || c.m.Committed() < c.m.Feed().Revision() {
		return false
	}
	for _, run := range r.Tasks {
		for id := run.First; id <= min(run.Last, tasks.Last()); id++ {
			if t, status := tasks.Get(id); status == table.Deleted || t.Epoch > r.EpochOf(id) {
				return true
			}
		}
	}
	var registered uint64 // later revisions may be of this store's own upgrade
	for _, h := range c.m.Hosts() {
		registered = max(registered, h.Incarnation)
	}
	return r.ID < tasks.Last() || slices.ContainsFunc(r.Hosts, func(at addr.Locator) bool {
		since, h := uint64(r.Occupant(at).Incarnation), c.m.HostAt(at)
		return since != 0 && since <= registered && (h == nil || h.Incarnation != since)
	})
}

// foreign reports whether every table in the fleet is of another history than this store.
func (c *counter) foreign() bool {
	return c.history() != 0 && (c.standing == leftOver || c.standing == following)
}

// takeRouter keeps the account that goes furthest, among those of the best standing.
func (c *counter) takeRouter(now time.Time, n *node, r *census.Router) {
	s := c.standingOf(r)
	if s >= savedCousin {
		r.Store = cmp.Or(r.Store, c.history())
	}
	if n.current = s != blank && !r.Unproven; s > c.standing {
		c.standing, c.store, c.latest, c.hearsay = s, c.history(), nil, nil
	}
	// A table that merely was on a disk never overrules the hosts and a backup that both are of another history.
	if s < c.standing || s == leftOver && c.history() != 0 || s == blank && r.Revision > 0 {
		return
	}
	if s != blank {
		c.store = r.Store
	}
	if r.Revision >= c.m.Committed() && (c.latest == nil || r.Revision > c.latest.Revision) {
		c.latest, c.source = r, n.locator
	}
	c.meetRouters(now, r.Routers)
	for _, at := range r.Hosts {
		c.meet(now, at)
	}
}

// routersCurrent reports whether every router has answered with all that it ever had. Only then does some table have every move that committed.
func (c *counter) routersCurrent() bool {
	return !slices.ContainsFunc(c.latest.Routers, func(at addr.Locator) bool { return !c.nodes[at].done || !c.nodes[at].current })
}

// outrun reports whether a host has heard of more than the best router, whose word is then stale.
func (c *counter) outrun() bool {
	return slices.ContainsFunc(c.all, func(n *node) bool { return n.done && !n.router && n.highest.Revision > c.latest.Revision })
}
