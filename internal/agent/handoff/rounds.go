package handoff

import (
	"context"
	"time"

	"perch.example/perch/internal/agent/handoff/transfer"
)

// Copier is for a PrepareOut that writes its preface in rounds. It may be called once, as that step begins.
func (p *Port) Copier(ctx context.Context, enter Enter) *transfer.Copier {
	return p.task.move.out.stream.Copier(ctx, enter)
}

// Junction is for a PrepareOut or PrepareIn whose runtime can use a connection of its own. It is called as that step begins.
func (p *Port) Junction() *transfer.Junction { return p.task.move.junction }

// Converged says that the task is ready to freeze, though its PrepareOut goes on copying it. The move then waits for
// its turns, and calls turn for PrepareOut to end.
func (p *Port) Converged(now time.Time, turn func()) {
	mv := p.task.move
	if mv == nil || mv.phase != asking || p.task.state != preparing {
		return
	}
	k, out := p.task.keeper, mv.out
	out.turn, out.readyAt, out.later = turn, out.stream.Len(), true
	if k.queue(now, mv); mv.phase == deferred {
		k.sendPrepare(mv)
	}
}

// endRounds is for a move that has its turns before both hosts have prepared.
func (k *Keeper) endRounds(now time.Time, mv *move) {
	mv.enter(closing)
	k.clearLink(now, mv)
	k.watchProgress(now, mv)
	mv.out.turn()
}
