package router

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/router/bulletin"
)

// Counters counts a router's work since it started.
type Counters struct {
	Forwarded uint64 // data packets sent to a host
	Relayed   uint64 // data packets passed to another router, while this one was not serving
	Held      uint64 // data packets that waited for the table to change
	HoldFull  uint64 // data packets that would have waited, had there been room
	Hints     uint64 // redirects sent
	HintsShed uint64 // redirects left out under overload
	Lookups   uint64 // Lookup messages answered
	Dropped   Drops

	Snapshots   uint64 // fetched from a replica or a router
	SourcesLost uint64 // feeds that broke, fell silent or could not be opened
	Detoured    uint64 // changes that came by way of a host
	Misfits     uint64 // changes that did not fit the table; never in a healthy cluster
}

// Drops counts dropped messages by reason.
type Drops struct {
	Fenced     uint64 // from an old copy of a task that was lost or deleted
	Nowhere    uint64 // for a task that is lost or deleted
	Unissued   uint64 // for an identifier that no task has had
	Missed     uint64 // had missed their task, and no newer place turned up
	Lookups    uint64 // empty, or to a router that was not serving
	Unexpected uint64 // of a type that is not for routers
}

// add takes in another lane's counters.
func (c *Counters) add(lane Counters) {
	c.Forwarded += lane.Forwarded
	c.Hints += lane.Hints
	c.HintsShed += lane.HintsShed
	c.Lookups += lane.Lookups
	c.Dropped.Fenced += lane.Dropped.Fenced
	c.Dropped.Nowhere += lane.Dropped.Nowhere
	c.Dropped.Lookups += lane.Dropped.Lookups
}

// CoreStats describes a core at one moment.
type CoreStats struct {
	Counters
	Bulletins bulletin.Stats
	Mode      Mode
	Ready     bool          // Mode is Serving, and it is not isolated
	Isolated  bool          // no replica or router answers its datagrams, even by way of a host
	Applied   addr.Revision // the revision of its table
	Lag       addr.Revision // how many later revisions it knows of
	Mappings  int
	Gateways  int // that it hears
	Names     int
	Holding   int          // data packets
	Source    addr.Locator // whom it chiefly follows, or zero
}

// Stats returns the core's state, and its counters with those of its own lane.
func (c *Core) Stats() CoreStats {
	s := CoreStats{
		Counters: c.lane.Counters(), Mode: c.mode, Ready: c.ready(), Isolated: c.prober.Isolated(),
		Applied: c.state.Revision(), Lag: c.freshness.lag(c.state.Revision()),
		Mappings: c.state.Table().Len(), Names: c.state.Names().Len(), Gateways: len(c.gateways.heard), Holding: c.held.size, Bulletins: c.bulletins.Stats(),
	}
	if call := c.calls.open[primary]; call.answered {
		s.Source = call.peer.locator
	}
	return s
}
