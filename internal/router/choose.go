package router

import (
	"cmp"
	"time"

	"perch.example/perch/addr"
)

// A merit ranks a peer as a source, by its fields in order.
type merit struct {
	inReach bool
	// reached is the peer's revision if it is stale, and otherwise the highest there is, so that the
	// small leads of healthy peers do not make the router hop between them.
	reached addr.Revision
	suits   int
}

func (m merit) compare(n merit) int {
	if m.inReach != n.inReach {
		if m.inReach {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(m.reached, n.reached), cmp.Compare(m.suits, n.suits))
}

func (c *Core) merit(now time.Time, why purpose, p *peer) merit {
	if !p.inReach(now) {
		// Still worth a try: a replica that has yet to prove its disk sends no status, but has a feed.
		return merit{}
	}
	m := merit{inReach: true, reached: ^addr.Revision(0), suits: suits(why, p)}
	if c.freshness.stale(p.applied) {
		m.reached = p.applied
	}
	return m
}

// suits puts the primary call as near the leader as it can be, and all other work as far from it.
func suits(why purpose, p *peer) int {
	if !p.current {
		return 0
	}
	nearness := 1
	if p.leader {
		nearness = 3
	} else if p.replica {
		nearness = 2
	}
	if why == primary {
		return nearness
	}
	return 4 - nearness
}

// choose returns the best peer for a call, or nil if none may be asked now. The present one wins a tie.
// Other ties are drawn, so that routers that start together spread out.
func (c *Core) choose(now time.Time, why purpose) *peer {
	var (
		present   = c.calls.open[why].peer
		best      *peer
		bestMerit merit
		ties      int
	)
	for _, p := range c.peers.all {
		if p != present && !c.eligible(now, why, p) {
			continue
		}
		m := c.merit(now, why, p)
		order := m.compare(bestMerit)
		if best == nil || order > 0 {
			best, bestMerit, ties = p, m, 1
		} else if order == 0 && best != present {
			if ties++; p == present || c.rand.IntN(ties) == 0 {
				best = p
			}
		}
	}
	return best
}

func (c *Core) eligible(now time.Time, why purpose, p *peer) bool {
	switch {
	case now.Before(p.retryAt):
		return false
	case why == standby:
		return p != c.calls.open[primary].peer
	case why == snapshot:
		return p.inReach(now) && p.applied > c.state.Revision()
	default:
		return true
	}
}
