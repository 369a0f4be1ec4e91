package loop

import (
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A host that is behind its input must not take an answer that it has yet to read for a peer's silence. The kernel stamps
// each datagram as it arrives, so the loop knows how far it has read each socket and mailbox, and tells the lanes.

// leastLag is a wait that is not worth telling of. It is about what a busy worker's rounds add.
const leastLag = 2 * time.Millisecond

// A readMark is how far a queue has been read. Only its reader sets it, and seldom writes, since every lane reads it.
type readMark struct {
	arrival atomic.Int64 // of the latest message taken, as an instant, or zero while the reader keeps up
}

// set takes the wait of the message that is being read, or zero once the queue is empty. It reports whether the reader
// has fallen behind or caught up.
func (m *readMark) set(now time.Time, waited time.Duration) (changed bool) {
	var arrival instant
	if waited >= leastLag {
		arrival = max(instantOf(now.Add(-waited)), 1)
	}
	old := m.arrival.Load()
	if arrival != old {
		m.arrival.Store(arrival)
	}
	return (old == 0) != (arrival == 0)
}

func (m *readMark) lag(now time.Time) time.Duration {
	arrival := m.arrival.Load()
	if arrival == 0 {
		return 0
	}
	return max(time.Duration(instantOf(now)-arrival), 0)
}

// markSocket is readMark.set for the lane's socket.
func (l *Lane) markSocket(now time.Time, waited time.Duration) {
	if !l.socketRead.set(now, waited) {
		return
	}
	if waited >= leastLag {
		l.loop.lagging.Or(1 << l.index)
	} else {
		l.loop.lagging.And(^uint32(1 << l.index))
	}
}

// fedBy notes that a socket has brought the lane a message.
func (l *Lane) fedBy(socket int) {
	if bit := uint32(1) << socket; l.feeders.Load()&bit == 0 {
		l.feeders.Or(bit)
	}
}

// Lag returns how far the lane is behind its input: it has been given all that reached this host before that. It is safe anywhere.
func (l *Lane) Lag(now time.Time) time.Duration {
	lag := l.mailRead.lag(now)
	for set := l.loop.lagging.Load() & l.feeders.Load(); set != 0; set &= set - 1 {
		lag = max(lag, l.loop.lanes[bits.TrailingZeros32(set)].socketRead.lag(now))
	}
	return lag
}

// noteEmptySockets takes all the descriptors that are readable. A read that fills its batch may have emptied its socket.
func (w *worker) noteEmptySockets(readable []unix.EpollEvent) {
	empty := w.loop.lagging.Load() & w.lanes.Load()
	if empty == 0 {
		return
	}
	for _, e := range readable {
		if e.Fd != controlLane && e.Pad == socketSlot {
			empty &^= 1 << e.Fd
		}
	}
	for ; empty != 0; empty &= empty - 1 {
		w.loop.lanes[bits.TrailingZeros32(empty)].markSocket(w.now, 0)
	}
}

// readSocket gives a lane's socket a turn, and reports whether it has more.
func (w *worker) readSocket(lane *Lane) (more bool, err error) {
	w.socket = lane.index
	more, err = lane.conn.Receive(w.takeLane)
	if !more {
		lane.markSocket(w.now, 0)
	}
	return more, err
}

// receiveStamped notes how long a batch has waited in its socket, and delivers it.
func (w *worker) receiveStamped(batch [][]byte, congested bool) {
	lane := w.loop.lanes[w.socket]
	w.waited = 0
	if arrived := lane.conn.Arrived(); !arrived.IsZero() {
		w.waited = max(w.now.Sub(arrived), 0)
	}
	lane.markSocket(w.now, w.waited)
	w.receive(batch, congested)
}
