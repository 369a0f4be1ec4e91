package guest

import "time"

// Whole implements agent.Revivable.
func (g *guest) Whole() bool { return g.phase == frozen && g.task != nil }

// Revive implements agent.Revivable.
func (g *guest) Revive(time.Time) {
	if g.streams != nil {
		g.streams.Renew(g.port.Epoch())
	}
}
