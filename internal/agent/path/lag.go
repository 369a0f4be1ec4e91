package path

import (
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// A lane that is behind its input lives in the past. What it has yet to read is no sign of silence, and a copy that came
// before its answer left is no sign that the answer was lost. So it judges both by when packets reached the host.

// lag returns how far the lane is behind its input.
func (l *Lane) lag(now time.Time) time.Duration {
	if l.path.lag == nil {
		return 0
	}
	return l.path.lag(l.index, now)
}

// waits are the timers that end a wait for an answer. One fires only when the lane has read all that came before its time.
type waits struct {
	timer.Heap
	notBefore time.Time // the next look, while the lane is behind
}

// lookAgainAfter keeps a lane from spinning on a wait that is due, while another thread works off its input.
const lookAgainAfter = time.Millisecond

func (w *waits) run(now time.Time, lag time.Duration) {
	w.RunUpTo(now.Add(-lag), now)
	if lag > 0 {
		w.notBefore = now.Add(lookAgainAfter)
	}
}

func (w *waits) deadline() time.Time {
	due := w.Deadline()
	if !due.IsZero() && due.Before(w.notBefore) {
		return w.notBefore
	}
	return due
}

// arrivalOf returns the clock's reading when a packet that the peer is hearing reached the host.
func (p *peer) arrivalOf(m *wire.Data) tick { return p.active - ticks(m.Waited) }

// crossed reports whether a packet is a copy that came before the answer to its original had left.
func (p *peer) crossed(m *wire.Data) bool {
	if m.Waited < echoDelay && !p.queued() || m.Flags&wire.FlagBare != 0 || !p.window.has(m.Number) {
		return false
	}
	return len(p.undelivered) > 0 || p.isOwed() || p.sent > p.arrivalOf(m)
}

// backlog returns how long a new request waits at this lane.
func (l *Lane) backlog(now time.Time) time.Duration {
	return max(l.lag(now), l.intake.wait(now), l.outlets.wait(now))
}
