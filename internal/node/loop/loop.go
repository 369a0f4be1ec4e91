package loop

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// Loop drives one wire.Node, and its lanes.
type Loop struct {
	self    addr.Locator
	driver  driver
	lanes   []*Lane
	running sync.WaitGroup
	done    chan struct{}
	closed  atomic.Bool // set while holding the world
	err     error       // set before done is closed

	keys       atomic.Pointer[[]wire.Key]
	loaded     atomic.Pointer[wire.KeyCheck]
	watcher    atomic.Pointer[KeyWatcher]
	complaints complaints
	retired    retired
	filter     filter        // of control's datagrams
	lagging    atomic.Uint32 // a bit for each lane whose socket is behind

	// Control holds the world for writing, and each running lane for reading.
	world sync.RWMutex

	control station // its lock guards the rest
	node    wire.Node

	unfollow func()
}

// A driver waits for a loop's sockets and deadlines.
type driver interface {
	io.Closer
	start()
	// settle is control's last step while it holds the world. It sees to the lanes, and to a wake-up by the deadline.
	settle(now, deadline time.Time)
	// watch starts to read a descriptor, and returns how to stop.
	watch(w *Watch) (stop func(), err error)
	// stations returns those other than control's.
	stations() []*station
	overflows() uint64
}

// Listen binds the node's socket. Datagrams queue in it until Start. A nil network means the machine's.
func Listen(network transport.Network, self addr.Locator, keys []wire.Key) (*Loop, error) {
	conn, err := transport.Or(network).ListenPacket(self)
	if err != nil {
		return nil, err
	}
	return newServedLoop(network, conn, self, keys)
}

// ListenLanes is Listen for a node with up to so many lanes. It has one if the network is no transport.Steerer.
func ListenLanes(network transport.Network, self addr.Locator, keys []wire.Key, lanes int) (*Loop, error) {
	if steerer, ok := transport.Or(network).(transport.Steerer); ok {
		conns, err := steerer.ListenLanes(self, lanes)
		if err == nil {
			lodger, _ := network.(Lodger)
			return newPolledLoop(conns, lodger, self, keys)
		}
		if !errors.Is(err, errors.ErrUnsupported) {
			return nil, err
		}
	}
	l, err := Listen(network, self, keys)
	if err == nil {
		l.lanes = []*Lane{{loop: l}}
	}
	return l, err
}

func newLoop(conn sender, self addr.Locator, keys []wire.Key) (*Loop, error) {
	l := &Loop{self: self, done: make(chan struct{})}
	l.keys.Store(&keys)
	return l, l.control.init(l, conn, keys)
}

// Lanes returns the loop's lanes. A task's is the one at its wire.Bucket, modulo their number.
func (l *Loop) Lanes() []*Lane { return l.lanes }

func (l *Loop) laneOf(bucket int) *Lane { return l.lanes[bucket%len(l.lanes)] }

// NeverPoll makes workers sleep as soon as they have no work. It must come before Start.
func (l *Loop) NeverPoll() {
	if p, ok := l.driver.(*polled); ok {
		p.first.pace.frugal = true
	}
}

// deepBuffer holds a packet and an acknowledgement from each of about 15,000 streams. The kernel charges only for what is queued.
const deepBuffer = 16 << 20

// DeepenSockets is for a host of streams, for which a wait in a socket costs less than a loss. Those of namespaces stay
// shallow: the path queues their TCP itself, and a UDP flood would delay its neighbours for longer. See journal/one-owner.md.
func (l *Loop) DeepenSockets() {
	for _, lane := range l.lanes {
		if lane.conn != nil {
			_ = lane.conn.SetReadBuffer(deepBuffer) // the usual size works too
		}
	}
}

// Start hands the sockets to a node, which was built with this loop as its wire.Sender, and to one for each of the
// Lanes. The first must take any message, even a lane's.
func (l *Loop) Start(node wire.Node, lanes ...LaneNode) {
	if len(lanes) != len(l.lanes) {
		panic(fmt.Sprintf("loop: %d nodes for %d lanes", len(lanes), len(l.lanes)))
	}
	l.Do(func(time.Time) {
		l.node = node
		for i, n := range lanes {
			l.lanes[i].node = n
		}
		l.driver.start()
	})
}

// Do runs f as if it were one of the control node's own methods, and reports whether the loop was still open.
// It must not be called from inside a node.
func (l *Loop) Do(f func(now time.Time)) bool {
	l.control.mu.Lock()
	defer l.control.mu.Unlock()
	return l.enter(f)
}

// enter is Do for a caller that holds control's station.
func (l *Loop) enter(f func(now time.Time)) bool {
	if l.closed.Load() {
		return false
	}
	defer l.control.flush() // once the lanes run again
	l.world.Lock()
	defer l.world.Unlock()
	now := time.Now()
	f(now)
	if l.node != nil {
		l.node.Tick(now)
		l.driver.settle(now, l.node.Deadline())
	}
	return true
}

// Read runs f while no node runs, even after Close. It is for looking at them, and f must not send.
func (l *Loop) Read(f func()) {
	l.world.Lock()
	defer l.world.Unlock()
	f()
}

// Send implements wire.Sender. Only the control node, or a function passed to Do, may call it.
func (l *Loop) Send(to addr.Locator, m wire.Message) {
	l.control.queue(to, m)
	if l.control.outbox.Size() >= flushAt {
		l.control.flush()
	}
}

// receive gives control a batch of datagrams.
func (l *Loop) receive(batch [][]byte) {
	l.control.mu.Lock()
	defer l.control.mu.Unlock()
	if opened := l.control.open(batch); len(opened) > 0 {
		l.enter(func(now time.Time) { l.admit(now, &l.control, opened) })
	}
}

// admit gives control the messages of some datagrams, by way of a station that the caller holds.
func (l *Loop) admit(now time.Time, s *station, opened []wire.Opened) {
	for i := range opened {
		s.begin(&opened[i])
		for m := s.next(); m != nil; m = s.next() {
			l.give(now, opened[i].From, m)
		}
	}
}

// give hands control one message.
func (l *Loop) give(now time.Time, from addr.Locator, m wire.Message) {
	if !l.answerKeyCheck(from, m) {
		l.node.Receive(now, from, m)
	}
}

// Stats returns the counters so far. It must not be called from inside a node.
func (l *Loop) Stats() Stats {
	total := Stats{Overflowed: l.driver.overflows()}
	for _, s := range append(l.driver.stations(), &l.control) {
		s.mu.Lock()
		total.Add(s.stats)
		s.mu.Unlock()
	}
	return total
}

// Done is closed once the loop has stopped, by Close or because a socket failed.
func (l *Loop) Done() <-chan struct{} { return l.done }

// Close stops the loop without another call to a node, and returns the error that stopped it earlier,
// if one did. It must not be called from inside a node.
func (l *Loop) Close() error {
	l.stop(nil)
	<-l.done
	l.running.Wait()
	return l.err
}

func (l *Loop) stop(cause error) {
	l.control.mu.Lock()
	l.world.Lock()
	again, unfollow := l.closed.Swap(true), l.unfollow
	l.world.Unlock()
	l.control.mu.Unlock()
	if again {
		return
	}
	if unfollow != nil {
		unfollow()
	}
	l.err = errors.Join(cause, l.driver.Close())
	close(l.done)
}
