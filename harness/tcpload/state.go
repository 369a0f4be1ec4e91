package tcpload

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/harness/load"
	"perch.example/perch/mover/tcprepair"
)

// A checkpoint is a series of parts, each after its length. Those with connections come first, and each is sent as
// soon as it is dumped, so that the target rebuilds one while the source dumps the next. An empty one ends them. The
// last is what load.Script.Save makes of the CRC-32 of those, and of the senders.
const (
	// Threads is the most that work on one task's sockets. Skewed traffic gives a few tasks a thousand or more.
	Threads = 8

	partConns = 24
	maxPart   = 1 << 30
)

var le = binary.LittleEndian

type senderState struct {
	Slot  uint32
	Place load.Place
}

func appendPart(b, part []byte) []byte { return append(le.AppendUint32(b, uint32(len(part))), part...) }

func cutPart(b []byte) (part, rest []byte, err error) {
	if len(b) < 4 || uint64(le.Uint32(b)) > uint64(len(b)-4) {
		return nil, nil, load.ErrBadState
	}
	return b[4 : 4+le.Uint32(b)], b[4+le.Uint32(b):], nil
}

func readPart(r io.Reader) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	if le.Uint32(length[:]) > maxPart {
		return nil, load.ErrBadState
	}
	part := make([]byte, le.Uint32(length[:]))
	_, err := io.ReadFull(r, part)
	return part, err
}

// share runs work here, and on as many more threads as a number of connections is worth.
func share(conns int, work func() error) error {
	var helpers errgroup.Group
	for range min(conns/partConns, Threads-1) {
		helpers.Go(work)
	}
	return errors.Join(work(), helpers.Wait())
}

// dump writes the checkpoint of a task that is not running.
func (t *task) dump(w io.Writer) error {
	out := bufio.NewWriter(w) // a small task's goes in one write
	conns := slices.Collect(maps.Keys(t.conns))
	var mu sync.Mutex // guards conns, out and sum
	var sum uint32
	work := func() error {
		var part []byte
		mu.Lock()
		defer mu.Unlock()
		for len(conns) > 0 {
			some := conns[:min(len(conns), partConns)]
			conns = conns[len(some):]
			mu.Unlock()
			var err error
			part, err = dumpConns(part[:0], some)
			mu.Lock()
			if err != nil {
				return err
			}
			sum = crc32.Update(sum, crc32.IEEETable, part)
			if _, err := out.Write(appendPart(nil, part)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := share(len(conns), work); err != nil {
		return err
	}
	senders := make([]senderState, 0, len(t.senders))
	for slot, s := range t.senders {
		senders = append(senders, senderState{slot, s.Place})
	}
	body, err := binary.Append(le.AppendUint32(nil, sum), le, senders)
	if err != nil {
		return err
	}
	last := t.host.script.Save(t.id, &t.life, body)
	t.host.script.Hold(t.host.journal, t.id, t.life)
	_, _ = out.Write(le.AppendUint32(appendPart(nil, nil), uint32(len(last)))) // Flush returns the first error
	_, _ = out.Write(last)
	return out.Flush()
}

func dumpConns(b []byte, conns []*conn) (_ []byte, err error) {
	for _, c := range conns {
		if b, err = c.dump(b); err != nil {
			break
		}
	}
	return b, err
}

func (c *conn) dump(b []byte) ([]byte, error) {
	socket, err := tcprepair.Dump(c.fd)
	if err != nil {
		return nil, err
	}
	return binary.Append(appendPart(appendPart(socket.Append(b), c.in), c.out), le, c.connState)
}

// rebuild undoes dump, in a new task.
func (t *task) rebuild(r io.Reader) error {
	in := bufio.NewReader(r)
	var mu sync.Mutex // guards in, sum and ended
	var sum uint32
	var ended bool
	err := share(len(t.blanks), func() error {
		for {
			var part []byte
			var err error
			if mu.Lock(); !ended {
				part, err = readPart(in)
				sum, ended = crc32.Update(sum, crc32.IEEETable, part), err != nil || len(part) == 0
			}
			if mu.Unlock(); err != nil || len(part) == 0 {
				return err
			}
			if err := t.rebuildPart(part); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	last, err := readPart(in)
	if err != nil {
		return err
	}
	if err := t.restoreSenders(last, sum); err != nil {
		return err
	}
	for c := range t.conns {
		if c.Dialed {
			c.sender = t.senders[c.Slot]
			if c.sender.Generation == c.Generation {
				c.sender.conn = c
			}
		}
	}
	return nil
}

// restoreSenders checks the last part of a checkpoint, and against it the sum of the others.
func (t *task) restoreSenders(last []byte, sum uint32) error {
	life, body, err := t.host.script.Load(t.id, last)
	if err != nil || len(body) < 4 || le.Uint32(body) != sum {
		return load.ErrBadState
	}
	senders := make([]senderState, len(body[4:])/binary.Size(senderState{}))
	if _, err := binary.Decode(body[4:], le, senders); err != nil {
		return err
	}
	for _, s := range senders {
		t.addSender(t.host.script.Plan().Slot(int(s.Slot)), s.Place)
	}
	t.life = life
	return nil
}

// rebuildPart gives the task what it has rebuilt even if it fails, for Discard to close.
func (t *task) rebuildPart(part []byte) (err error) {
	var conns []*conn
	for len(part) > 0 && err == nil {
		c := &conn{task: t}
		if part, err = c.rebuild(part); err == nil {
			conns = append(conns, c)
		}
	}
	h := t.host
	h.mu.Lock()
	for _, c := range conns {
		t.conns[c] = struct{}{}
		h.own(c.fd, c)
	}
	h.mu.Unlock()
	return err
}

func (c *conn) rebuild(b []byte) (rest []byte, err error) {
	socket, b, err := tcprepair.Parse(b)
	if err != nil {
		return nil, err
	}
	for _, buffer := range []*[]byte{&c.in, &c.out} {
		var part []byte
		if part, b, err = cutPart(b); err != nil {
			return nil, err
		}
		*buffer = slices.Clone(part)
	}
	n, err := binary.Decode(b, le, &c.connState)
	if err != nil {
		return nil, err
	}
	if len(socket.Unread) > 0 || socket.PeerClosed || socket.Reset { // its event may come before it has an owner
		c.unread = unix.EPOLLIN | ending
	}
	c.fd, err = c.task.restore(&socket)
	return b[n:], err
}
