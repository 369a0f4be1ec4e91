package loop

import (
	"errors"
	"sync"
	"time"
)

const (
	// heavySender is how many bytes a device sends between two checks of the link. One that sends less never waits.
	heavySender = 48 << 10

	leastQueue, mostQueue = 64 << 10, 4 << 20
	checkLinkEvery        = 200 * time.Microsecond
	// If the excess takes longer than this to leave, the link's queue is longer than it needs.
	slowDrain = 2 * time.Millisecond
	// Bytes that have not moved for so long wait for something other than the link, such as a dead neighbour's ARP reply.
	stuckAfter = 20 * time.Millisecond
	// longestWait keeps a device from starving while other traffic keeps the link full.
	longestWait = 50 * time.Millisecond
)

// link keeps the queue of the host's network card short, so that a task that sends more than the link carries fills
// only its own device. Like Linux's byte queue limits, it seeks the least queue that keeps the link busy.
// It reads no clock, and is safe for concurrent use.
type link struct {
	mu    sync.Mutex
	limit int
	stuck int       // the part of the backlog that does not count
	last  int       // the latest backlog
	moved time.Time // when that last fell, or was within the limit
}

// full takes the bytes that wait for the link, and reports whether heavy senders should wait. One that has
// been waiting says for how long.
func (k *link) full(now time.Time, backlog int, waited time.Duration) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.limit, k.stuck = max(k.limit, leastQueue), min(k.stuck, backlog)
	if backlog < k.last || k.last-k.stuck <= k.limit {
		k.moved = now
	}
	k.last = backlog
	switch {
	case backlog-k.stuck > k.limit && now.Sub(k.moved) >= stuckAfter:
		k.stuck = backlog
	case backlog-k.stuck > k.limit:
		return waited < longestWait
	case waited > slowDrain:
		k.limit = k.limit * 3 / 4
	case waited > 0 && backlog == k.stuck: // the link ran dry
		k.limit = min(2*k.limit, mostQueue)
	}
	return false
}

// linkWait is one worker's watches that wait for the link.
type linkWait struct {
	watches        []*Watch
	since, checked time.Time
}

func (l *linkWait) due() instant {
	if len(l.watches) == 0 {
		return never
	}
	return instantOf(l.checked.Add(checkLinkEvery))
}

// pushBack stops reading a heavy sender if the link is full, and reports whether it did.
func (w *worker) pushBack(watch *Watch) bool {
	if !w.driver.link.full(w.now, w.driver.conns[0].Backlog(), 0) || !watch.lane.lock() {
		return false
	}
	defer watch.lane.unlock()
	watch.unpoll()
	if len(w.waiting.watches) == 0 {
		w.waiting.since, w.waiting.checked = w.now, w.now
	}
	w.waiting.watches = append(w.waiting.watches, watch)
	return true
}

// resumeWaiting gives all that wait another turn once the link has room, so they share it equally. It reports whether it did.
func (w *worker) resumeWaiting() bool {
	l := &w.waiting
	if instantOf(w.now) < l.due() {
		return false
	}
	l.checked = w.now
	if w.driver.link.full(w.now, w.driver.conns[0].Backlog(), w.now.Sub(l.since)) {
		return false
	}
	for _, watch := range l.watches {
		if !watch.lane.lock() {
			break
		}
		if !watch.stopped && !watch.polled {
			w.err = errors.Join(w.err, watch.poll())
		}
		watch.lane.unlock()
	}
	clear(l.watches)
	l.watches = l.watches[:0]
	return true
}
