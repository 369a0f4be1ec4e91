package driver

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/timer"
)

// gatePatience bounds the wait for bulletins, which only save time.
const gatePatience = 300 * time.Millisecond

// gate keeps a move open until every host has been told that it began. From then on senders reach the
// target directly, so the source may die the instant the move commits without losing a packet. No stream
// waits here: the task already runs on the target.
//
// The wait for one router to know of the move has no bound. If none did, and the source were switched off,
// nobody could tell a sender where the task is.
type gate struct {
	gated []gatedWord // by move
	wake  timer.Timer
}

type gatedWord struct {
	*state.Word
	giveUp time.Time
}

// closeMove proposes a word that settles its move.
func (l *leader) closeMove(now time.Time, w *state.Word) {
	l.words[w.Move] = true
	if w.Verdict(l.m) != state.Committed {
		l.proposeWord(now, w)
		return
	}
	i, _ := slices.BinarySearchFunc(l.gated, w.Move, func(g gatedWord, id addr.Revision) int { return cmp.Compare(g.Move, id) })
	l.gated = slices.Insert(l.gated, i, gatedWord{w, now.Add(gatePatience)})
}

func (l *leader) proposeWord(now time.Time, w *state.Word) {
	// If it does not commit, the next probe of the host brings the same word again.
	done := func(time.Time, state.Outcome, error) { delete(l.words, w.Move) }
	// The verdict may have changed while the word waited at the gate.
	if w.Verdict(l.m) == state.Committed && l.drainStartsSoon(now) { // an abort may have a frozen task waiting
		l.proposeBy(now.Add(rideDelay), w, done)
	} else {
		l.propose(w, done)
	}
}

// drainStartsSoon reports whether a drain is about to need a round of the log, which commits can share.
func (l *leader) drainStartsSoon(now time.Time) bool {
	for _, r := range l.drains {
		if r.timer.Pending() && r.next.Sub(now) < groupFor {
			return true
		}
	}
	return false
}

func (l *leader) openGate(now time.Time) {
	if len(l.gated) == 0 {
		return
	}
	announced, routable := l.announced(now), l.routable(now)
	for len(l.gated) > 0 && l.gated[0].Move <= routable && (l.gated[0].Move <= announced || !now.Before(l.gated[0].giveUp)) {
		l.proposeWord(now, l.gated[0].Word)
		l.gated = l.gated[1:]
	}
	if len(l.gated) > 0 {
		l.wakeAt(&l.wake, now.Add(routerPoll))
	}
}

// announced returns the revision up to which the routers in reach have sent their hosts the news.
func (d *Driver) announced(now time.Time) addr.Revision {
	all := d.m.Feed().Revision()
	for _, r := range d.routers {
		if r.inReach(now) {
			all = min(all, r.Announced)
		}
	}
	return all
}

// routable returns the highest revision that a router in reach has. The others catch up from that one.
func (d *Driver) routable(now time.Time) (best addr.Revision) {
	if len(d.m.Feed().Routers()) == 0 {
		return d.m.Feed().Revision()
	}
	for _, r := range d.routers {
		if r.inReach(now) {
			best = max(best, r.Applied)
		}
	}
	return best
}
