package handoff

import (
	"slices"
	"time"

	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
)

// harmlessFreeze is a twentieth of the shortest TCP timeout.
const harmlessFreeze = 10 * time.Millisecond

// turns keeps a source's tasks running until it can finish their moves. Tasks that are frozen together and share a
// CPU, a disk or a link each stay frozen for as long as all of them take.
type turns struct {
	// Preparations compete with freezes and with the tasks' own work, so they take turns too.
	pending   []*move
	preparing pace.Limiter

	limiter pace.Limiter
	waiting []*move
	// backlogged are the moves whose state waits for the link. Another freeze would only wait behind them.
	backlogged []*move
	spacing    spacing
	given      time.Time
	timer      timer.Timer
	overrun    overrun
}

// next returns when another task may freeze, or zero if that waits for the link.
func (q *turns) next(now time.Time) time.Time {
	if q.overrun.admits(q.waiting, q.limiter.Open()) {
		return now
	}
	if len(q.backlogged) > 0 {
		return time.Time{}
	}
	if next := q.limiter.Next(now); next.Sub(q.given) > q.spacing.gap {
		return next
	}
	return q.given.Add(q.spacing.gap)
}

func due(at, now time.Time) bool { return !at.IsZero() && !at.After(now) }

func (q *turns) give(now time.Time, mv *move) { mv.out.job, q.given = q.limiter.Begin(now), now }

// finish times a freeze that has ended in a release.
func (q *turns) finish(now time.Time, mv *move) {
	q.limiter.Finish(now, mv.out.job, float64(mv.out.stream.Len()))
	mv.out.job = nil
	if slices.Contains(q.backlogged, mv) { // Restored was the last confirmation
		mv.out.linkTime += now.Sub(mv.out.backlogAt)
	}
	q.overrun.sent(mv.out.stream.Len())
	q.spacing.sent(mv.out.stream.Len(), mv.out.linkTime)
}

// queue freezes a move's task in its turn.
func (k *Keeper) queue(now time.Time, mv *move) {
	if mv.out.preparation != nil {
		k.turns.preparing.Finish(now, mv.out.preparation, 0)
		mv.out.preparation = nil
	}
	if q := &k.turns; len(q.waiting) == 0 && (due(q.next(now), now) || q.overrun.admits([]*move{mv}, q.limiter.Open())) {
		q.give(now, mv)
		k.freeze(now, mv)
	} else {
		q.waiting = append(q.waiting, mv)
	}
	k.awaitTurn(now)
}

// nextPreparation returns when another move may prepare, or zero if that waits for a freeze. No more wait prepared
// than the next two rounds of freezes take, or what they have copied ahead would go stale.
func (q *turns) nextPreparation(now time.Time) time.Time {
	switch {
	case len(q.pending) == 0:
		return time.Time{}
	case q.overrun.admits(q.pending, q.preparing.Open()+len(q.waiting)):
		return now
	case len(q.waiting) > 0 && len(q.waiting) >= 2*q.limiter.Limit(now):
		return time.Time{}
	default:
		return q.preparing.Next(now)
	}
}

func (k *Keeper) startPreparing(now time.Time) {
	for q := &k.turns; due(q.nextPreparation(now), now); {
		mv := q.pending[0]
		q.pending = slices.Delete(q.pending, 0, 1)
		mv.out.preparation = q.preparing.Begin(now)
		k.prepare(now, mv)
	}
	k.awaitTurn(now)
}

// endPreparation is for one that has not finished.
func (k *Keeper) endPreparation(now time.Time, mv *move) {
	if mv.out.preparation != nil {
		k.turns.preparing.Drop(now, mv.out.preparation)
		mv.out.preparation = nil
	}
	k.awaitTurn(now)
}

func (k *Keeper) awaitTurn(now time.Time) {
	q := &k.turns
	next := q.nextPreparation(now)
	if len(q.waiting) > 0 {
		next = timer.Earliest(next, q.next(now))
	}
	k.timers.Set(&q.timer, next)
}

// giveTurns asks the targets again, since one that has died in the meantime must not cost a freeze.
func (k *Keeper) giveTurns(now time.Time) {
	for q := &k.turns; len(q.waiting) > 0 && due(q.next(now), now); {
		mv := q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
		mv.enter(confirming)
		q.give(now, mv)
		k.watchProgress(now, mv)
		k.ask(now, mv)
	}
	k.startPreparing(now)
}

func (k *Keeper) noteBacklog(now time.Time, mv *move) {
	q := &k.turns
	was, is := slices.Contains(q.backlogged, mv), mv.phase == copying && mv.out.stream.Backlogged() && k.lateness.Starved(now) == 0
	if is && !was {
		q.backlogged, mv.out.backlogAt = append(q.backlogged, mv), now
	} else if was && !is {
		q.backlogged = without(q.backlogged, mv)
		mv.out.linkTime += now.Sub(mv.out.backlogAt)
		k.awaitTurn(now)
	}
}

// endTurn is for a move that is settled.
func (k *Keeper) endTurn(now time.Time, mv *move) {
	q := &k.turns
	if mv.out.job != nil {
		q.limiter.Drop(now, mv.out.job)
	}
	q.pending, q.waiting, q.backlogged = without(q.pending, mv), without(q.waiting, mv), without(q.backlogged, mv)
	k.endPreparation(now, mv)
}

func without(moves []*move, mv *move) []*move {
	return slices.DeleteFunc(moves, func(other *move) bool { return other == mv })
}
