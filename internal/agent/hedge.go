package agent

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

const (
	// hedgeAfter is many round trips. Waiting until the router counts as silent would cost each of its
	// hosts a lost packet, and so a stream 200 ms.
	hedgeAfter = 5 * time.Millisecond

	// verdictAfter is when a router that has not answered has been found silent.
	verdictAfter = firstPing + pings*nextPing + 10*time.Millisecond

	// maxHedged bounds the copies, and so the load that a slow router puts on the others.
	maxHedged = 256
)

// hedges keeps a copy of each packet that went to a router until a redirect shows that it arrived. A copy
// that is not confirmed goes through a second router, and through a further one only if the last has turned
// out to be dead. Otherwise a stream that has backed off would spend a second on every two dead routers.
type hedges struct {
	copies []hedge // oldest first
	spare  [][]byte
	timer  timer.Timer
}

type hedge struct {
	data       wire.Data
	via        addr.Locator
	due        time.Time
	tries      int
	challenged bool // via has been
}

func (a *Agent) hedge(now time.Time, via addr.Locator, m *wire.Data) {
	h := &a.hedges
	if len(h.copies) == maxHedged || len(a.routers) < 2 {
		return
	}
	var buf []byte
	if n := len(h.spare); n > 0 {
		buf, h.spare = h.spare[n-1], h.spare[:n-1]
	}
	c := hedge{data: *m, via: via, due: now.Add(hedgeAfter + a.silence.lag(now))}
	if m.Origin != a.cfg.Self { // its redirect goes to that host, so only the router's silence can tell
		c.due, c.tries = a.verdictAt(now), 1
	}
	c.data.Payload = append(buf, m.Payload...)
	h.copies = append(h.copies, c)
	a.timers.Advance(&h.timer, c.due)
}

func (a *Agent) verdictAt(now time.Time) time.Time {
	return now.Add(verdictAfter + (pings+1)*a.silence.lag(now))
}

// settleHedges discards the copies for which done reports true.
func (a *Agent) settleHedges(done func(*hedge) bool) {
	h := &a.hedges
	kept := h.copies[:0]
	var next time.Time
	for i := range h.copies {
		if c := &h.copies[i]; done(c) {
			h.spare = append(h.spare, c.data.Payload[:0])
		} else {
			kept = append(kept, *c)
			next = timer.Earliest(next, c.due)
		}
	}
	h.copies = kept
	a.timers.Set(&h.timer, next)
}

// redirected confirms the packets that went through one router. Others for the same task may be in a dead one.
func (a *Agent) redirected(router addr.Locator, hints []wire.Hint) {
	a.settleHedges(func(c *hedge) bool {
		return c.via == router && slices.ContainsFunc(hints, func(h wire.Hint) bool { return h.ID == c.data.Dst })
	})
}

func (a *Agent) sendHedges(now time.Time) {
	a.settleHedges(func(c *hedge) bool {
		if c.due.After(now) {
			return false
		}
		if c.tries > 0 && a.answering(now, c.via) {
			if c.challenged {
				return true
			}
			a.challenge(now, c.via)
			c.challenged, c.due = true, a.verdictAt(now).Add(-firstPing)
			return false
		}
		// If the others are thought silent, this pings them, and one may have answered by the next try.
		// Only the first try goes to a router on chance: to an overloaded host they all seem silent.
		// A stranded one confirms nothing, and may lack the task or be cut off from it, so a few of those get a try.
		next := slices.Index(a.routers, c.via) + 1
		router, live := a.routerFrom(now, next)
		if router == c.via && !live && c.tries == 0 && a.silence.owesPong(router) { // the last resort may have died
			router = a.routers[next%len(a.routers)]
		}
		if router != 0 && router != c.via && (live || c.tries == 0 || c.tries < rollCallSize && a.silence.isStranded(now, router)) {
			a.stats.Hedged++
			a.send(now, router, &c.data)
			c.via, c.challenged = router, false
		}
		c.due, c.tries = a.verdictAt(now), c.tries+1
		return c.tries >= len(a.routers)
	})
}
