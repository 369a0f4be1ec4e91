package driver

import (
	"slices"
	"time"

	"perch.example/perch/internal/wire"
)

const (
	// speedPeriod is the least time over which a host's speed is measured.
	speedPeriod = time.Second
	// A speed is known after at least fewestPeriods, and at most mostPeriods.
	fewestPeriods, mostPeriods = 3, 600
	// Between those, it is watched for one part in watchedShare of the time that is left. A mover sends little while it copies
	// small files, and taking that for a slow link costs a task its memory.
	watchedShare = 10
)

// A speed is how fast a host delivers its moves' state. It is the best of the last periods, since a move also waits for its mover.
type speed struct {
	rates []float64 // in bytes a second, latest last
	sent  uint64    // when the period began
	since time.Time // zero unless a copy has been under way since
	last  time.Time // when the last period ended
}

func (s *speed) hear(now time.Time, m *wire.Room) {
	switch period := now.Sub(s.since); {
	case !slices.ContainsFunc(m.Copies, func(c wire.Copy) bool { return c.Sent > 0 && c.Left > 0 }):
		s.since = time.Time{}
	case s.since.IsZero() || m.Sent < s.sent:
		s.sent, s.since = m.Sent, now
	case period >= speedPeriod && m.Sent > s.sent:
		s.rates = append(s.rates[max(len(s.rates)+1-mostPeriods, 0):], float64(m.Sent-s.sent)/period.Seconds())
		s.sent, s.since, s.last = m.Sent, now, now
	}
}

// rate returns bytes a second, or false if too little has been measured for a deadline that is so far away.
func (s *speed) rate(left time.Duration) (float64, bool) {
	periods := min(max(int(left/watchedShare/speedPeriod), fewestPeriods), mostPeriods)
	if len(s.rates) < periods {
		return 0, false
	}
	return slices.Max(s.rates[len(s.rates)-periods:]), true
}

// forget is for when the host's targets or its cap have changed.
func (s *speed) forget() { s.rates, s.since = nil, time.Time{} }

// flows reports whether the host has lately delivered anything, or has not been watched for long enough to tell.
func (s *speed) flows(now time.Time) bool { return now.Sub(latest(s.last, s.since)) < rateMemory }
