package handoff

import (
	"slices"
	"time"

	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/base/timer"
)

const (
	// A move of over largeCopy bytes needs one of the shares of each host's link. It takes 10 Gbit/s for 0.2 s.
	largeCopy = 256 << 20
	// One copy leaves the link idle while its runtimes begin and end. More than two would each be too slow to catch up
	// with a task's writes.
	shares = 2
	// The largest tasks take the longest to check, so others may have the shares by then. A drain lasts until its largest task
	// has gone, so a move that has spareFactor times the bytes of one of those gets a spare share at its source.
	spareFactor = 3
	// busyRetry is for when a target's word that it has a share again is lost.
	busyRetry = time.Second
	// A state that takes longer than its precedence at a target may be slow by its source's fault.
	precedence = 500 * time.Millisecond
)

// link admits the copies that take a host's link for long. A source gives its share back if the target has none, so
// neither host holds one while it waits for the other's.
type link struct {
	out, in []*move // those with a share, until their tasks freeze
	line    []*move // those that are lined, with the largest first
	timer   timer.Timer

	clearing clearing

	budget  transfer.Budget
	yielded bool
	rate    uint64 // the budget's
	sent    uint64 // in the streams that have ended
}

func (mv *move) large() bool {
	return !mv.cold && mv.out.assessment.Size.Bytes() > largeCopy
}

// awaitLink has a move take a share, from some time on. It holds no room meanwhile, and small moves pass it.
func (k *Keeper) awaitLink(now time.Time, mv *move, from time.Time) {
	if l := &k.link; mv.phase != lined {
		mv.enter(lined)
		l.line = inOrder(l.line, mv)
		k.endPreparation(now, mv)
	}
	for _, other := range k.link.line { // A target is busy for all alike, and a smaller move must not pass this one.
		if other.peer == mv.peer {
			other.out.askAt = from
		}
	}
	k.timers.Set(&k.link.timer, now)
}

func (k *Keeper) targetBusy(now time.Time, mv *move) {
	mv.out.heard = 0
	k.timers.Stop(&mv.timer)
	k.unhold(now, mv)
	k.unreserve(now, mv.task)
	k.leaveLink(now, mv)
	k.awaitLink(now, mv, now.Add(k.jittered(busyRetry)))
}

func (k *Keeper) shareLink(now time.Time) {
	for l := &k.link; len(l.out) <= shares && len(l.line) > 0; {
		mv, retry := l.choose(now)
		if mv == nil {
			k.timers.Set(&l.timer, retry)
			return
		}
		l.line, l.out = without(l.line, mv), append(l.out, mv)
		mv.enter(reserving)
		k.reserve(now, mv, mv.out.assessment.AtSource(mv.cold))
	}
}

// choose returns the move that gets the next share, or else when one may. A target gets both only if no other waits,
// since its link may be slow.
func (l *link) choose(now time.Time) (chosen *move, retry time.Time) {
	for _, mv := range l.line {
		switch {
		case !l.hasShareFor(mv):
		case mv.out.askAt.After(now):
			retry = timer.Earliest(retry, mv.out.askAt)
		case !slices.ContainsFunc(l.out, func(other *move) bool { return other.peer == mv.peer }):
			return mv, retry
		case chosen == nil:
			chosen = mv
		}
	}
	return chosen, retry
}

func (l *link) hasShareFor(mv *move) bool {
	isMuchSmaller := func(other *move) bool { return spareFactor*other.task.size <= mv.task.size }
	return len(l.out) < shares || slices.ContainsFunc(l.out, isMuchSmaller)
}

// admit gives an arriving move a share, if there is one.
func (l *link) admit(mv *move) bool {
	if len(l.in) >= shares {
		return false
	}
	l.in = append(l.in, mv)
	return true
}

// leaveLink ends a move's share, or its wait for one.
func (k *Keeper) leaveLink(now time.Time, mv *move) {
	switch l := &k.link; {
	case slices.Contains(l.out, mv):
		l.out = without(l.out, mv)
		k.timers.Set(&l.timer, now)
	case slices.Contains(l.in, mv):
		l.in = without(l.in, mv)
		for _, other := range k.moves {
			if other.phase == ordered && other.in.busy {
				other.in.busy = false
				k.answerSoon(now, other)
			}
		}
	default:
		l.line = without(l.line, mv)
	}
}

// yieldToStates stops the prefaces while a frozen task's state waits for the link.
func (k *Keeper) yieldToStates() {
	if l, waits := &k.link, len(k.turns.backlogged) > 0; waits != l.yielded {
		l.yielded = waits
		l.budget.Hold(waits)
	}
}

// setBandwidth takes the bytes a second that the leader allows, or zero for any.
func (k *Keeper) setBandwidth(now time.Time, rate uint64) {
	l, q := &k.link, &k.turns
	if rate == l.rate {
		return
	}
	owed := max(q.paid.Sub(now), 0).Seconds() * float64(l.rate)
	l.rate, q.paid = rate, time.Time{}
	l.budget.SetRate(now, rate)
	k.owe(now, owed)
	k.awaitTurn(now)
}

// charge has what follows wait for a state, since slowing that would have kept its task frozen.
func (k *Keeper) charge(now time.Time, bytes uint64) {
	k.link.budget.Charge(now, bytes)
	k.owe(now, float64(bytes))
}

func (k *Keeper) owe(now time.Time, bytes float64) {
	if q, rate := &k.turns, float64(k.link.rate); rate > 0 {
		q.paid = now.Add(max(q.paid.Sub(now), 0) + time.Duration(bytes/rate*float64(time.Second)))
	}
}

// stateWaitsForLink reports whether a target should have other sources pause their prefaces.
func (k *Keeper) stateWaitsForLink(now time.Time) bool {
	return slices.ContainsFunc(k.moves, func(mv *move) bool {
		return mv.phase == restoring && now.Sub(mv.in.firstChunk) < precedence && mv.in.stream.Backlogged()
	})
}
