package netguest

import (
	"context"
	"sync"
	"time"

	"perch.example/perch/internal/agent/handoff/transfer"
)

// rounds implements mover.Rounds for one PrepareOut.
type rounds struct {
	*transfer.Copier
	turn func() <-chan struct{}
}

func (g *guest) newRounds(ctx context.Context, preface *transfer.Copier) rounds {
	return rounds{preface, sync.OnceValue(func() <-chan struct{} {
		turn := make(chan struct{})
		go func() {
			_ = preface.Flush(ctx) // so that no turn is held for a target that is behind; it fails only with the move
			g.runtime.cfg.Enter(func(now time.Time) {
				if ctx.Err() == nil {
					g.port.Converged(now, func() { close(turn) })
				}
			})
		}()
		return turn
	})}
}

func (r rounds) Turn() <-chan struct{} { return r.turn() }
