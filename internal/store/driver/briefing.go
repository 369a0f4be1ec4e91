package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A drain starts a source's tasks once it has a fresh wire.Room from that host. A Room says that the tasks have sizes, without
// which their moves would all open at once, to targets that may lack the room. It also says which tasks are the busiest.

const (
	// roomLife is as long as a host waits before it measures again.
	roomLife = time.Second
	// roomTimeout bounds the wait, since the Room may be lost, and a host whose mover checks no tasks never sends one.
	roomTimeout = 500 * time.Millisecond
)

// A briefing is a drain's wait for a source's Room.
type briefing struct {
	stage   briefingStage
	timeout timer.Timer
}

type briefingStage uint8

const (
	unbriefed briefingStage = iota
	// The leader has had no Room from the host. The wait has no bound until the host answers, since it could move nothing anyway.
	awaitingReport
	awaitingRoom
	briefed
)

// awaitsBriefing reports whether a task must wait for its source's Room, and is then offered when that has come.
func (r *drainer) awaitsBriefing(task addr.ID, on *state.Host) bool {
	s, room := r.source(on.ID), r.roomOf(on)
	if s.briefing.stage == briefed {
		return false
	}
	mayHaveSize := r.measured(task, on) || room == nil && r.m.Kind(task) == wire.NamespaceKind
	if !mayHaveSize {
		return false
	}
	if s.briefing.stage != unbriefed {
		return true
	}
	if room != nil && r.now.Sub(room.sentAt) < roomLife {
		s.briefing.stage = briefed
		return false
	}
	r.unanswered++ // so that other sources' tasks pass none that the plan puts before them
	r.contact(r.now, on)
	s.briefing.stage = awaitingReport
	if room != nil {
		r.boundBriefing(r.now, s)
	}
	return true
}

// boundBriefing begins the time limit of a wait that has none yet.
func (r *drainer) boundBriefing(now time.Time, s *source) {
	if b := &s.briefing; b.stage == awaitingReport {
		b.stage, b.timeout.Fire = awaitingRoom, func(now time.Time) { r.endBriefing(now, s) }
		r.timers.Set(&b.timeout, now.Add(roomTimeout))
	}
}

func (b *briefing) underWay() bool { return b.stage == awaitingReport || b.stage == awaitingRoom }

// endBriefing offers the tasks that have waited, if any have.
func (r *drainer) endBriefing(now time.Time, s *source) {
	if !s.briefing.underWay() {
		return
	}
	s.briefing.stage = briefed
	r.timers.Stop(&s.briefing.timeout)
	r.unanswered--
	if r.ended || r.drain.Ended {
		return
	}
	for _, task := range r.busiestFirst(s.host) {
		if !r.queue.Has(task) {
			r.offer(task)
		}
	}
	r.queue.Kick(now)
}

// busiestFirst returns a host's tasks in the order in which a drain offers them.
func (l *leader) busiestFirst(h *state.Host) []addr.ID {
	tasks, room := l.m.TasksOn(h), l.roomOf(h)
	if room == nil || len(room.busiest) == 0 {
		return tasks
	}
	rank := func(task addr.ID) int {
		if place := slices.Index(room.busiest, task); place >= 0 {
			return place
		}
		return len(room.busiest)
	}
	slices.SortStableFunc(tasks, func(a, b addr.ID) int { return rank(a) - rank(b) })
	return tasks
}
