package agent

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// detourBurst is how far a router's requests, which leave together, may overtake each other.
const detourBurst = 50 * time.Millisecond

// passDetour carries the feed between a router and a source that it is cut off from. A request draws a far larger
// reply, so a replay is not passed on.
func (a *Agent) passDetour(now time.Time, from addr.Locator, m *wire.Detour) {
	if !m.Old {
		a.detoured = now
	}
	switch {
	case now.Sub(a.detoured) > detourBurst:
	case !m.Reply && m.Source != a.cfg.Self: // a host at a former source's address would send to itself for ever
		a.cfg.Sender.Send(m.Source, m)
		// A router with no table knows only the hosts that call it, and this one may be cut off from the source too.
		if from == m.Router && m.Revision == 0 {
			if other := a.acquaintance(); other != 0 {
				a.cfg.Sender.Send(other, m)
			}
		}
	case m.Reply && from == m.Source:
		a.cfg.Sender.Send(m.Router, m)
	}
}

// acquaintance draws one of the other hosts that this one has heard from, or returns zero.
func (a *Agent) acquaintance() (host addr.Locator) {
	n := 0
	for _, s := range &a.silence.recent {
		if s.node != 0 && s.node != a.cfg.Self && !slices.Contains(a.routers, s.node) {
			if n++; a.cfg.Rand.IntN(n) == 0 {
				host = s.node
			}
		}
	}
	return host
}
