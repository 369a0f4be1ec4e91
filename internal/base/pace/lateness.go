package pace

import "time"

// latenessLasts is how long a mean is believed without another late timer.
const latenessLasts = time.Second

// Lateness tells whether a node is starved of CPU, by how long its timers usually wait for their turn. It takes
// several late ones, so a pause does not count.
type Lateness struct {
	// Above is the usual wait of a starved node.
	Above time.Duration

	mean time.Duration
	at   time.Time
}

// Note takes the deadline that the node had as it was called.
func (l *Lateness) Note(now, deadline time.Time) {
	if !deadline.IsZero() && deadline.Before(now) {
		if now.Sub(l.at) > latenessLasts {
			l.mean = 0
		}
		l.mean, l.at = l.mean+(min(now.Sub(deadline), 4*l.Above)-l.mean)/8, now
	}
}

// Starved returns the usual wait, or zero if the node has CPU enough.
func (l *Lateness) Starved(now time.Time) time.Duration {
	if l.mean < l.Above || now.Sub(l.at) > latenessLasts {
		return 0
	}
	return l.mean
}
