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

// Withhold implements agent.Withholder.
func (g *guest) Withhold() bool { return g.streams != nil && g.streams.Withhold() }

// Disclose implements agent.Withholder.
func (g *guest) Disclose(now time.Time) {
	if g.phase == running {
		g.begin(now)
		g.streams.Disclose()
		g.finish()
	}
}
