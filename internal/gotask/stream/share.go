package stream

import (
	"time"

	"perch.example/perch/internal/base/timer"
)

// A task may have a timer on each of 131,072 streams, and shares its lane with other tasks. So its timers take turns
// with their work. Hellos have a budget too: they cost the task nothing to leave open, and each may cross a router.
const (
	// turnTimers fire in one Tick at most.
	turnTimers = 256

	// A task repeats a hello each helloGap, and saves up helloBurst of them. Each answer pays for two more, so
	// openings to peers that are back soon catch up.
	helloGap   = 2 * time.Millisecond
	helloBurst = 256
)

// hellos has the timers of the streams whose hello has had no answer.
type hellos struct {
	timers timer.Heap
	fullAt time.Duration // when the budget is whole again
}

// allowedAt returns when the budget has room for a hello.
func (h *hellos) allowedAt() time.Duration { return h.fullAt - (helloBurst-1)*helloGap }

func (h *hellos) answered() { h.fullAt -= 2 * helloGap }

func (h *hellos) deadline() time.Time {
	at := h.timers.Deadline()
	if allowed := clockTime(h.allowedAt()); !at.IsZero() && at.Before(allowed) {
		return allowed
	}
	return at
}

// heap returns the one for the stream's timer, which must be stopped before the stream is bound.
func (s *Stream) heap() *timer.Heap {
	if s.bound() {
		return &s.ep.timers
	}
	return &s.ep.hellos.timers
}

// fireTimers takes one turn.
func (e *Endpoint) fireTimers() {
	now, h := clockTime(e.clock), &e.hellos
	for n := 0; n < turnTimers && e.timers.RunFirst(now); {
		n++
	}
	for h.allowedAt() <= e.clock && h.timers.RunFirst(now) {
		h.fullAt = max(h.fullAt, e.clock) + helloGap
	}
}

// missedTimeouts returns how many more a stream would have had, if it had not waited for the budget. That wait is
// at most a lap of the task's openings, and the rest is a pause of the host.
func (s *Stream) missedTimeouts() int {
	if s.bound() {
		return 0
	}
	f, e := s.flight, s.ep
	f.waited += min(e.clock-f.retryAt, time.Duration(e.opening.len)*helloGap)
	n := f.waited / maxTimeout
	f.waited %= maxTimeout
	return int(n)
}
