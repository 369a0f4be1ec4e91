package handoff

import (
	"cmp"
	"slices"
	"time"
)

// A state is slow once it has waited for the link for slowAfter and slowTrips round trips, and has gone slowBy times
// slower than the source's best.
const (
	slowAfter = 100 * time.Millisecond
	slowTrips = 8
	slowBy    = 8
)

// slowTargets keeps a target with a slow link from delaying any but its own tasks. A source cannot see whose link is
// slow, so it sets such a move aside and lets another begin. If that one is no faster the link was its own, and it
// sets no more aside until a state has gone fast again.
type slowTargets struct {
	aside []*move
	// doubt is the rate of the last that was set aside, until some state has gone much faster.
	doubt float64
}

func (s *slowTargets) blocks(mv *move) bool {
	return slices.ContainsFunc(s.aside, func(slow *move) bool { return slow.peer == mv.peer })
}

// sent takes a state's size, and how long it waited for the link.
func (s *slowTargets) sent(bytes uint64, took time.Duration) {
	if took > 0 && float64(bytes)/took.Seconds() >= slowBy/2*s.doubt {
		s.doubt = 0
	}
}

// judgeLink is for a move whose state is waiting for the link.
func (k *Keeper) judgeLink(now time.Time, mv *move) {
	q, out := &k.turns, mv.out
	waited := now.Sub(out.backlogAt)
	if q.slow.doubt > 0 || waited < max(slowAfter, slowTrips*out.stream.RoundTrip()) {
		return
	}
	rate := float64(out.stream.Confirmed()-out.backlogFrom+1) / waited.Seconds()
	if slowBy*rate*float64(len(q.backlogged)) >= cmp.Or(q.spacing.best, firstBest) {
		return
	}
	q.slow.aside, q.slow.doubt, q.backlogged = append(q.slow.aside, mv), rate, without(q.backlogged, mv)
	if out.job != nil {
		q.limiter.Undo(now, out.job)
		out.job = nil
	}
	k.hold(now, mv)
	for _, other := range slices.Clone(q.waiting) {
		if other.peer == mv.peer {
			q.waiting = without(q.waiting, other)
			k.hold(now, other)
		}
	}
}

// endAside lets the moves that waited behind a slow one queue again.
func (k *Keeper) endAside(now time.Time, mv *move) {
	q := &k.turns
	if !slices.Contains(q.slow.aside, mv) {
		return
	}
	q.slow.aside = without(q.slow.aside, mv)
	for _, other := range slices.Clone(q.held) {
		if other.phase == queued && !q.slow.blocks(other) {
			q.waiting = append(q.waiting, other)
			k.unhold(now, other)
		}
	}
}
