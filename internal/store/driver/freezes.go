package driver

import (
	"time"

	"perch.example/perch/internal/store/state"
)

// sourceWordTimeout is how long a target's refusal waits for the source's word. It covers the 2 s for which a source waits
// for its task to run again.
const sourceWordTimeout = 3 * time.Second

// awaitsSource reports whether a target's refusal should not yet close its move. Only the source knows how long the task
// was frozen. It hears of the refusal from the target, or has the same order to cancel, so the wait delays no thaw.
func (l *leader) awaitsSource(now time.Time, w *state.MoveReport, mayHaveFrozen bool) bool {
	mv := l.m.Move(w.Move)
	if !mayHaveFrozen || w.Host != mv.To || w.Verdict(l.m) != state.Aborted || l.silent(l.m.Host(mv.From)) {
		return false
	}
	if _, waits := l.refusedAt[w.Move]; !waits {
		l.refusedAt[w.Move] = now
	}
	return now.Sub(l.refusedAt[w.Move]) < sourceWordTimeout
}

func (l *leader) countFreeze(mv state.ClosedMove) {
	delete(l.refusedAt, mv.ID)
	if mv.Frozen > 0 && !mv.Cold() {
		l.stats.FreezeTimes.Observe(mv.Frozen)
	}
	if mv.OverLimit {
		l.stats.LongFreezes++
		l.logger.Warn("a move has frozen its task for longer than its limit", "move", mv.ID, "task", mv.Task.ID, "name", l.m.Name(mv.Task.ID),
			"tenant", l.m.Tenant(mv.Task.ID), "from", l.m.Host(mv.From).Name, "frozen", mv.Frozen, "committed", mv.Status == state.Committed)
	}
}
