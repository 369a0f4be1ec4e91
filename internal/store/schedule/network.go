package schedule

import (
	"time"

	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
)

const (
	// Moves may wait in the log, on a link, in a host or in a router's feed for as long again as the way takes, up to
	// HarmlessWait. A quick way that has slowed by more is close to giving out, and a caller's move passes it three times.
	HarmlessWait = 20 * time.Millisecond
	// The way's idle time is measured with fewFlying moves, since more would already queue. Up to manyFlying may be in flight
	// whatever has been measured: single ones always, and drains' if their starts would otherwise take over restsInAll.
	fewFlying, manyFlying = 16, 64
	// usualOver is about how many moves say what is usual.
	usualOver = 16
	// keptTrips of the latest round trips between hosts are dealt out to flights in turn.
	keptTrips = 64
	// A flight or a round trip that takes paused met a host that had stopped, and shows nothing about the way.
	paused = 250 * time.Millisecond
	// After a lull, the next moves may well be between other hosts.
	lull = time.Second
)

// network sizes the limit of that name. A flight lasts from a move's admission until its two hosts have their orders and
// the routers its begin, and then for a round trip between hosts, as lately reported: the leader's own datagrams do not
// meet the queues that tasks' packets do. It leaves out the rest of the handoff, whose length is the task's affair.
type network struct {
	limiter pace.Limiter

	usual   time.Duration
	usualAt time.Time

	trips        []time.Duration // a ring
	heard, dealt int
	usualTrip    average
	quickestTrip time.Duration // the least of those averages, since moves last paused
	tripAt       time.Time

	flight average
	next   time.Time // of the next drained start
}

func newNetwork() network { return network{limiter: pace.Limiter{Alike: true, Least: manyFlying}} }

// Usual returns how long moves' orders have been taking, and when that was last measured.
func (n *network) Usual() (time.Duration, time.Time) { return n.usual, n.usualAt }

// HearTrip takes a host's round trip to another, or zero.
func (n *network) HearTrip(now time.Time, trip time.Duration) {
	if trip <= 0 || trip >= paused {
		return
	}
	if len(n.trips) < keptTrips {
		n.trips = append(n.trips, 0)
	}
	n.trips[n.heard%keptTrips], n.heard = trip, n.heard+1
	if now.Sub(n.tripAt) >= lull {
		n.usualTrip = average{}
	}
	n.usualTrip.add(trip)
	n.tripAt = now
	if n.usualTrip.count < averagedOver/2 || n.usualTrip.value < n.quickestTrip {
		n.quickestTrip = n.usualTrip.value
	}
}

// space spreads a limit's worth of drains' starts over a little less than a flight. Flights that began together would
// land together, so the same burst would come round for ever, and every burst is a stall.
func (n *network) space(now time.Time) {
	gap := n.flight.value * 4 / 5 / time.Duration(n.limiter.Limit(now))
	n.next = latest(n.next, now.Add(-2*GroupFor)).Add(gap)
}

func (s *Scheduler) dropFlight(now time.Time, start *Start) {
	s.limiter.Drop(now, start.job)
	s.classes[start.class].flying--
}

// Ordered says that a move's hosts have their orders and the routers its begin, or were given up on.
func (s *Scheduler) Ordered(now time.Time, start *Start) {
	took := now.Sub(start.began)
	if took >= paused {
		s.dropFlight(now, start)
		return
	}
	s.usual, s.usualAt = s.usual+(took-s.usual)/usualOver, now
	land := func(now time.Time) {
		s.flight.add(now.Sub(start.began))
		s.limiter.Finish(now, start.job, 0)
		s.limiter.Harmless = min(s.limiter.Quickest(), HarmlessWait)
		s.classes[start.class].flying--
	}
	if len(s.trips) == 0 {
		land(now)
		return
	}
	s.dealt++
	s.timers.Set(&timer.Timer{Fire: land}, now.Add(s.trips[s.dealt%len(s.trips)]))
}
