package driver

import (
	"slices"
	"time"

	"perch.example/perch/internal/wire"
)

// speedPeriod is the least time over which a host's speed is measured.
const speedPeriod = time.Second

// A speed is how fast a host delivers its moves' state. It is the best of the last periods, since a move also waits for its mover.
type speed struct {
	rates [3]float64 // in bytes a second, latest first
	sent  uint64     // when the period began
	since time.Time  // zero unless a copy has been under way since
	last  time.Time  // when the last period ended
}

func (s *speed) hear(now time.Time, m *wire.Room) {
	switch period := now.Sub(s.since); {
	case !slices.ContainsFunc(m.Copies, func(c wire.Copy) bool { return c.Sent > 0 && c.Left > 0 }):
		s.since = time.Time{}
	case s.since.IsZero() || m.Sent < s.sent:
		s.sent, s.since = m.Sent, now
	case period >= speedPeriod && m.Sent > s.sent:
		copy(s.rates[1:], s.rates[:])
		s.rates[0], s.sent, s.since, s.last = float64(m.Sent-s.sent)/period.Seconds(), m.Sent, now, now
	}
}

// rate returns bytes a second, or false if too little has been measured.
func (s *speed) rate() (float64, bool) { return slices.Max(s.rates[:]), slices.Min(s.rates[:]) > 0 }

// flows reports whether the host has lately delivered anything, or has not been watched for long enough to tell.
func (s *speed) flows(now time.Time) bool { return now.Sub(latest(s.last, s.since)) < rateMemory }
