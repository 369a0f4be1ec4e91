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

	clearing clearing

	// States that share a link do so unevenly, which hides its limit from the limiter. So turns are also spaced by the time
	// that a state takes to arrive at the best rate.
	given time.Time
	best  float64 // bytes a second; it fades
	gap   time.Duration
}

// gapSlack keeps a queue from building up at the link.
const gapSlack = 1.25

func (q *intake) next(now time.Time) time.Time {
	next, spaced := q.limiter.Next(now), q.given.Add(q.gap)
	if q.limiter.Open() > 0 && spaced.After(next) {
		return spaced
	}
	return next
}

// received takes a state's size, and the time from its first chunk to its last.
func (q *intake) received(size uint64, took time.Duration) {
	if q.gap /= 2; size > smallState && took > 0 {
		q.best = max(q.best*31/32, float64(size)/took.Seconds())
		q.gap = max(q.gap, time.Duration(gapSlack*float64(size)/q.best*float64(time.Second)))
	}
}

// hearWish takes a source's word on whether it wants a turn now.
func (k *Keeper) hearWish(now time.Time, mv *move, wants, converged bool) {
	if in := mv.in; wants != in.wantsTurn || wants && converged && !in.converged {
		in.wantsTurn, in.takesTurns, in.converged = wants, true, in.converged || converged
		k.lineUp(now, mv)
	}
}

// lineUp follows a change of the source's wish, or the move's becoming ready.
func (k *Keeper) lineUp(now time.Time, mv *move) {
	switch {
	case !mv.in.wantsTurn:
		k.leaveLine(now, mv)
	case mv.mayFreeze() && mv.in.job == nil && !slices.Contains(k.intake.line, mv):
		k.intake.line = append(k.intake.line, mv)
		k.intake.limiter.Imposed = k.freezeLimit(now, mv)
		k.offerTurns(now)
	}
}

// mayFreeze reports whether the source lacks nothing but a turn.
func (mv *move) mayFreeze() bool {
	return mv.phase == ready || mv.phase == expecting && mv.in.converged
}

func (k *Keeper) offerTurns(now time.Time) {
	q := &k.intake
	q.line = slices.DeleteFunc(q.line, func(mv *move) bool { return !mv.mayFreeze() })
	for len(q.line) > 0 && due(q.next(now), now) {
		mv := q.line[0]
		q.line, mv.in.job = slices.Delete(q.line, 0, 1), q.limiter.Begin(now)
		q.given = now
		k.answerSoon(now, mv)
		k.clearIntake(now, mv)
	}
	if k.timers.Stop(&q.timer); len(q.line) > 0 {
		k.timers.Set(&q.timer, q.next(now))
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
		q.received(size, in.lastChunk.Sub(in.firstChunk))
	case mv.mayFreeze():
		q.limiter.Undo(now, in.job)
		q.given = q.given.Add(-q.gap)
	default:
		q.limiter.Drop(now, in.job)
	}
	in.job = nil
	k.endIntakeClearing(now, mv)
	k.offerTurns(now)
}

// later reports whether the source of a move that is ready must not freeze its task yet.
func (in *incoming) later() bool { return in.takesTurns && in.job == nil }
