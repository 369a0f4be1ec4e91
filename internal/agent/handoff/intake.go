package handoff

import (
	"slices"
	"time"

	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
)

// intake is a target's side of turns. Sources know nothing of each other, so only it can keep many large states from
// sharing its link while their tasks are frozen. A source that cannot use its turn at once gives it back, so neither
// host holds a turn while it waits for the other's.
type intake struct {
	limiter pace.Limiter
	line    []*move // ready, and waiting for a turn
	timer   timer.Timer
}

// hearWish takes a source's word on whether it wants a turn now.
func (k *Keeper) hearWish(now time.Time, mv *move, wants bool) {
	if in := mv.in; wants != in.wantsTurn {
		in.wantsTurn, in.takesTurns = wants, true
		k.lineUp(now, mv)
	}
}

// lineUp follows a change of the source's wish, or the move's becoming ready.
func (k *Keeper) lineUp(now time.Time, mv *move) {
	switch {
	case !mv.in.wantsTurn:
		k.leaveLine(now, mv)
	case mv.phase == ready:
		k.intake.line = append(k.intake.line, mv)
		k.offerTurns(now)
	}
}

func (k *Keeper) offerTurns(now time.Time) {
	q := &k.intake
	q.line = slices.DeleteFunc(q.line, func(mv *move) bool { return mv.phase != ready })
	for len(q.line) > 0 && due(q.limiter.Next(now), now) {
		mv := q.line[0]
		q.line, mv.in.job = slices.Delete(q.line, 0, 1), q.limiter.Begin(now)
		k.answerSoon(now, mv)
	}
	if k.timers.Stop(&q.timer); len(q.line) > 0 {
		k.timers.Set(&q.timer, q.limiter.Next(now))
	}
}

// leaveLine ends a move's turn, or its wait for one.
func (k *Keeper) leaveLine(now time.Time, mv *move) {
	q, in := &k.intake, mv.in
	switch {
	case !in.takesTurns:
		return
	case in.job == nil:
		q.line = without(q.line, mv)
	case mv.phase == restored:
		size, _ := in.stream.Size()
		q.limiter.Finish(now, in.job, float64(size))
	case mv.phase == ready:
		q.limiter.Undo(now, in.job)
	default:
		q.limiter.Drop(now, in.job)
	}
	in.job = nil
	k.offerTurns(now)
}

// later reports whether the source of a move that is ready must not freeze its task yet.
func (in *incoming) later() bool { return in.takesTurns && in.job == nil }
