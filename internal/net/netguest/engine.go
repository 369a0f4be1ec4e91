package netguest

import (
	"context"
	"time"

	"perch.example/perch/internal/wire"
	"perch.example/perch/mover"
)

var engineNames = map[mover.EngineName]wire.EngineName{mover.Standby: wire.Standby, mover.CRIU: wire.CRIU}

func engineOf(e mover.Engine) wire.Engine {
	return wire.Engine{Name: engineNames[e.Name], NotStandby: e.NotStandby}
}

// hearingEngine returns the context of a preparation in which the target's mover may name its engine.
func (g *guest) hearingEngine(ctx context.Context) context.Context {
	return mover.WithEngine(ctx, func(e mover.Engine) {
		g.runtime.cfg.Enter(func(time.Time) {
			if ctx.Err() == nil {
				g.port.UsesEngine(engineOf(e))
			}
		})
	})
}

// noteFallback has the mover told, by the Resume that is due, if the move has been given up for another engine.
func (g *guest) noteFallback() {
	if why := g.port.Fallback(); why != "" {
		g.runtime.later(g.port.ID(), func() {
			if g.ending != nil {
				g.ending.Task.Fallback = why
			}
		}, nil)
	}
}
