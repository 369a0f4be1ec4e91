package handoff

import "time"

const (
	// A host whose timers are usually this late is far short of CPU.
	starvedAbove = 4 * time.Millisecond
	// latenessLasts is how long that is believed without another late timer.
	latenessLasts = time.Second
)

// lateness is how long the keeper usually waits for its turn. On a starved host it makes up the round trips, so they say
// nothing of the link. Holding a transfer back then relieves nobody, and only moving tasks away does.
type lateness struct {
	mean time.Duration
	at   time.Time
}

// note takes the deadline that the keeper had as it was called.
func (l *lateness) note(now, deadline time.Time) {
	if !deadline.IsZero() && deadline.Before(now) {
		if now.Sub(l.at) > latenessLasts {
			l.mean = 0
		}
		l.mean, l.at = l.mean+(min(now.Sub(deadline), 4*starvedAbove)-l.mean)/8, now
	}
}

// starved returns the usual wait, or zero if the host has CPU enough.
func (l *lateness) starved(now time.Time) time.Duration {
	if l.mean < starvedAbove || now.Sub(l.at) > latenessLasts {
		return 0
	}
	return l.mean
}
