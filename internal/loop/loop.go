// Package loop runs pure protocol logic on a real socket and the real clock. It owns the goroutines,
// the lock and the batching, and knows nothing of what the messages mean.
package loop

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// flushAt bounds how long a datagram waits behind others in one batch.
const flushAt = 32

// Stats counts a loop's datagrams. Data carries tasks' packets; control is everything else.
type Stats struct {
	PacketsIn, PacketsOut           uint64
	BytesIn, BytesOut               uint64
	ControlBytesIn, ControlBytesOut uint64

	// Drops, by reason.
	Malformed, WrongVersion, Unauthenticated, SendFailed uint64
}

// Loop drives one wire.Node. Whichever goroutine has a packet, a timer or a call for the node runs it
// directly, under one lock, so no packet waits for a second goroutine to wake.
type Loop struct {
	self    addr.Locator
	conn    transport.PacketConn
	alarm   Waker
	flushAt int
	bulk    *bulkSender // nil unless conn is a transport.Segmenter
	running sync.WaitGroup
	done    chan struct{}

	mu     sync.Mutex // guards the rest, and the node
	node   wire.Node
	codec  *wire.Codec
	armed  time.Time
	out    []transport.Datagram
	buf    []byte
	stats  Stats
	closed bool
	err    error

	// Set by Follow.
	fingerprint          uint64
	unfollow             func()
	logger               *slog.Logger
	toldVersion, toldKey time.Time
}

// Listen binds the node's socket. Datagrams queue in it until Start. A nil network means the machine's.
func Listen(network transport.Network, self addr.Locator, keys []wire.Key) (*Loop, error) {
	conn, err := transport.Or(network).ListenPacket(self)
	if err != nil {
		return nil, err
	}
	return newLoop(network, conn, self, keys)
}

// newLoop takes over conn, even if it fails.
func newLoop(network transport.Network, conn transport.PacketConn, self addr.Locator, keys []wire.Key) (*Loop, error) {
	codec, err := wire.NewCodec(self, keys, rand.Reader)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	alarm, err := newWaker(network)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create a timer: %w", err), conn.Close())
	}
	l := &Loop{self: self, conn: conn, alarm: alarm, flushAt: flushAt, codec: codec, done: make(chan struct{})}
	if s, ok := conn.(transport.Segmenter); ok {
		l.flushAt, l.bulk = s.Segments(wire.MaxDatagram), newBulkSender(conn)
	}
	return l, nil
}

// Start hands the socket to node, which was built with this loop as its wire.Sender.
func (l *Loop) Start(node wire.Node) {
	l.Do(func(time.Time) { l.node = node })
	l.running.Go(func() { l.stop(l.serve()) })
	l.running.Go(func() { l.stop(l.alarm.Serve(l.ring)) })
}

// Do runs f as if it were one of the node's own methods, and reports whether the loop was still open.
// It must not be called from inside the node.
func (l *Loop) Do(f func(now time.Time)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false
	}
	now := time.Now()
	f(now)
	l.settle(now)
	return true
}

// Read runs f under the node's lock, even after Close. It is for looking at the node, and f must not send.
func (l *Loop) Read(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

// Send implements wire.Sender. Only the node, or a function passed to Do, may call it.
func (l *Loop) Send(to addr.Locator, m wire.Message) {
	start := len(l.buf)
	if l.bulk != nil {
		l.buf = l.codec.Encode(l.buf, m)
	} else {
		l.buf = l.codec.Seal(l.buf, to, m)
	}
	data := l.buf[start:]
	l.out = append(l.out, transport.Datagram{To: to, Data: data})
	l.stats.PacketsOut++
	l.stats.BytesOut += uint64(len(data))
	if m.Type() != wire.TypeData {
		l.stats.ControlBytesOut += uint64(len(data))
	}
	if len(l.out) == l.flushAt {
		l.flush()
	}
}

// SetKeys replaces the datagram keys. The first one seals.
func (l *Loop) SetKeys(keys []wire.Key) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.codec.SetKeys(keys)
}

// Stats returns the counters so far. It must not be called from inside the node.
func (l *Loop) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stats
}

// Done is closed once the loop has stopped, by Close or because its socket failed.
func (l *Loop) Done() <-chan struct{} { return l.done }

// Close stops the loop without another call to the node, and returns the error that stopped it earlier,
// if one did. It must not be called from inside the node.
func (l *Loop) Close() error {
	l.stop(nil)
	<-l.done
	l.running.Wait()
	return l.err
}

func (l *Loop) stop(cause error) {
	l.mu.Lock()
	first, unfollow := !l.closed, l.unfollow
	l.closed = true
	l.mu.Unlock()
	if first {
		if unfollow != nil {
			unfollow()
		}
		if l.bulk != nil {
			l.bulk.stage.Wait()
		}
		l.err = errors.Join(cause, l.conn.Close(), l.alarm.Close())
		close(l.done)
	}
}

func (l *Loop) serve() error {
	if l.bulk != nil {
		return l.serveBulk()
	}
	return l.conn.Serve(l.receive)
}

func (l *Loop) receive(batch [][]byte) {
	l.Do(func(now time.Time) {
		for _, datagram := range batch {
			from, m, err := l.codec.Open(datagram)
			l.take(now, datagram, from, m, err)
		}
	})
}

// take counts a datagram, and acts on what came of opening it.
func (l *Loop) take(now time.Time, datagram []byte, from addr.Locator, m wire.Message, err error) {
	l.stats.PacketsIn++
	l.stats.BytesIn += uint64(len(datagram))
	switch {
	case err == nil:
		if m.Type() != wire.TypeData {
			if l.stats.ControlBytesIn += uint64(len(datagram)); l.answerKeyCheck(from, m) {
				return
			}
		}
		l.node.Receive(now, from, m)
	case errors.Is(err, wire.ErrVersion):
		l.wrongVersion(now, datagram)
	case errors.Is(err, wire.ErrUnauthenticated):
		l.unauthenticated(now, datagram)
	default:
		l.stats.Malformed++
	}
}

func (l *Loop) ring() { l.Do(func(time.Time) { l.armed = time.Time{} }) }

// settle ends every entry into the node.
func (l *Loop) settle(now time.Time) {
	if l.node == nil {
		l.flush()
		return
	}
	l.node.Tick(now)
	l.flush()
	// Setting the alarm again is cheaper than the wake-up that an outdated one would cause.
	if next := l.node.Deadline(); !next.Equal(l.armed) {
		l.armed = next
		l.alarm.Set(next)
	}
}

func (l *Loop) flush() {
	if len(l.out) > 0 && l.bulk != nil {
		l.out, l.buf = l.bulk.send(l.codec.Cipher(), l.out, l.buf)
		l.stats.SendFailed += l.bulk.failed.Swap(0)
	} else if len(l.out) > 0 {
		l.stats.SendFailed += uint64(l.conn.Send(l.out))
		l.out, l.buf = l.out[:0], l.buf[:0]
	}
}
