package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

func (l *leader) report(now time.Time, from addr.Locator, r *wire.Report) {
	h := l.m.HostAt(from)
	if h == nil || h.Incarnation != r.Incarnation {
		// An incarnation is the revision of its registration. One above ours is newer than this
		// leader; any other that is not current is gone for good.
		if r.Incarnation <= l.m.Revision() {
			l.stats.Fenced++
			l.fence(state.Ghost{Locator: from, Incarnation: r.Incarnation})
		}
		return
	}
	if !r.Old { // which would pass for the host's present quiet
		l.heard(now, l.link(now, h), r)
	}
	for _, mv := range r.Moves {
		w := &state.Word{Move: mv.Move, Host: h.ID, Incarnation: r.Incarnation, State: mv.State, Applied: r.Applied}
		if !l.words[w.Move] && w.Verdict(l.m) != state.Open {
			l.closeMove(now, w)
		}
	}
	for _, drain := range h.Drains() {
		if dr := l.drains[drain]; dr != nil {
			dr.checkSafe(now, dr.source(h.ID))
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
	holder := from
	switch mv.Status {
	case state.Committed:
		l.stats.Committed++
		l.stats.MoveTimes.Observe(l.Age(now, mv.Move))
		holder = to
	case state.Aborted:
		l.stats.Aborted++
		l.logger.Debug("move aborted", "move", mv.ID, "task", mv.Task.ID, "from", from.Name, "to", to.Name)
		if !mv.TargetGone {
			l.shun(now, to)
		}
	default:
		l.stats.Lost++
		l.logger.Warn("task lost in mid-move", "move", mv.ID, "task", mv.Task.ID, "from", from.Name, "to", to.Name)
	}
	for _, drain := range holder.Drains() {
		if r := l.drains[drain]; r != nil && mv.Status != state.Lost {
			r.backOff(now, r.source(holder.ID), mv.Task.ID)
		}
	}
}

const (
	// A ghost is called at an eighth of its age, within these bounds.
	ghostSoonest      = 50 * time.Millisecond
	ghostLatest       = time.Minute
	inheritedGhostAge = 8 * time.Second
	// Calls that are over a second apart come in threes, or one lost datagram would leave old copies running for a minute.
	ghostRepeats = 3
)

// A ghost is an incarnation that was declared gone and may only be cut off. Hosts speak when
// spoken to, so the leader keeps calling it, ever more rarely.
type ghost struct {
	state.Ghost
	timer timer.Timer
	calls int
}

func (l *leader) haunt(now time.Time, h *state.Host, age time.Duration) {
	if g := l.ghosts[h.ID]; g != nil {
		if g.Ghost == h.Ghost {
			return
		}
		l.timers.Stop(&g.timer)
		delete(l.ghosts, h.ID)
	}
	if h.Ghost == (state.Ghost{}) {
		return
	}
	g, since := &ghost{Ghost: h.Ghost}, now.Add(-age)
	g.timer.Fire = func(now time.Time) {
		if l.m.HostAt(g.Locator) == nil {
			l.fence(g.Ghost)
			wait := min(max(now.Sub(since)/8, ghostSoonest), ghostLatest)
			if wait > time.Second {
				if g.calls++; g.calls%ghostRepeats != 0 {
					wait = ghostSoonest
				}
			}
			l.timers.Set(&g.timer, now.Add(l.jitter(wait)))
		}
	}
	l.ghosts[h.ID] = g
	l.timers.Set(&g.timer, now.Add(time.Duration(l.rand.Int64N(int64(age/8)+1))))
}

// fence stops an incarnation by naming a higher one. A successor at the same locator is at least
// that high, so it ignores the message or takes it for a probe.
func (l *leader) fence(g state.Ghost) {
	l.sender.Send(g.Locator, &wire.Orders{Incarnation: g.Incarnation + 1, First: 1})
}
