package faultnet

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These follow Linux, and the keepalive follows Go.
const (
	minRetransmit = 200 * time.Millisecond
	maxRetransmit = 120 * time.Second
	initialWindow = 10 * 1448
	sendBuffer    = 4 << 20
	keepalive     = 15 * time.Second
)

// A write of bulkWrite bytes stands in for many datagrams, so loss applies to it: its last segment waits for a timeout.
const bulkWrite = 32 << 10

// conn makes a loopback connection behave as TCP does across a faulty network. What cannot get through
// is kept and tried again with TCP's backoff. The FIN or RST that a killed process's kernel sends is
// hidden; the connection is reset only when a retransmission reaches the peer's next life.
type conn struct {
	net.Conn
	net     *Network
	greet   func() error // learns the peer before the first read or write
	writing sync.Mutex   // keeps writes whole and in order

	mu       sync.Mutex // guards the rest
	changed  sync.Cond
	met      bool
	peer     Node // fixed once met
	peerLife uint64
	queue    []segment // the first is being sent, by pump
	queued   int
	unacked  int // bytes sent while nothing could come back

	readDeadline, writeDeadline time.Time

	closed bool
	broken error
}

// A segment without data is a keepalive, or the FIN.
type segment struct {
	due  time.Time
	data []byte
	lost bool // the first time
}

func newConn(n *Network, inner net.Conn) *conn {
	c := &conn{Conn: inner, net: n}
	c.changed.L = &c.mu
	c.greet = sync.OnceValue(c.readGreeting)
	return c
}

func (c *conn) meet(peer Node, life uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.met, c.peer, c.peerLife = true, peer, life
}

func (c *conn) peerDied() bool { return c.net.board.life(c.peer) != c.peerLife }

// clear reports whether bytes may go straight to the socket.
func (c *conn) clear() bool {
	n := c.net
	return len(c.queue) == 0 && !n.delays(c.peer) && !c.peerDied() && !n.Dead() &&
		!n.board.lost(n.self, c.peer) && !n.board.lost(c.peer, n.self)
}

func (c *conn) Read(p []byte) (int, error) {
	if err := c.greet(); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(p)
	if err == nil {
		return n, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	if !c.peerDied() || errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	probe := time.AfterFunc(keepalive, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.push(segment{})
	})
	defer probe.Stop()
	return 0, c.await(&c.readDeadline, func() bool { return false })
}

func (c *conn) Write(p []byte) (int, error) {
	if err := c.greet(); err != nil {
		return 0, err
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.await(&c.writeDeadline, func() bool { return c.queued < sendBuffer }); err != nil {
		return 0, err
	}
	sent, lost := 0, len(p) >= bulkWrite && c.net.chance(c.net.conditions.Loss)
	if c.clear() && !lost {
		var err error
		c.unacked = 0
		deadline := c.writeDeadline
		c.mu.Unlock()
		sent, err = c.writeBy(deadline, p)
		c.mu.Lock()
		if err == nil || !c.peerDied() {
			return sent, err
		}
	}
	c.push(segment{data: slices.Clone(p[sent:]), lost: lost})
	return len(p), nil
}

func (c *conn) writeBy(deadline time.Time, p []byte) (int, error) {
	if err := c.Conn.SetWriteDeadline(deadline); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// await waits, with mu held, until ready or until the connection or the deadline ends.
func (c *conn) await(deadline *time.Time, ready func() bool) error {
	for {
		switch {
		case c.closed:
			return net.ErrClosed
		case c.broken != nil:
			return c.broken
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		case deadline.IsZero():
			c.changed.Wait()
		default:
			timer := time.AfterFunc(time.Until(*deadline), func() { c.update(func() {}) })
			c.changed.Wait()
			timer.Stop()
		}
	}
}

func (c *conn) update(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	c.changed.Broadcast()
}

func (c *conn) push(s segment) {
	if c.net.delays(c.peer) {
		s.due = time.Now().Add(c.net.transit(c.peer))
	}
	c.queue = append(c.queue, s)
	c.queued += len(s.data)
	if len(c.queue) == 1 {
		go c.pump(s)
	}
}

// pump sends the queue in order, starting with s, and ends when it is empty.
func (c *conn) pump(s segment) {
	for more := true; more; {
		if sleepUntil(s.due); s.lost {
			time.Sleep(minRetransmit)
		}
		err := c.transmit(s)
		c.update(func() {
			c.queue, c.queued = c.queue[1:], c.queued-len(s.data)
			if err != nil {
				c.broken, c.queue, c.queued = err, nil, 0
			}
			if more = len(c.queue) > 0; more {
				s = c.queue[0]
			} else if c.closed {
				_ = c.Conn.Close() // Close has already returned
			}
		})
	}
}

// transmit returns once the segment has got through, or never can.
func (c *conn) transmit(s segment) error {
	n := c.net
	for backoff := minRetransmit; ; backoff = min(2*backoff, maxRetransmit) {
		out, back := !n.board.lost(n.self, c.peer), !n.board.lost(c.peer, n.self)
		life := n.board.life(c.peer)
		c.mu.Lock()
		closed := c.closed
		if back {
			c.unacked = 0
		} else if out {
			out = c.unacked < initialWindow
			c.unacked += len(s.data)
		}
		c.mu.Unlock()
		switch {
		case n.Dead(), closed && life != c.peerLife:
			return net.ErrClosed
		case out && life == c.peerLife:
			if _, err := c.writeBy(time.Time{}, s.data); err == nil || !c.peerDied() {
				return err
			}
		case out && back && up(life):
			return &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: syscall.ECONNRESET}
		}
		time.Sleep(backoff)
	}
}

// Close sends its FIN behind whatever is still queued, and through the same faults.
func (c *conn) Close() (err error) {
	c.update(func() {
		if c.closed {
			err = net.ErrClosed
			return
		}
		c.closed = true
		if !c.met || c.broken != nil || c.clear() {
			err = c.Conn.Close()
			return
		}
		err = c.Conn.SetReadDeadline(time.Unix(1, 0))
		c.push(segment{})
	})
	return err
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) (err error) {
	c.update(func() {
		if err = net.ErrClosed; !c.closed {
			c.readDeadline, err = t, c.Conn.SetReadDeadline(t)
		}
	})
	return err
}

// SetWriteDeadline leaves the socket alone while pump has it: those bytes were already accepted.
func (c *conn) SetWriteDeadline(t time.Time) (err error) {
	c.update(func() {
		if c.writeDeadline = t; len(c.queue) == 0 {
			err = c.Conn.SetWriteDeadline(t)
		}
	})
	return err
}

// sleepUntil uses the kernel's timer, since Go's would round a 200 µs delay up to a millisecond.
func sleepUntil(t time.Time) {
	for left := time.Until(t); left > 0; left = time.Until(t) {
		spec := unix.NsecToTimespec(int64(left))
		_ = unix.Nanosleep(&spec, nil) // an interrupted sleep goes round again
	}
}
