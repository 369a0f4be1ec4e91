package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/roster"
)

// Raft keeps any leader whose heartbeats pass. But a leader applies only what it has saved, and takes every call, so
// one with a slow disk or a closed port holds up a sound majority. It hands over, though only to a fitter replica, or
// the lead would go round for ever.

const (
	// diskPatience is how long a leader's writes may be slow, one after another, before it hands over.
	diskPatience = 2 * time.Second
	// A write is slow if it takes twice as long as those of a majority, and slowBy more.
	slowBy = 50 * time.Millisecond
)

// pace returns how long the disk takes for a write, as far as is known.
func (c *Core) pace() time.Duration {
	d := &c.disk
	pace := d.took
	if d.busy {
		pace = max(pace, c.clock-d.since)
	}
	if d.probe.busy {
		pace = max(pace, c.clock-d.probe.since)
	}
	return pace
}

// paceOf is pace for any member that is alive.
func (c *Core) paceOf(m roster.Member) time.Duration {
	if m.ID == c.saved.ID {
		return c.pace()
	}
	return c.fresh(m.Address).pace
}

// majorityPace returns how long the quickest majority takes for a write, or 0 if none is alive.
func (c *Core) majorityPace() (pace time.Duration) {
	found := false
	for _, m := range c.roster {
		if !c.alive(m) {
			continue
		}
		p := c.paceOf(m)
		if (!found || p < pace) && c.roster.Majority(func(o roster.Member) bool { return c.alive(o) && c.paceOf(o) <= p }) {
			pace, found = p, true
		}
	}
	return pace
}

func slower(a, b time.Duration) bool { return a > 2*b+slowBy }

// fitterThan matches the followers for which a write that has taken so long is slow.
func (c *Core) fitterThan(took time.Duration) func(roster.Member) bool {
	return func(m roster.Member) bool { return m.ID != c.saved.ID && c.alive(m) && slower(took, c.paceOf(m)) }
}

// noteWrite keeps the time that the leader has spent on slow writes since its last quick one.
func (c *Core) noteWrite(took time.Duration) {
	d := &c.disk
	if d.took = took; took > slowBy && c.role == raft.StateLeader && c.roster.Majority(c.fitterThan(took)) {
		d.slowFor += took
	} else {
		d.slowFor = 0
	}
}

// SetDialable tells the replica whether new connections to another succeed, beside those that it has.
func (c *Core) SetDialable(address addr.Locator, dialable bool) {
	if i, known := c.findPeer(address); known {
		c.gossip.peers[i].undialable = !dialable
	}
}

// shut reports whether no other member in reach can open a new connection to a replica.
func (c *Core) shut(address addr.Locator) (shut bool) {
	for _, at := range c.roster.Seats() {
		var undialable []addr.Locator
		if r := c.fresh(at); at == address || r == nil && at != c.cfg.Self {
			continue
		} else if r != nil {
			undialable = r.undialable
		} else {
			undialable = c.peersThat(func(p *peer) bool { return p.undialable })
		}
		if shut = slices.Contains(undialable, address); !shut {
			break
		}
	}
	return shut
}

func (c *Core) yieldToFitter() {
	d := &c.disk
	switch age := c.clock - d.since; {
	case d.busy && d.slowFor+age >= diskPatience && c.roster.Majority(c.fitterThan(age)):
		c.passLead(c.fitterThan(age))
	case c.shut(c.cfg.Self):
		c.passLead(func(roster.Member) bool { return true })
	}
}

// successor returns the follower that is furthest on, among those that are alive, take connections and match.
func (c *Core) successor(match func(roster.Member) bool) (best uint64) {
	var furthest uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if m, _ := c.roster.Find(id); id != c.saved.ID && m.Voter && p.Match > furthest && c.alive(m) && !c.shut(m.Address) && match(m) {
			best, furthest = id, p.Match
		}
	})
	return best
}

func (c *Core) passLead(match func(roster.Member) bool) bool {
	to := c.successor(match)
	if to != raft.None {
		c.node.TransferLeader(to)
	}
	return to != raft.None
}

// HandOver begins to pass the lead to the follower that is furthest on, and reports
// whether there is one. It is for a leader that is about to stop.
func (c *Core) HandOver() bool {
	return c.role == raft.StateLeader && c.passLead(func(roster.Member) bool { return true })
}
