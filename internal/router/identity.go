package router

import (
	"errors"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// A table belongs to one store. The router takes no revision, change or snapshot of another, and gives its table up only
// once that other has replaced its own. A stray replica therefore takes no router, even while the store is away.

var errForeign = errors.New("the source has another store's table")

type identity struct {
	proven bool // the table's store has been heard since the router started
	// The other store whose leader has been heard without a break, and from when until when.
	rival       wire.StoreID
	since, last time.Time
}

// kin reports whether a peer's revision is of the same history as the table. An empty table takes any, but no
// router's that its leader does not know.
func (c *Core) kin(p *peer, store wire.StoreID, revision addr.Revision) bool {
	if c.state.Revision() > 0 {
		return store == c.state.Store() && revision > 0
	}
	return p == nil || p.replica || revision == 0 || c.lead.by == 0 || store == c.lead.store
}

// prove follows a word from a kindred source that serves.
func (c *Core) prove() { c.identity.proven = c.state.Revision() > 0 }

// hearRival takes the status of another store's leader.
func (c *Core) hearRival(now time.Time, from addr.Locator, m *wire.StoreStatus) {
	id, replicas := &c.identity, c.Replicas()
	others := slices.DeleteFunc(slices.Clone(replicas), func(at addr.Locator) bool { return slices.Contains(m.Replicas, at) })
	// Only that store can tell whether it is an old copy of this one. It halts if so, which takes time.
	oldCopy := m.Store.Upgraded() && c.state.Store().Upgraded() && m.Applied < c.state.Revision()
	if oldCopy {
		c.sender.Send(from, &c.told)
	}
	wait := vacantAfter
	switch replaces := len(others) <= len(replicas)/2; {
	case replaces && !id.proven && !oldCopy:
		wait = surveyFor // one status may be a replay
	case !replaces && (id.proven || !slices.Contains(replicas, from)):
		return
	}
	if m.Store != id.rival && id.rival != 0 || now.Sub(id.last) > stillServes || c.lead.at.After(id.since) {
		id.since = now
	}
	if id.rival, id.last = m.Store, now; now.Sub(id.since) < wait {
		return
	}
	c.logger.Warn("dropping the table, which is of another `perch store init` than the store", "revision", c.state.Revision(), "leader", from)
	for i := range c.calls.open {
		c.end(&c.calls.open[i])
	}
	for _, p := range c.peers.all {
		p.heard, p.applied, p.current, p.leader, p.failures, p.retryAt = time.Time{}, 0, false, false, 0, time.Time{}
		p.backing = backing{}
	}
	c.replace(feed.NewState())
	c.vouch(time.Time{})
	c.bulletins.Reset(0)
	c.identity, c.freshness, c.lead = identity{}, newFreshness(now), lead{from, now, m.Store}
	c.sheet, c.membersAt, c.calls.behind = nil, 0, nil
	c.setTrust(trust{})
	c.review(now)
}

// hearStore takes a replica's status.
func (c *Core) hearStore(now time.Time, from addr.Locator, m *wire.StoreStatus) {
	if !c.kin(nil, m.Store, m.Applied) {
		if m.Leader {
			c.hearRival(now, from, m)
		}
		return
	}
	// An empty table cannot tell whose it is, so the router's own replicas come first.
	own := func(at addr.Locator) bool { return slices.Contains(m.Replicas, at) || at == from }
	if c.state.Revision() == 0 && now.Sub(c.lead.at) < vacantAfter && !slices.ContainsFunc(c.Replicas(), own) {
		return
	}
	if c.prove(); m.Leader && m.Applied >= c.membersAt {
		c.lead = lead{from, now, m.Store}
	}
	c.hearMembers(from, m)
	if p := c.peers.find(from); p != nil && p.replica {
		p.leader = m.Leader
		c.raiseVersion(m.Version)
		c.hear(now, p, m.Applied, true)
		c.back(now, p, m.Applied, m.Echo, backFor)
	}
}
