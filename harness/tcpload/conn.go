package tcpload

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
)

const (
	// A connection carries a greeting, which is its slot and generation, and then messages. All of it is echoed.
	greetingSize = 8

	readSize = 64 << 10
	// maxUnsent is how much may wait for a full socket before its sender, or its reading, waits too.
	maxUnsent = 64 << 10

	ending = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// connState is the part of a conn that travels as it is.
type connState struct {
	Peer             addr.ID
	Slot, Generation uint32 // at the receiver, only once Greeted
	Unechoed         uint32
	Dialed, Greeted  bool
	Closing          bool // the schedule is done with it, or at the receiver the sender has closed it
}

// conn is one end of a stream.
type conn struct {
	connState
	task    *task
	sender  *sender // if Dialed
	fd      int     // -1 once closed
	in, out []byte  // the start of a message, and what the socket has had no room for
	unread  uint32  // the events that are yet to be answered by reading
}

func (c *conn) record(kind history.Kind, seq uint32, value uint64) {
	c.task.host.journal.Append(history.Record{Kind: kind, Task: c.task.id, Slot: c.Slot, Seq: seq, Value: value})
}

// connect begins the handshake. The greeting waits for the first flush, so that a message can go with it.
func (c *conn) connect() (err error) {
	if c.fd, err = c.task.socket(); err != nil {
		return err
	}
	c.out = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, c.Slot), c.Generation)
	if err = unix.Connect(c.fd, address(c.Peer)); errors.Is(err, unix.EINPROGRESS) {
		err = c.enrol()
	}
	if err != nil {
		c.close()
	}
	return err
}

func (c *conn) enrol() error {
	c.task.conns[c] = struct{}{}
	c.task.host.own(c.fd, c)
	return c.task.host.events.watch(c.fd)
}

func (c *conn) full() bool { return len(c.out) >= maxUnsent }

func (c *conn) ready(events uint32) {
	c.unread |= events & (unix.EPOLLIN | ending)
	if !c.task.running || c.fd < 0 {
		return
	}
	wasFull := c.full()
	c.flush()
	for c.unread != 0 && c.fd >= 0 && (c.Dialed || !c.full()) {
		c.read()
		c.flush()
	}
	c.closeIfDone()
	if wasFull && c.Dialed {
		c.sender.play()
	}
}

// flush writes what the socket has room for.
func (c *conn) flush() {
	if len(c.out) == 0 || c.fd < 0 {
		return
	}
	n, errno := transfer(unix.SYS_SENDTO, c.fd, c.out)
	if errno == 0 {
		c.out = c.out[:copy(c.out, c.out[n:])]
	} else if errno != unix.EAGAIN {
		c.broke()
	}
}

func (c *conn) read() {
	scratch := c.task.host.scratch
	n, errno := transfer(unix.SYS_RECVFROM, c.fd, scratch)
	switch {
	case errno == unix.EAGAIN:
		c.unread = 0
	case errno != 0, n == 0 && (c.Dialed || len(c.in) > 0):
		c.broke()
	case n == 0:
		c.unread, c.Closing = 0, true
	default:
		if n < len(scratch) && c.unread&ending == 0 {
			c.unread = 0 // more would bring another event
		}
		c.take(scratch[:n])
	}
}

// take deals with each message that b completes.
func (c *conn) take(b []byte) {
	if len(c.in) > 0 {
		c.in = append(c.in, b...)
		b = c.in
	}
	for len(b) >= load.HeaderSize {
		size, known := greetingSize, true
		if c.Greeted {
			size, known = c.task.host.script.SizeOf(b)
		}
		if known && len(b) < size {
			break
		}
		if !known || !c.receive(b[:size]) {
			c.record(history.Garbled, 0, 0)
			c.close() // nothing says where the next message begins
			return
		}
		if !c.Dialed {
			c.out = append(c.out, b[:size]...)
		}
		b = b[size:]
	}
	c.in = append(c.in[:0], b...)
}

// receive checks and records the greeting or a message.
func (c *conn) receive(b []byte) (ok bool) {
	if !c.Greeted {
		slot, generation := binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:])
		ok = !c.Dialed || slot == c.Slot && generation == c.Generation
		c.Slot, c.Generation, c.Greeted = slot, generation, true
		return ok
	}
	from, to, kind := c.Peer, c.task.id, history.Delivered
	if c.Dialed {
		from, to, kind = to, from, history.Echoed
	}
	m, ok := c.task.host.script.Decode(b, from, to)
	if !ok || m.Slot != c.Slot {
		return false
	}
	c.record(kind, m.Seq, 0)
	if c.Dialed {
		c.Unechoed = max(c.Unechoed, 1) - 1
		c.sender.Echoed()
	}
	return true
}

func (c *conn) closeIfDone() {
	if c.Closing && c.Unechoed == 0 && len(c.out) == 0 && (c.Greeted || !c.Dialed) {
		c.close()
	}
}

// broke ends a connection that was reset or refused, or that the receiver closed first. A receiver that has not been
// greeted cannot name the stream, and leaves that to the sender.
func (c *conn) broke() {
	if c.Dialed || c.Greeted {
		c.record(history.Reset, 0, uint64(c.Generation))
	}
	c.close()
}

func (c *conn) close() {
	if c.fd < 0 {
		return
	}
	h := c.task.host
	h.retransmitted += retransmissions(c.fd)
	h.own(c.fd, nil)
	delete(c.task.conns, c)
	_ = unix.Close(c.fd) // a socket's close cannot fail
	c.fd = -1
	if c.Dialed && c.sender.conn == c {
		c.sender.Open = false
	}
}
