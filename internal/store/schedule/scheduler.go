package schedule

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/state"
)

// GroupFor lets the starts of a few milliseconds share one round of the log. A round for each start keeps cores busy on
// every replica.
const GroupFor = 2 * time.Millisecond

// A Class is who asked for a move. Either may fill a limit that they share, and the other still gets half as much.
type Class int

// The classes.
const (
	Single Class = iota
	Drained
	Classes // how many there are
)

// News is what the routers say of their bulletins.
type News interface {
	// Room returns how many moves may be unannounced.
	Room(now time.Time) int
	// Told returns the revision up to which every host has been sent the news of a class.
	Told(now time.Time, c Class) addr.Revision
}

// A Scheduler paces all of a leader's moves.
type Scheduler struct {
	timers  *timer.Heap
	news    News
	classes [Classes]class
	network
	targets

	turns   []*Drain // those that may have moves to start
	group   timer.Timer
	groupAt time.Time // when that is due
	ranAt   time.Time
	times   *Times
}

type class struct {
	routers, network Gate
	flying           int
	logging          int
	unannounced      []addr.Revision // in order
}

// A Start is a move from its admission until its task has arrived.
type Start struct {
	*Candidate // nil for a single move
	// Target is the host that it goes to, or zero if the log is to choose. Owner.Begin finds that of its run here, if any.
	Target state.HostID

	drain *Drain
	class Class
	began time.Time
	job   *pace.Job
}

// New returns a scheduler that works by those timers, and adds all its drains' times up.
func New(timers *timer.Heap, news News, times *Times) *Scheduler {
	s := &Scheduler{timers: timers, news: news, times: times, network: newNetwork(), targets: newTargets()}
	s.group.Fire = s.run
	for c := range Classes {
		own, other := &s.classes[c], &s.classes[Drained-c]
		own.routers = Gate{limit: Routers, room: func(now time.Time) int {
			return share(news.Room(now), s.untold(now, c), s.untold(now, Drained-c))
		}}
		own.network = Gate{limit: Network, room: func(now time.Time) int {
			switch {
			case c == Single:
				return share(max(s.limiter.Limit(now), manyFlying), own.flying, other.flying)
			case s.next.After(now):
				return 0
			}
			return share(s.limiter.Limit(now), own.flying, other.flying)
		}}
	}
	return s
}

// share returns a class's room in a limit of some size.
func share(size, own, other int) int { return max(size-other, size/2) - own }

func (s *Scheduler) untold(now time.Time, c Class) int {
	moves := &s.classes[c].unannounced
	if len(*moves) > 0 {
		for told := s.news.Told(now, c); len(*moves) > 0 && (*moves)[0] <= told; {
			*moves = (*moves)[1:]
		}
	}
	return len(*moves) + s.classes[c].logging
}

// Admits reports whether a single move may begin.
func (s *Scheduler) Admits(now time.Time) bool {
	return firstShut(now, &s.classes[Single].routers, &s.classes[Single].network) == nil
}

// Admit counts a single move that is about to be proposed.
func (s *Scheduler) Admit(now time.Time) *Start {
	start := &Start{class: Single}
	s.depart(now, start)
	return start
}

func (s *Scheduler) depart(now time.Time, start *Start) {
	start.began, start.job = now, s.limiter.Begin(now)
	s.classes[start.class].flying++
	s.countLogging(start, 1)
}

func (s *Scheduler) countLogging(start *Start, n int) {
	s.classes[start.class].logging += n
	if start.drain == nil {
		return
	}
	s.choose(start, n)
	for _, g := range []*Gate{&start.drain.parallel, &start.Source.Gate, start.Group} {
		if g != nil {
			g.logging += n
		}
	}
}

// Logged takes the log's answer to a start: its move, or nil if none is open. Ordered must then follow for a move.
func (s *Scheduler) Logged(now time.Time, start *Start, mv *state.Move) {
	s.countLogging(start, -1)
	if mv == nil {
		s.dropFlight(now, start)
	} else {
		c := &s.classes[start.class]
		c.unannounced = append(c.unannounced, mv.ID)
	}
	d := start.drain
	if d == nil {
		return
	}
	if mv != nil {
		s.expect(start, mv)
	}
	d.Wake(now, &start.Source.Gate)
	d.Wake(now, start.Group)
}

func (s *Scheduler) runBy(at time.Time) {
	at = latest(at, s.ranAt.Add(GroupFor))
	if !s.group.Pending() || at.Before(s.groupAt) {
		s.groupAt = at
		s.timers.Set(&s.group, at)
	}
}

// run begins the moves that are due, one for each drain in turn.
func (s *Scheduler) run(now time.Time) {
	s.ranAt = now
	total := 0
	for _, d := range s.turns {
		total += d.owner.Terms().Total
	}
	needed := int(time.Duration(total) * s.flight.value / restsInAll)
	s.limiter.SetLeast(min(max(needed, s.classes[Single].flying, fewFlying), manyFlying))
	var waiting []*Drain
	for len(s.turns) > 0 {
		d := s.turns[0]
		s.turns[0], s.turns = nil, s.turns[1:]
		if d.hasReady() && d.binding(now) == None {
			d.startNext(now)
			s.turns = append(s.turns, d)
		} else {
			waiting = append(waiting, d)
		}
	}
	for _, d := range waiting {
		d.inTurns = false
		d.Kick(now)
	}
}

// StartsSoon reports whether a drain is about to need a round of the log, which commits can share.
func (s *Scheduler) StartsSoon(now time.Time) bool {
	return s.group.Pending() && s.groupAt.Sub(now) < 2*GroupFor
}
