package handoff

import (
	"slices"
	"time"

	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// harmlessFreeze is a twentieth of the shortest TCP timeout.
const harmlessFreeze = 10 * time.Millisecond

const (
	// smallState takes a link of 1 Gbit/s for 2 ms. Up to that, a move does without the target's turn.
	smallState = 256 << 10
	// No more moves prepare for a target for which heldPerTarget are held. The source still takes moves for other
	// targets, until blockedAtOnce wait like that.
	heldPerTarget, blockedAtOnce = 2, 8
	// Nor does it take more while unadmittedAtOnce wait for room or cores at their targets. Each open move is bound to its
	// target, so a long line of them would still wait for the same hosts after others had come free.
	unadmittedAtOnce = 2 * heldPerTarget
)

// turns keeps a source's tasks running until it can finish their moves. Tasks that are frozen together and share a
// CPU, a disk or a link each stay frozen for as long as all of them take.
type turns struct {
	// Preparations compete with freezes and with the tasks' own work, so they take turns too.
	pending         []*move
	preparing       pace.Limiter
	lastPreparation time.Time // when it began

	limiter pace.Limiter
	waiting []*move
	// backlogged are the moves whose state waits for the link. Another freeze would only wait behind them.
	backlogged []*move
	spacing    spacing
	given      time.Time
	paid       time.Time // when the states so far would have been sent, at the bandwidth that is allowed
	timer      timer.Timer
	overrun    overrun

	// held are the moves that wait for room or for their target alone. They have no turn here, and delay no other target's.
	held []*move
	slow slowTargets
	// usual is the size that the next state is expected to have. It is zero until one has been sent.
	usual uint64
}

// needsTargets reports whether a move's state may be large enough to need a turn at the target too.
func (q *turns) needsTargets(mv *move) bool {
	if mv.cold || q.overrun.holds {
		return false
	}
	return q.usual == 0 || max(q.usual, mv.out.assessment.Size.Memory) > smallState
}

// firstPending returns the place of the next move that may prepare, or -1.
func (q *turns) firstPending() int {
	return slices.IndexFunc(q.pending, func(mv *move) bool {
		held := 0
		for _, other := range q.held {
			if other.peer == mv.peer {
				held++
			}
		}
		return held < heldPerTarget
	})
}

// queued reports whether another move would only wait.
func (q *turns) queued() bool {
	unadmitted := 0
	for _, mv := range q.held {
		if mv.phase == applying {
			unadmitted++
		}
	}
	return unadmitted >= unadmittedAtOnce || len(q.pending) >= blockedAtOnce || q.firstPending() >= 0
}

// hold has a move wait without holding up those to other targets.
func (k *Keeper) hold(now time.Time, mv *move) {
	if !slices.Contains(k.turns.held, mv) {
		k.turns.held = append(k.turns.held, mv)
		k.endPreparation(now, mv)
	}
}

func (k *Keeper) unhold(now time.Time, mv *move) {
	k.turns.held = without(k.turns.held, mv)
	k.awaitTurn(now)
}

// next returns when another task may freeze, or zero if that waits for the link.
func (q *turns) next(now time.Time) time.Time {
	if q.paid.After(now) {
		return q.paid
	}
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
	if mv.out.job == nil { // it was cold or set aside, and says nothing of the others
		return
	}
	q.usual = max(mv.out.stream.Len(), q.usual/2, 1)
	q.limiter.Finish(now, mv.out.job, float64(mv.out.stream.Len()))
	mv.out.job = nil
	if slices.Contains(q.backlogged, mv) { // Restored was the last confirmation
		mv.out.linkTime += now.Sub(mv.out.backlogAt)
	}
	q.overrun.sent(mv.out.stream.Len())
	q.spacing.sent(mv.out.stream.Len(), mv.out.linkTime)
	q.slow.sent(mv.out.stream.Len(), mv.out.linkTime)
}

// queue freezes a move's task in its turn.
func (k *Keeper) queue(now time.Time, mv *move) {
	mv.enter(queued)
	mv.out.copyEnded = now
	k.timers.Stop(&mv.out.stall.timer)
	if mv.out.preparation != nil {
		k.turns.preparing.Finish(now, mv.out.preparation, 0)
		mv.out.preparation = nil
	}
	k.queueAt(now, mv, len(k.turns.waiting))
}

// queueAt freezes a queued move's task if both hosts have a turn for it, and otherwise has it wait behind so many.
func (k *Keeper) queueAt(now time.Time, mv *move, place int) {
	q := &k.turns
	q.limiter.Imposed = k.freezeLimit(now, mv)
	hasTurn := place == 0 && !q.paid.After(now) && (due(q.next(now), now) || q.overrun.admits([]*move{mv}, q.limiter.Open()))
	switch {
	case mv.cold:
		k.freeze(now, mv)
	case q.slow.blocks(mv):
		k.hold(now, mv)
	case !hasTurn:
		q.waiting = slices.Insert(q.waiting, place, mv)
	case mv.out.later && q.needsTargets(mv):
		k.awaitTargetsTurn(now, mv)
	default:
		q.give(now, mv)
		k.freeze(now, mv)
	}
	if mv.phase == queued {
		k.returnTargetsTurn(mv)
	}
	k.awaitTurn(now)
}

func (k *Keeper) returnTargetsTurn(mv *move) {
	if out := mv.out; out.wantsTurn && (out.heard == wire.StepReady || out.turn != nil) {
		out.wantsTurn = false
		k.tell(mv, wire.Handoff{Step: wire.StepPrepare})
	}
}

// awaitTargetsTurn leaves this host's turn to other moves.
func (k *Keeper) awaitTargetsTurn(now time.Time, mv *move) {
	mv.enter(deferred)
	mv.out.wishedAt = now
	if q := &k.turns; mv.out.job != nil {
		q.limiter.Undo(now, mv.out.job)
		mv.out.job, q.given = nil, q.given.Add(-q.spacing.gap)
	}
	k.timers.Stop(&mv.out.stall.timer)
	k.hold(now, mv)
	k.awaitTarget(now, mv)
}

func (k *Keeper) takeTargetsTurn(now time.Time, mv *move) {
	mv.enter(queued)
	mv.out.later = false
	if !mv.preparing() {
		k.timers.Stop(&mv.timer)
	}
	k.unhold(now, mv)
	k.queueAt(now, mv, 0)
}

// nextPreparation returns when another move may prepare, or zero if that waits for a freeze. No more wait prepared
// than the next two rounds of freezes take, or what they have copied ahead would go stale.
func (k *Keeper) nextPreparation(now time.Time) time.Time {
	q := &k.turns
	first := q.firstPending()
	if first < 0 {
		return time.Time{}
	}
	q.preparing.Imposed = k.preparationLimit(now, q.pending[first])
	switch {
	case q.overrun.admits(q.pending, q.preparing.Open()+len(q.waiting)):
		return now
	case len(q.waiting) > 0 && len(q.waiting) >= 2*q.limiter.Limit(now):
		return time.Time{}
	case q.preparing.Imposed > 0:
		return k.nextSizedPreparation(now)
	default:
		return q.preparing.Next(now)
	}
}

func (k *Keeper) startPreparing(now time.Time) {
	for q := &k.turns; due(k.nextPreparation(now), now); {
		mv := q.pending[q.firstPending()]
		q.pending = without(q.pending, mv)
		mv.out.preparation, q.lastPreparation = q.preparing.Begin(now), now
		k.begin(now, mv)
	}
	k.awaitTurn(now)
}

// resumePreparation counts a small move that gave up its turn while it waited for its target. It goes on whatever the limit,
// since the target now keeps room for it, but later moves wait for it.
func (k *Keeper) resumePreparation(now time.Time, mv *move) {
	if q := &k.turns; mv.out.preparation == nil && !mv.cold && !mv.large() {
		mv.out.preparation, q.lastPreparation = q.preparing.Begin(now), now
	}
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
	next := k.nextPreparation(now)
	if len(q.waiting) > 0 {
		next = timer.Earliest(next, q.next(now))
	}
	k.timers.Set(&q.timer, next)
}

// giveTurns asks the targets again, since one that has died in the meantime must not cost a freeze.
func (k *Keeper) giveTurns(now time.Time) {
	for q := &k.turns; len(q.waiting) > 0 && due(q.next(now), now); {
		place := q.dearestWait()
		mv := q.waiting[place]
		q.waiting = slices.Delete(q.waiting, place, place+1)
		mv.enter(confirming)
		q.give(now, mv)
		k.watchProgress(now, mv)
		k.ask(now, mv)
	}
	k.startPreparing(now)
}

func (k *Keeper) noteBacklog(now time.Time, mv *move) {
	q := &k.turns
	if slices.Contains(q.slow.aside, mv) {
		return
	}
	was, is := slices.Contains(q.backlogged, mv), mv.phase == copying && mv.out.stream.Backlogged() && k.lateness.Starved(now) == 0
	switch {
	case is && was:
		k.judgeLink(now, mv)
	case is:
		q.backlogged, mv.out.backlogAt, mv.out.backlogFrom = append(q.backlogged, mv), now, mv.out.stream.Confirmed()
	case was:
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
	q.held = without(q.held, mv)
	k.endAside(now, mv)
	k.endPreparation(now, mv)
}

func without[T comparable](all []T, one T) []T {
	return slices.DeleteFunc(all, func(other T) bool { return other == one })
}
