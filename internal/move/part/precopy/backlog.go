package precopy

import "time"

const (
	// mostHeld is the most time for which a thread that waits for work is held, beyond what its sleeps have made up for. So that is
	// also about the most by which a throttle delays a request.
	mostHeld = 20 * time.Millisecond
	// sleepPerHold is how much sleep makes up for one unit of holding. Some sleeps are waits within a request, as for a disk, which
	// show no time to spare. Holds then lengthen those by half at most.
	sleepPerHold = 2
	// A thread that has run freely for catchUpTimeout, and has still not slept, is taken to have work of its own after all.
	catchUpTimeout = time.Second
	// A thread has work of its own if it has been runnable for busyShare of the time, in stretches of over longStretch. A server
	// on a crowded host is runnable as much, but sleeps far more often.
	busyShare, longStretch = 0.8, 10 * time.Millisecond
)

// A backlog decides whether a throttle may hold one thread.
//
// Holding a thread that computes makes it write less. Holding a server does not slow its clients: their requests queue, and
// every later one waits behind them, a liveness probe too. That delay is longer than the part of the freeze that it saves.
// So a thread that waits for work is held only in proportion to the time that it sleeps, which shows that it has time to spare.
type backlog struct {
	hasOwnWork bool
	last       usage         // as of the end of the last hold, or else of the last look
	owed       time.Duration // the holding that it has yet to make up for
	awakeSince time.Time     // when it was last held, or found to have slept
}

// newBacklog judges a thread by what it has done between two looks, before any hold.
func newBacklog(first, now usage) *backlog {
	runnable, sleeps := now.runnable-first.runnable, now.sleeps-first.sleeps
	isBusy := runnable.Seconds() >= busyShare*now.at.Sub(first.at).Seconds()
	return &backlog{hasOwnWork: isBusy && runnable > longStretch*time.Duration(sleeps), last: now}
}

// admitHold reports whether the thread may be held for a time, and then counts that it is.
func (b *backlog) admitHold(now usage, hold time.Duration) bool {
	slept := now.at.Sub(b.last.at) - (now.runnable - b.last.runnable)
	b.owed = max(b.owed-slept/sleepPerHold, 0)
	if now.sleeps > b.last.sleeps {
		b.awakeSince = now.at
	}
	b.last = now
	if !b.hasOwnWork && b.owed+hold > mostHeld {
		if now.at.Sub(b.awakeSince) < catchUpTimeout {
			return false
		}
		b.hasOwnWork = true
	}
	b.owed, b.awakeSince = b.owed+hold, now.at
	b.last.at = now.at.Add(hold)
	b.last.sleeps++ // The kernel counts the stop as one.
	return true
}
