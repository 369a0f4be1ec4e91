package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func (l *leader) report(now time.Time, from addr.Locator, r *wire.Report) {
	h := l.m.HostAt(from)
	if h == nil || h.Incarnation != r.Incarnation {
		if l.givenUp(from, r.Incarnation) {
			l.stats.Fenced++
			l.sender.Send(from, wire.Fence(r.Incarnation, l.m.Feed().Revision()))
		} else if !r.Old { // a host of a lost history may take its predecessor's fence for the roll call, and never ask
			l.seek(from, r.Incarnation)
		}
		return
	}
	if !l.admitRelease(now, h, r) {
		return
	}
	counted := h.Uncounted == 0 && l.recovery == nil
	if counted && r.Applied > h.LastOrder() { // it has obeyed commits that this replica lacks
		l.challenge(l.m.Feed().Revision() + census.Margin)
		return
	}
	if c := l.claims[h.ID]; c != nil && r.Challenge == c.challenge {
		c.answered = len(c.claimants)
	}
	if !r.Old { // which would pass for the host's present quiet
		k := l.link(now, h)
		if counted && r.Applied < k.acked && k.asked.IsZero() { // it may have gone back in time; see Orders.NoGap
			l.contact(now, h)
			return
		}
		l.accounted(now, from)
		l.heard(now, k, r)
		l.stuck.hear(now, h.ID, r.Stuck)
		l.scheduler.HearTrip(now, r.Trip)
	}
	for _, mv := range r.Moves {
		if l.words[mv.Move] {
			continue
		}
		switch w := l.m.NewWord(h, r, mv); {
		case w.Verdict(l.m) != state.Open:
			if !l.awaitsSource(now, w, mv.Frozen > 0) {
				l.closeMove(now, w)
			}
		case w.IsNews(l.m) && !l.noting[w.Move]:
			l.noting[w.Move] = true
			l.propose(w, func(time.Time, state.Outcome, error) { delete(l.noting, w.Move) })
		}
	}
	for _, drain := range h.Drains() {
		if dr := l.drains[drain]; dr != nil {
			s := dr.source(h.ID)
			dr.checkSafe(now, s)
			if !r.Old {
				dr.hearSource(now, s, r)
			}
		}
	}
	for _, t := range r.Failed {
		f := &state.Failed{Host: h.ID, Incarnation: r.Incarnation, Task: t.ID, Epoch: t.Epoch}
		if !l.failed[f.Task] && f.Applies(l.m) {
			l.failed[f.Task] = true
			l.propose(f, func(time.Time, state.Outcome, error) { delete(l.failed, f.Task) })
		}
	}
}

func (l *leader) closed(now time.Time, mv state.ClosedMove) {
	from, to := l.m.Host(mv.From), l.m.Host(mv.To)
	switch mv.Status {
	case state.Committed:
		l.stats.Committed++
		l.stats.MoveTimes.Observe(l.m.Since(mv.Begun))
	case state.Aborted:
		l.stats.Aborted++
		l.logger.Debug("move aborted", "move", mv.ID, "task", mv.Task.ID, "from", from.Name, "to", to.Name, "cause", mv.Detail)
	default:
		l.stats.Lost++
		l.logger.Warn("task lost in mid-move", "move", mv.ID, "task", mv.Task.ID, "from", from.Name, "to", to.Name, "cause", mv.Detail)
	}
	l.countFreeze(mv)
	l.judgeTarget(now, mv)
	l.moveClosed(now, mv)
}
