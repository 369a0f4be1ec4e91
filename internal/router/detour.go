package router

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// vouchFor is how long a stranded router gives leads after a source has said that it lacks nothing.
const vouchFor = time.Second

// A detour is the feed by way of hosts. Without it, routers that are cut off from the store would not hear of a move
// whose source then dies, or of a task that is restarted, though the hosts that need them do reach the store.
type detour struct {
	turn uint64
	// caller is a host that has just turned to the router, whose table may be too old to list any that lives.
	caller addr.Locator
	// sought are the packets of this beat for which the table may be too old.
	sought []wire.Sought
}

func (d *detour) seek(m *wire.Data) {
	if s := (wire.Sought{Task: m.Dst, Sender: m.Origin}); len(d.sought) < wire.MaxSought && !slices.Contains(d.sought, s) {
		d.sought = append(d.sought, s)
	}
}

// askAround tries one host each beat, for as long as the router may be missing changes, or the leader its status.
func (c *Core) askAround(now time.Time) {
	applied, sought := c.state.Revision(), c.detour.sought
	c.detour.sought = nil
	bothWays := func(p *peer) bool { return p.inReach(now) && c.prober.Reaches(p.locator) }
	withLeader := slices.ContainsFunc(c.peers.all, func(p *peer) bool { return p.leader && bothWays(p) })
	inTouch := withLeader && c.mode != Stranded && (!c.freshness.stale(applied) || c.following(now))
	if inTouch || now.Sub(c.freshness.woke) < surveyFor {
		return
	}
	d, hosts := &c.detour, c.state.Hosts()
	via := d.caller
	if d.turn, d.caller = d.turn+1, 0; len(hosts) > 0 && (via == 0 || d.turn%2 == 0) {
		via = feed.DetourHost(hosts, d.turn/2)
	}
	for _, p := range c.peers.all {
		if via != 0 && (!bothWays(p) || p.applied > applied || c.mode == Stranded) {
			c.askThrough(via, p.locator)
			c.seekThrough(via, p.locator, sought)
		}
	}
	if via != 0 && applied == 0 {
		c.seekThrough(via, 0, sought)
	}
}

// seekThrough has a host find what the senders need, since a detour carries no snapshot.
func (c *Core) seekThrough(host, source addr.Locator, sought []wire.Sought) {
	if len(sought) > 0 {
		c.sender.Send(host, &wire.Seek{Router: c.self, Source: source, Sought: sought})
	}
}

func (c *Core) askThrough(host, source addr.Locator) {
	c.sender.Send(host, &wire.Detour{Router: c.self, Source: source, Revision: c.state.Revision(), Status: c.told})
}

func (c *Core) receiveDetour(now time.Time, host addr.Locator, m *wire.Detour) {
	if !m.Reply {
		feed.AnswerDetour(c, c.modeAt(now) == Serving, c.sender, host, m)
		return
	}
	source := c.peers.find(m.Source)
	if !c.kin(source, m.Store, m.Revision) {
		return
	}
	if source != nil && source.replica && !m.Old {
		c.back(now, source, m.Revision, m.Echo, vouchFor)
	}
	before := c.state.Revision()
	if c.freshness.learn(m.Revision); m.Revision <= before && len(m.Changes) == 0 && !m.Old {
		c.vouch(now.Add(vouchFor))
	}
	changes, err := feed.DecodeChanges(nil, m.Changes)
	// The store offers the first changes unasked, so they do not show that this router's datagrams pass.
	if offered := len(changes) > 0 && changes[0].Revision == 1; err == nil && !offered && !m.Old {
		c.prober.AnsweredByDetour()
	}
	if err != nil || len(changes) == 0 || changes[0].Revision > before+1 { // an earlier process may have asked
		return
	}
	if err := c.applyNew(now, m.Store, changes); err != nil { // a feed will meet the same change, and fetch a snapshot
		c.lane.counters.Misfits++
	}
	if c.state.Revision() == before {
		return
	}
	c.lane.counters.Detoured += uint64(c.state.Revision() - before)
	c.applied(now)
	if m.Revision > c.state.Revision() {
		c.askThrough(host, m.Source)
	}
}
