package stream

import "time"

const (
	// A task with fewer streams, or fewer segments, has a checkpoint that one round trip carries.
	worthHurrying = 128
	// hurryFor covers the wait for a turn to freeze. It costs one more acknowledgement for each segment.
	hurryFor = 500 * time.Millisecond
	// hurryTurn streams are looked at in one Tick.
	hurryTurn = 128
)

// hurry is an endpoint's wish to be acknowledged at once.
type hurry struct {
	until   time.Duration
	probing bool
	next    key // the first stream that has yet to be looked at
}

// Hurry is for a task that will soon be saved. Peers hold their acknowledgements back, so most streams of a busy task keep a
// segment that has long arrived, and those would be most of its checkpoint. Hurry asks for the acknowledgements, from the next
// Tick on, and reports whether there are enough to be worth waiting for.
func (e *Endpoint) Hurry() bool {
	if min(e.streams.len, e.segments) < worthHurrying {
		return false
	}
	e.hurry = hurry{until: e.clock + hurryFor, probing: true}
	return true
}

// probeUnacknowledged takes one turn.
func (e *Endpoint) probeUnacknowledged() {
	c := e.streams.from(e.hurry.next)
	for n := 0; n < hurryTurn && c.more(); n++ {
		s := c.pop().value
		if e.hurry.next = s.key.next(); s.flight != nil && s.flight.inPipe > 0 && s.is(established) {
			s.touch()
			s.sendAck(flagProbe)
		}
	}
	e.hurry.probing = c.more()
}
