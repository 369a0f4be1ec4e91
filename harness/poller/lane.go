package poller

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/transport"
)

const never = math.MaxInt64

// A Lane is the transport.Network and the loop.Timekeeper of one life of one host. It has one UDP socket.
type Lane struct {
	due atomic.Int64 // since the poller's origin

	mu      sync.Mutex // held while the host runs, and guards this group
	socket  *transport.Socket
	handle  func([][]byte)
	wake    func()
	paused  bool
	watched bool
	closed  bool
	err     error

	transport.Network // for TCP
	poller            *Poller
	index             int
	done              chan struct{}
}

// NewLane returns a lane that has no socket yet.
func (p *Poller) NewLane() *Lane {
	l := &Lane{Network: transport.OS, poller: p, done: make(chan struct{})}
	l.due.Store(never)
	return l
}

// ListenPacket implements transport.Network, and may be called once.
func (l *Lane) ListenPacket(at addr.Locator) (transport.PacketConn, error) {
	socket, err := transport.OpenSocket(at)
	if err != nil {
		return nil, err
	}
	l.change(func() { l.socket, l.index = socket, l.poller.put(nil, l) })
	return conn{socket, l}, nil
}

// Waker implements loop.Timekeeper.
func (l *Lane) Waker() loop.Waker { return waker{l} }

// Pause returns once the host is not running, and leaves its socket to fill and its deadline to pass.
func (l *Lane) Pause() { l.change(func() { l.paused = true }) }

// Resume undoes Pause.
func (l *Lane) Resume() { l.change(func() { l.paused = false }) }

// change runs f, and then has the socket watched only if it is to be read.
func (l *Lane) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
	if watch := l.handle != nil && !l.paused && !l.closed; watch != l.watched {
		op := unix.EPOLL_CTL_DEL
		if l.watched = watch; watch {
			op = unix.EPOLL_CTL_ADD
		}
		l.control(op)
	}
}

func (l *Lane) control(op int) {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(l.index)}
	if err := unix.EpollCtl(l.poller.epoll, op, l.socket.Fd(), &event); err != nil {
		l.end(err)
	}
}

func (l *Lane) end(cause error) {
	if !l.closed {
		l.closed, l.err = true, cause
		l.poller.put(l, nil)
		close(l.done)
	}
}

func (l *Lane) receive() (found load) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.watched || l.closed {
		return light
	}
	for range burst {
		more, err := l.socket.Receive(l.handle)
		if err != nil {
			l.end(err)
		}
		if !more {
			return found
		}
		found = busy
	}
	l.control(unix.EPOLL_CTL_MOD) // no new edge would tell of the rest
	return behind
}

// ring reports whether the host wants to be woken again at once.
func (l *Lane) ring() (again bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wake == nil || l.paused || l.closed {
		return false
	}
	l.due.Store(never)
	l.wake()
	return l.due.Load() <= int64(time.Since(l.poller.origin))
}

type conn struct {
	*transport.Socket
	lane *Lane
}

func (c conn) Serve(handle func([][]byte)) error {
	c.lane.change(func() { c.lane.handle = handle })
	<-c.lane.done
	return c.lane.err
}

func (c conn) Close() error {
	c.lane.change(func() { c.lane.end(nil) })
	return c.Socket.Close()
}

// A waker ends with its lane's socket.
type waker struct{ lane *Lane }

func (w waker) Set(at time.Time) {
	due := int64(never)
	if !at.IsZero() {
		due = int64(at.Sub(w.lane.poller.origin))
	}
	w.lane.due.Store(due)
}

func (w waker) Serve(ring func()) error {
	w.lane.change(func() { w.lane.wake = ring })
	<-w.lane.done
	return nil
}

func (waker) Close() error { return nil }
