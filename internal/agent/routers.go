package agent

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// hedgeAfter is many round trips. Waiting until the router counts as silent would cost each of its
	// hosts a lost packet, and so a stream 200 ms.
	hedgeAfter = 5 * time.Millisecond
	// maxHedged is how many packets a host hedges in a second. While redirects come late, every miss would go twice.
	maxHedged = 512
	// maxUnconfirmed is how many copies a second go past routers that seem alive. They may only be shedding redirects.
	maxUnconfirmed = 8

	// Routers often die together, and one verdict at a time would take longer than a stream that has backed off can
	// spare. So a packet whose router is silent calls the roll: it goes to several at once, which puts them all
	// under watch. That is rare enough not to feed an overload.
	rollCallSize  = 4
	rollCallEvery = time.Second
)

func (a *Agent) setRouters(routers []addr.Locator) {
	a.saved.due = true
	a.routers = slices.SortedFunc(slices.Values(routers), func(x, y addr.Locator) int {
		return cmp.Compare(addr.Affinity(a.cfg.Self, y), addr.Affinity(a.cfg.Self, x))
	})
}

// router returns this host's best router, starting some way down its ranking, or zero if it has none.
func (a *Agent) router(now time.Time, skip int) (router addr.Locator, best standing) {
	for i := range a.routers {
		r := a.routers[(skip+i)%len(a.routers)]
		if s := a.standing(now, r); s > best {
			if router, best = r, s; s == live {
				break
			}
		}
	}
	if best == silent && len(a.routers) > 0 {
		router = a.routers[a.cfg.Rand.IntN(len(a.routers))]
	}
	return router, best
}

// sendVia watches even a router that has just spoken, since the packet's spare waits for the verdict.
func (a *Agent) sendVia(now time.Time, router addr.Locator, m *wire.Data, t *trip) bool {
	if !t.add(stop{node: router}) {
		return false
	}
	t.router = router
	a.cfg.Sender.Send(router, m)
	a.watch(now, router)
	return true
}

// hedge sends a packet that no router has confirmed through a second one, and through further ones if the last is not
// live. A stranded one confirms nothing, and may lack the task or be cut off from it. A few go on whatever the verdict,
// since a pong may be a replay, or come from a router that has stopped forwarding.
func (a *Agent) hedge(now time.Time, c *spare) {
	s, first := &a.spares, !c.hedged
	switch c.hedged = true; {
	case first:
		if s.hedged.below(now, maxHedged) {
			s.hedged.n++
			a.tryOtherRouters(now, c, 1, true)
		}
	case a.silence.answering(c.router):
		a.watch(now, c.router) // it may have died just after it spoke
		if c.awaited && s.unconfirmed.below(now, maxUnconfirmed) {
			s.unconfirmed.n += a.tryOtherRouters(now, c, min(rollCallSize, maxUnconfirmed-s.unconfirmed.n), false)
		}
	case now.Sub(s.called) >= rollCallEvery:
		if a.tryOtherRouters(now, c, rollCallSize, false) > 0 {
			s.called = now
		}
	default:
		// To an overloaded host they all seem silent.
		if _, best := a.router(now, slices.Index(a.routers, c.router)+1); best != silent {
			a.tryOtherRouters(now, c, 1, false)
		}
	}
}

// tryOtherRouters sends a packet to the best few that have not had it, and returns how many that was.
func (a *Agent) tryOtherRouters(now time.Time, c *spare, want int, first bool) (sent int) {
	next := slices.Index(a.routers, c.router) + 1
	_, best := a.router(now, next)
	worst := min(best, slow) // a slow router may be the only other
	if best == stranded && !first && c.awaited {
		worst = silent // one that cannot finish catching up ignores pings, and yet forwards
	}
	for tier := best; tier >= worst; tier-- {
		for i := 0; i < len(a.routers) && sent < want; i++ {
			if r := a.routers[(next+i)%len(a.routers)]; a.standing(now, r) == tier && a.sendVia(now, r, &c.data, &c.trip) {
				a.stats.Hedged++
				sent++
			}
		}
	}
	return sent
}
