//go:build amd64

package standby

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// A context of the kernel's asynchronous I/O is a ring of events, whose address names it. The standby makes each in a round, and
// moves its ring to that address. Only requests move a ring's tail, so in the freeze it makes as many that end at once.

const (
	// aioMagic is that of the file system behind such a ring.
	aioMagic = 0xa10a10a1
	// A ring has a header, with its head at an offset, and then its events.
	aioHeaderSize, aioHeadAt, aioEventSize = 32, 8, 32
	// aioTimeout is how long a freeze waits for a disk.
	aioTimeout = 2 * time.Second
)

func (r *areaRecord) isAIO() bool { return r.System == aioMagic }

// An aioContext is the part of one that never changes.
type aioContext struct {
	Slot          int
	Address       uint64
	Limit, Events uint32
}

func (c aioContext) size() uint64 { return aioHeaderSize + aioEventSize*uint64(c.Events) }

// aioKind carries the contexts, and the events that have yet to be read.
type aioKind struct {
	// made are the standby's.
	made []aioContext
}

type aioMessage struct {
	Contexts []aioContext
	// Rings has the bytes of each in the freeze, or only its header if it is empty.
	Rings [][]byte
}

// firstThread returns the kernel's view of it.
func (s *Source) firstThread() (hidden.Thread, error) {
	r, err := readOne[threadRecord](s.engine.threads, s.pid)
	return s.engine.probe.ThreadAt(r.Address), err
}

// awaitAIO is for a process that has just been stopped. Its requests may still change its memory and its files.
func (s *Source) awaitAIO() error {
	if s.process.AIO == 0 || s.failure != nil {
		return nil
	}
	first, err := s.firstThread()
	if err != nil {
		return nil // The freeze finds that it has ended.
	}
	s.hasAwaitedAIO = true
	return first.AwaitAIO(aioTimeout)
}

func (*aioKind) send(s *Source) error {
	var m aioMessage
	if s.process.AIO == 0 {
		return s.put(m)
	}
	first, err := s.firstThread()
	if err != nil {
		return err
	}
	var all []hidden.AIOContext
	err = lastingFailure(s.frozen, func() (err error) {
		all, err = first.AIOContexts()
		return err
	})
	if err != nil {
		return refuse("%v", err)
	}
	for _, c := range all {
		if c.Polls || s.frozen && (c.Unfinished != 0 || !s.hasAwaitedAIO) {
			return refuse("a request is under way")
		}
		m.Contexts = append(m.Contexts, aioContext{c.Slot, c.Address, c.Limit, c.Events})
	}
	if s.frozen {
		if m.Rings, err = readAIORings(s.pid, m.Contexts); err != nil {
			return err
		}
	}
	return s.put(m)
}

func readAIORings(pid int, all []aioContext) (rings [][]byte, _ error) {
	memory, err := os.Open(procPath(pid, "mem"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = memory.Close() }()
	for _, c := range all {
		ring := make([]byte, aioHeaderSize)
		_, err := memory.ReadAt(ring, int64(c.Address))
		if head, tail := aioPlaces(ring); err == nil && head != tail {
			ring = make([]byte, c.size())
			_, err = memory.ReadAt(ring, int64(c.Address))
		}
		if err != nil {
			return nil, refuse("the ring at %#x cannot be read: %v", c.Address, err)
		}
		rings = append(rings, ring)
	}
	return rings, nil
}

func aioPlaces(ring []byte) (head, tail uint32) {
	return binary.NativeEndian.Uint32(ring[aioHeadAt:]), binary.NativeEndian.Uint32(ring[aioHeadAt+4:])
}

func (k *aioKind) receive(t *Standby) error {
	var m aioMessage
	if err := t.get(&m); err != nil {
		return err
	}
	if len(m.Contexts) < len(k.made) || !slices.Equal(m.Contexts[:len(k.made)], k.made) {
		return refuse("it has destroyed a context during its move")
	}
	for _, c := range m.Contexts[len(k.made):] {
		if err := c.create(t); err != nil {
			return err
		}
		k.made = append(k.made, c)
	}
	if len(m.Rings) == 0 {
		return nil
	}
	if len(m.Rings) != len(k.made) {
		return fmt.Errorf("the stream has %d rings for %d contexts", len(m.Rings), len(k.made))
	}
	return fillAIORings(t, k.made, m.Rings)
}

// create makes the context. The size of its ring depends on the host's number of processors too.
func (c aioContext) create(t *Standby) error {
	result := t.stub.placeWords(0)
	if _, err := t.stub.call(t.founder, unix.SYS_IO_SETUP, uint64(c.Limit), result); err != nil {
		return err
	}
	var at uint64
	var header struct{ Slot, Events uint32 }
	if _, err := t.memory.ReadAt(bytesOf(&at), int64(result)); err != nil {
		return err
	}
	if _, err := t.memory.ReadAt(bytesOf(&header), int64(at)); err != nil {
		return err
	}
	if int(header.Slot) != c.Slot || header.Events != c.Events {
		return refuse("this host makes context %d with room for %d events, and not context %d with %d", header.Slot, header.Events, c.Slot, c.Events)
	}
	if at < c.Address+c.size() && c.Address < at+c.size() { // mremap takes no overlap.
		t.stub.add(unix.SYS_MREMAP, at, c.size(), c.size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, parkAddress)
		at = parkAddress
	}
	t.stub.add(unix.SYS_MREMAP, at, c.size(), c.size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, c.Address)
	return t.stub.run(t.founder)
}

// fillAIORings brings new rings' heads and tails to the source's, and then gives them its events.
func fillAIORings(t *Standby, contexts []aioContext, rings [][]byte) error {
	const poll, atOnce = 5, 64 // The first is IOCB_CMD_POLL.
	s := t.stub
	ready, err := s.call(t.founder, unix.SYS_EVENTFD2, 0, 0)
	if err != nil {
		return err
	}
	request := s.placeWords(0, 0, poll|ready<<32, unix.POLLOUT, 0, 0, 0, 0)
	requests, events := s.placeWords(slices.Repeat([]uint64{request}, atOnce)...), s.place(make([]byte, atOnce*aioEventSize))
	for i, c := range contexts {
		if len(rings[i]) < aioHeaderSize || uint64(len(rings[i])) > c.size() {
			return fmt.Errorf("the stream has %d bytes for a ring of %d", len(rings[i]), c.size())
		}
		head, tail := aioPlaces(rings[i])
		submit := func(count uint32, read bool) {
			for count > 0 {
				n := uint64(min(count, atOnce, c.Limit))
				s.expect(int(n), unix.SYS_IO_SUBMIT, c.Address, n, requests)
				if read {
					s.expect(int(n), unix.SYS_IO_GETEVENTS, c.Address, 0, n, events, 0)
				}
				count -= uint32(n)
			}
		}
		submit(head%c.Events, true)
		submit((tail%c.Events+c.Events-head%c.Events)%c.Events, false)
	}
	s.add(unix.SYS_CLOSE, ready)
	if err := s.run(t.founder); err != nil {
		return err
	}
	for i, c := range contexts {
		header := make([]byte, aioHeaderSize)
		if _, err := t.memory.ReadAt(header, int64(c.Address)); err != nil {
			return err
		}
		if !bytes.HasPrefix(rings[i], header) {
			return refuse("the ring at %#x has the header %x, and its copy %x", c.Address, rings[i][:aioHeaderSize], header)
		}
		if err := writePages(t, rings[i], c.Address); err != nil {
			return err
		}
	}
	return nil
}
