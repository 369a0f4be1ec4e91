package loop

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// A LaneNode is the logic of one lane. It is given the wire.Data for its own tasks. Calls to it never
// overlap each other or any call to the control node.
type LaneNode interface {
	// Handle is like wire.Node's Receive, but may decline a message, which the control node then gets.
	Handle(now time.Time, from addr.Locator, m wire.Message) (done bool)
	Tick(now time.Time)
	Deadline() time.Time
}

// A Lane is a share of a host's tasks, with their socket and devices. One worker serves it at a time.
type Lane struct {
	loop  *Loop
	index int
	conn  transport.PolledConn // nil if the loop has no workers
	due   atomic.Int64         // the node's deadline, as an instant
	busy  atomic.Int64         // nanoseconds spent on it lately
	owner atomic.Pointer[worker]
	// The instant until which it counts as overloaded.
	overloaded atomic.Int64
	// What other workers have opened for its tasks, and have for the nodes that it sends to.
	inbound, outbound mailbox

	// How far its socket and its inbound mailbox have been read, and a bit for each lane whose socket has brought it messages.
	socketRead, mailRead readMark
	feeders              atomic.Uint32

	filter filter // of the datagrams that are steered to its socket

	mu      sync.Mutex // guards the rest and the node, as does holding the world for writing
	node    LaneNode
	holder  *worker   // which is running the node; nil while control does
	entered time.Time // by that worker
	watches []*Watch  // nil where one has stopped
}

// nextWork returns when the lane needs a turn, if no descriptor calls for one.
func (l *Lane) nextWork() instant {
	if !l.inbound.empty() || !l.outbound.empty() {
		return 0
	}
	return l.due.Load()
}

// Overloaded reports whether a task's lane has lately had more work than it can do. It is safe anywhere.
func (l *Loop) Overloaded(task addr.ID, now time.Time) bool {
	return instantOf(now) < l.laneOf(wire.Bucket(task)).overloaded.Load()
}

// Send implements wire.Sender. Only the lane's node and control may call it.
func (l *Lane) Send(to addr.Locator, m wire.Message) {
	if l.holder == nil {
		l.loop.Send(to, m)
	} else {
		l.holder.route(to, m)
	}
}

// A Turn reads a bounded share of what a descriptor holds, without blocking. It runs as part of a lane's node. It
// returns the bytes that it sent on, and whether more may be there.
type Turn func(now time.Time) (bytes int, more bool)

// A Watch gives a descriptor turns while it is readable.
type Watch struct {
	lane *Lane
	fd   int
	turn Turn

	// These belong to the lane.
	stop    func()
	stopped bool
	slot    int
	polled  bool // it is in its worker's set: neither stopped nor waiting for the link
	sent    int  // bytes, since the link was last checked for it
}

// Watch has a task's lane read a descriptor, which is in non-blocking mode and must stay open until Stop. Only control
// and that lane may call it.
func (l *Loop) Watch(task addr.ID, fd int, turn Turn) (*Watch, error) {
	w := &Watch{lane: l.laneOf(wire.Bucket(task)), fd: fd, turn: turn}
	if l.closed.Load() {
		return nil, net.ErrClosed
	}
	stop, err := l.driver.watch(w)
	if err != nil {
		return nil, err
	}
	w.stop = stop
	return w, nil
}

// Stop ends the turns at once. Only control and the watch's lane may call it.
func (w *Watch) Stop() {
	if !w.stopped {
		w.stopped = true
		w.stop()
	}
}

// An instant is a time that an atomic can hold: nanoseconds since the process began.
type instant = int64

const never instant = 1<<63 - 1

var origin = time.Now()

// instantOf returns never for the zero time.
func instantOf(t time.Time) instant {
	if t.IsZero() {
		return never
	}
	return instant(t.Sub(origin))
}
