package router

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// backFor is how long a peer's status counts, and so how long a router that has just been cut off still calls a name missing.
const backFor = 500 * time.Millisecond

// A backing is a peer's word that the table lacks nothing which that peer had. Hints correct a stale locator, but nothing
// corrects a stale name, so names need this as well as a mode.
type backing struct {
	until time.Time
	// The oldest word that the table has yet to reach. A busy peer's latest is nearly always ahead.
	goal      addr.Revision
	goalUntil time.Time
}

func (b *backing) reach(applied addr.Revision) {
	if b.goal != 0 && applied >= b.goal {
		b.extend(b.goalUntil)
		b.goal = 0
	}
}

func (b *backing) extend(until time.Time) {
	if until.After(b.until) {
		b.until = until
	}
}

// back takes the revision of a replica, or of a router that is a witness.
func (c *Core) back(now time.Time, p *peer, revision addr.Revision, echo wire.Process, lasts time.Duration) {
	// A word that does not echo this process may be a replay from before a handover, so it must not make a witness.
	if unheard := echo == 0 && c.trust.witness; echo != c.process && !unheard {
		return
	}
	b, applied := &p.backing, c.state.Revision()
	revision = max(revision, c.freshness.known)
	switch b.reach(applied); {
	case c.freshness.paused && now.Sub(c.freshness.woke) < surveyFor: // it may have waited in the socket
	case revision <= applied:
		b.extend(now.Add(lasts))
	case b.goal == 0:
		b.goal, b.goalUntil = revision, now.Add(lasts)
	}
	if !c.trust.current && p.replica {
		c.reviewNames(now, c.modeAt(now))
	}
}

// trust is what a router may conclude from its table.
type trust struct {
	// witness: the store takes no name from a task until this process has the notice, and the table has every earlier one.
	// That lasts with nobody in reach. A saved table never gives it: the router may have been removed while it was stopped.
	witness bool
	current bool // the table has what the leader, or a majority, has lately had
	led     bool // and the leader is heard now
	// sponsored: a store that is restored from a backup would come to know of this router; see sponsor.
	sponsored bool
}

// reviewNames decides how far the table's names are trusted.
func (c *Core) reviewNames(now time.Time, mode Mode) {
	var members, replicas int
	var leader, led, byWitness bool
	for _, p := range c.peers.all {
		p.backing.reach(c.state.Revision())
		backs := now.Before(p.backing.until)
		if p.replica {
			members++
		}
		if backs && p.replica {
			// A reply by way of a host renews the backing, but does not say who leads.
			replicas, leader = replicas+1, leader || p.leader && now.Sub(p.heard) < backFor
			led = led || p.leader && p.inReach(now)
		} else if backs && c.awaited(p.locator) {
			byWitness = true
		}
	}
	// A leader alone may have been deposed. While catching up, the router may lack a notice that its last process had.
	majority := 2*replicas > members
	joins := (majority || byWitness) && mode != CatchingUp
	witness := (c.trust.witness || joins) && c.awaited(c.self)
	// Any other router may have missed a whole handover.
	current := (leader || majority) && witness
	sponsored := replicas > 0 || now.Before(c.sponsor.until)
	if t := (trust{witness: witness, current: current, led: led, sponsored: sponsored}); t != c.trust {
		c.setTrust(t)
	}
}

// awaited reports whether the store is sure to wait for a router before it takes a name from a task.
func (c *Core) awaited(router addr.Locator) bool {
	return slices.Contains(c.state.Routers(), router) && c.state.Noticed(feed.Notice{Router: router}) == 0
}
