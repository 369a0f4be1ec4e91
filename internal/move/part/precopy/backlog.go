package precopy

import "time"

const (
	// mostHeld is the most time for which a thread that waits for work is held between two of its sleeps. So that is also the
	// most by which a throttle delays a request.
	mostHeld = 20 * time.Millisecond
	// A thread that has then run for catchUpTimeout, and has still not slept, is taken to have work of its own after all.
	catchUpTimeout = time.Second
	// A thread has work of its own if it has been runnable for busyShare of the time, in stretches of over longStretch. A server
	// on a crowded host is runnable as much, but sleeps far more often.
	busyShare, longStretch = 0.8, 10 * time.Millisecond
)

// A backlog decides whether a throttle may hold one thread.
//
// Holding a thread that computes makes it write less. Holding a server does not slow its clients: their requests queue, and
// every later one waits behind them, a liveness probe too. That delay is longer than the part of the freeze that it saves.
// So a thread that waits for work is held again only once it has slept, which shows that it has caught up.
type backlog struct {
	hasOwnWork bool
	sleeps     uint64        // that the thread will have counted at the next look, unless it sleeps by itself
	held       time.Duration // since it last slept
	heldAt     time.Time     // last
}

// newBacklog judges a thread by what it has done between two looks, before any hold.
func newBacklog(first, now usage) *backlog {
	runnable, sleeps := now.runnable-first.runnable, now.sleeps-first.sleeps
	isBusy := runnable.Seconds() >= busyShare*now.at.Sub(first.at).Seconds()
	return &backlog{hasOwnWork: isBusy && runnable > longStretch*time.Duration(sleeps), sleeps: now.sleeps}
}

// admitHold reports whether the thread may be held for a time, and then counts that it is.
func (b *backlog) admitHold(now usage, hold time.Duration) bool {
	if now.sleeps > b.sleeps {
		b.held = 0
	}
	b.sleeps = now.sleeps
	if !b.hasOwnWork && b.held+hold > mostHeld {
		if now.at.Sub(b.heldAt) < catchUpTimeout {
			return false
		}
		b.hasOwnWork = true
	}
	b.held, b.heldAt = b.held+hold, now.at
	b.sleeps++ // The kernel counts the stop as one.
	return true
}
