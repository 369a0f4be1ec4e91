package driver

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
)

// These bound the wait for bulletins, which only save time. Those of a drain's moves go out in longer laps.
const (
	gatePatience      = 300 * time.Millisecond
	drainGatePatience = time.Second
)

// gate keeps a move open until every host has been told that it began. From then on senders reach the
// target directly, so the source may die the instant the move commits without losing a packet. No stream
// waits here: the task already runs on the target.
//
// The wait for one router to know of the move has no bound. If none did, and the source were switched off,
// nobody could tell a sender where the task is.
type gate struct {
	gated [schedule.Classes][]gatedWord // by move
	wake  timer.Timer
}

type gatedWord struct {
	*state.MoveReport
	giveUp time.Time
}

// closeMove proposes a word that settles its move.
func (l *leader) closeMove(now time.Time, w *state.MoveReport) {
	l.words[w.Move] = true
	if w.Verdict(l.m) != state.Committed {
		l.proposeWord(now, w)
		return
	}
	c, word := schedule.Single, gatedWord{MoveReport: w, giveUp: now.Add(gatePatience)}
	if l.m.Move(w.Move).Drain != (state.Key{}) {
		c, word.giveUp = schedule.Drained, now.Add(drainGatePatience)
		l.scheduler.Arrived(now, w.Move, w.Frozen)
	}
	i, _ := slices.BinarySearchFunc(l.gated[c], w.Move, func(g gatedWord, id addr.Revision) int { return cmp.Compare(g.Move, id) })
	l.gated[c] = slices.Insert(l.gated[c], i, word)
}

func (l *leader) proposeWord(now time.Time, w *state.MoveReport) {
	done := func(now time.Time, _ state.Outcome, _ error) {
		delete(l.words, w.Move)
		if mv := l.m.Move(w.Move); mv != nil { // it closed nothing, so the hosts must speak again
			l.reviewSoon(now, mv.From, mv.To)
		}
	}
	// The verdict may have changed while the word waited at the gate.
	// An abort may have a frozen task waiting, and a single move has a caller.
	if w.Verdict(l.m) == state.Committed && l.m.Move(w.Move).Drain != (state.Key{}) && l.scheduler.StartsSoon(now) {
		l.proposeBy(now.Add(rideDelay), w, done)
	} else {
		l.propose(w, done)
	}
}

func (l *leader) openGate(now time.Time) {
	for c, gated := range l.gated {
		if len(gated) == 0 {
			continue
		}
		announced, routable := l.announced(now, schedule.Class(c)), l.routable(now)
		for len(gated) > 0 && gated[0].Move <= routable && (gated[0].Move <= announced || !now.Before(gated[0].giveUp)) {
			l.proposeWord(now, gated[0].MoveReport)
			gated = gated[1:]
		}
		if l.gated[c] = gated; len(gated) > 0 {
			l.wakeAt(&l.wake, now.Add(routerPoll))
		}
	}
}

// announced is told, but for the routers in reach only: a commit does not wait for the hosts of one that has died.
func (d *Driver) announced(now time.Time, c schedule.Class) addr.Revision {
	all := d.m.Feed().Revision()
	for _, r := range d.routers {
		if r.inReach(now) {
			all = min(all, r.sent(c))
		}
	}
	return all
}

// routable returns the highest revision that a router in reach has. The others catch up from that one. One that was
// removed does not count, though it runs, since hosts no longer ask it.
func (d *Driver) routable(now time.Time) (best addr.Revision) {
	if len(d.m.Feed().Routers()) == 0 {
		return d.m.Feed().Revision()
	}
	for _, r := range d.routers {
		if r.inReach(now) && slices.Contains(d.m.Feed().Routers(), r.locator) {
			best = max(best, r.Applied)
		}
	}
	return best
}
