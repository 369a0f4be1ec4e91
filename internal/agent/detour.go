package agent

import (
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
	case !m.Reply && from == m.Router:
		a.cfg.Sender.Send(m.Source, m)
	case m.Reply && from == m.Source:
		a.cfg.Sender.Send(m.Router, m)
	}
}
