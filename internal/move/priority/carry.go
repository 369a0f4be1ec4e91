package priority

import "sync"

// carryFactor is about how much more a byte costs a mover that seals and sends it itself. Its agent would otherwise do that, ahead
// of every task, so a copy would be slower by this factor on a host that has no idle core. See journal/bypass.md.
const carryFactor = 2

// Carry adds to this process's weight while it carries a copy's bytes itself. lighten may be repeated. Calls may not overlap.
func Carry() (lighten func()) {
	g := own
	if g == nil {
		return func() {}
	}
	g.changeLight(func(weight int) int { return weight * carryFactor })
	return sync.OnceFunc(func() { g.changeLight(func(weight int) int { return weight / carryFactor }) })
}

func (g *group) changeLight(change func(int) int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.light = change(g.light)
	if g.hurries == 0 {
		_ = g.SetWeight(g.light)
	}
}
