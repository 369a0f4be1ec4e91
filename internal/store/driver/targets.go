package driver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"perch.example/perch/internal/store/state"
)

const (
	// A host that spoils a move is chosen last for firstShun, and twice as long each time that it spoils
	// another after that, up to lastShun. One move that commits there clears it.
	firstShun = 2 * time.Second
	lastShun  = 5 * time.Minute
	// Its failures are remembered, and it is named, for failureMemory after the last.
	failureMemory = 2 * lastShun
)

// A FailingTarget is a host at which every recent move has failed.
type FailingTarget struct {
	Host     *state.Host
	Failures int
	Detail   string // of the last

	incarnation uint64
	last        time.Time
	shun        time.Duration
}

func (f *FailingTarget) current(now time.Time) bool {
	return !f.Host.Off && f.Host.Incarnation == f.incarnation && now.Sub(f.last) < failureMemory
}

// judgeTarget steers new tasks away from a host that has spoiled a move.
func (l *leader) judgeTarget(now time.Time, mv state.ClosedMove) {
	h := l.m.Host(mv.To)
	f := l.failing[h.ID]
	switch {
	case mv.TargetGone:
		delete(l.failing, h.ID)
	case mv.Status == state.Committed && f != nil:
		delete(l.failing, h.ID)
		l.shun(now, h, 0)
	case mv.Cause.BlamesTarget():
		if f == nil || !f.current(now) {
			f = &FailingTarget{Host: h, incarnation: h.Incarnation, shun: firstShun}
			l.failing[h.ID] = f
		} else if mv.Cause != state.TargetSilent && now.Sub(f.last) >= firstShun {
			// Moves that fail together count once. Silence needs no memory, since the leader hears it end.
			f.shun = min(2*f.shun, lastShun)
		}
		f.Failures++
		f.Detail, f.last = mv.Detail, now
		l.shun(now, h, f.shun)
	}
}

// shun has a host chosen last for a while.
func (l *leader) shun(now time.Time, h *state.Host, d time.Duration) {
	if !h.Off {
		k := l.link(now, h)
		k.shunned = now.Add(d)
		l.record(now, k)
	}
}

// FailingTargets returns them by name. Only the leader knows of any.
func (d *Driver) FailingTargets(now time.Time) []FailingTarget {
	if d.leader == nil {
		return nil
	}
	maps.DeleteFunc(d.leader.failing, func(_ state.HostID, f *FailingTarget) bool { return !f.current(now) })
	var all []FailingTarget
	for _, f := range d.leader.failing {
		all = append(all, *f)
	}
	slices.SortFunc(all, func(a, b FailingTarget) int { return cmp.Compare(a.Host.Name, b.Host.Name) })
	return all
}
