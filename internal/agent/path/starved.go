package path

import (
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
)

// To a host that is short of CPU every peer looks silent, since their answers wait in its own sockets. It may hear too
// little to find a jam, but its timers tell it.

// A starvation is a host's. Its methods may run in parallel.
type starvation struct{ until atomic.Uint64 }

func (s *starvation) holds(clock tick) bool { return clock < s.until.Load() }

// judgeTimers comes before they run. Like a backoff, it seldom writes.
func (l *Lane) judgeTimers(now time.Time) {
	if l.lateness.Note(now, l.timers.Deadline()); l.lateness.Starved(now) > 0 {
		if s, clock := &l.path.starvation, l.path.clock.read(now); !s.holds(clock + ticks(jamLasts-clockSlack)) {
			s.until.Store(clock + ticks(jamLasts))
		}
	}
}

func (l *Lane) starved(clock tick) bool { return l.path.starvation.holds(clock) }

// A queue is what a lane has seen of the wait of its packets. It counts once all have been late for jamAfter, so
// neither a straggler nor the end of a pause makes one.
type queue struct {
	since, at tick // when the first and the last of the late ones came; since is zero after a prompt one
	took      time.Duration
}

// note takes a new packet that came straight.
func (q *queue) note(clock tick, took time.Duration) {
	switch {
	case took <= jamDelay:
		q.since = 0
	case q.since == 0 || clock >= q.at+ticks(jamLasts):
		q.since = clock
	}
	q.at, q.took = clock, took
}

// delay returns how long packets wait, or zero if there is no lasting queue.
func (q *queue) delay(clock tick) time.Duration {
	if q.since == 0 || q.at < q.since+ticks(jamAfter) || clock >= q.at+ticks(jamLasts) {
		return 0
	}
	return q.took
}

// overrun counts as a jam of the lane's tasks. The host's own ends at any prompt packet, and other lanes may have those.
func (l *Lane) overrun(clock tick) bool { return l.starved(clock) && l.queue.delay(clock) > 0 }

// Overrun implements handoff.Path.
func (p *Path) Overrun(now time.Time) bool {
	clock := p.clock.read(now)
	return slices.ContainsFunc(p.lanes, func(l *Lane) bool { return l.overrun(clock) })
}

func (t *slot) Congestion(now time.Time, to addr.ID) time.Duration {
	l := t.lane
	clock, p := l.path.clock.read(now), t.peers.byID.Get(to)
	var least time.Duration
	if l.path.jam.holds(clock) || l.starved(clock) {
		least = max(starvedAbove, l.queue.delay(clock))
	}
	if p != nil && p.jammed(clock) {
		least = max(least, jamDelay)
	}
	return least
}
