package tcpload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/mover"
	"perch.example/perch/mover/tcprepair"
)

var _ mover.Mover = (*Host)(nil)

func (h *Host) find(which mover.Task) (*task, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.tasks[which.ID]; t != nil {
		return t, nil
	}
	return nil, fmt.Errorf("task %v is not here", which.ID)
}

// PrepareCheckpoint says how many sockets the task has. Their state is all dumped and rebuilt inside the freeze.
func (h *Host) PrepareCheckpoint(_ context.Context, which mover.Task, preface io.Writer) error {
	t, err := h.find(which)
	if err != nil {
		return err
	}
	h.mu.Lock()
	count := len(t.conns)
	h.mu.Unlock()
	return binary.Write(preface, le, uint32(count))
}

// PrepareRestore makes the namespace, as many blank sockets, and one for the listener.
func (h *Host) PrepareRestore(_ context.Context, which mover.Task, preface io.Reader) error {
	if _, err := h.find(which); err == nil {
		return fmt.Errorf("an earlier copy of task %v was never discarded", which.ID)
	}
	t, err := h.newTask(which.ID)
	if err != nil {
		return err
	}
	var count uint32
	if err := binary.Read(preface, le, &count); err != nil {
		return err
	}
	return t.namespace.Do(func() error {
		for range count {
			b, err := h.blank()
			if err != nil {
				return err
			}
			t.blanks = append(t.blanks, b)
		}
		return t.makeListener()
	})
}

// blank makes a socket in the calling thread's namespace. Nobody hears of its events until it is owned.
func (h *Host) blank() (tcprepair.Blank, error) {
	b, err := tcprepair.NewBlank()
	if err != nil {
		return b, err
	}
	if err := h.events.watch(b.FD); err != nil {
		return b, errors.Join(err, unix.Close(b.FD))
	}
	return b, nil
}

// Checkpoint stops the task and writes its state.
func (h *Host) Checkpoint(_ context.Context, which mover.Task, state io.Writer) error {
	t, err := h.find(which)
	if err != nil {
		return err
	}
	h.mu.Lock()
	t.running = false
	t.mark(history.Suspended)
	h.mu.Unlock()
	return t.dump(state)
}

// Restore checks the state, and rebuilds the listener and the connections.
func (h *Host) Restore(_ context.Context, which mover.Task, state io.Reader) error {
	t, err := h.find(which)
	if err != nil {
		return err
	}
	if err := t.listen(); err != nil {
		return err
	}
	if err := t.rebuild(state); err != nil {
		if errors.Is(err, load.ErrBadState) {
			t.mark(history.BadState)
		}
		return err
	}
	t.closeBlanks()
	t.whole = true
	t.mark(history.Restored)
	return nil
}

// Resume lets the task run.
func (h *Host) Resume(_ context.Context, which mover.Task) error {
	t, err := h.find(which)
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !t.whole {
		return fmt.Errorf("task %v was never restored", t.id)
	}
	if !t.running {
		t.run()
	}
	return nil
}

// Discard closes the task's sockets, without a word to their peers, and its namespace.
func (h *Host) Discard(_ context.Context, which mover.Task) (err error) {
	t, missing := h.find(which)
	if missing != nil {
		return nil //nolint:nilerr // a Discard may be repeated
	}
	h.mu.Lock()
	if t.whole {
		t.mark(history.Stopped)
	}
	t.running = false
	delete(h.tasks, t.id)
	conns := slices.Collect(maps.Keys(t.conns))
	for _, c := range conns {
		h.own(c.fd, nil)
	}
	if t.listener >= 0 {
		h.own(t.listener, nil)
	}
	h.mu.Unlock()

	var retransmitted uint64
	for _, c := range conns {
		retransmitted += retransmissions(c.fd)
		err = errors.Join(err, tcprepair.Drop(c.fd))
	}
	t.closeBlanks()
	if t.listener >= 0 {
		err = errors.Join(err, unix.Close(t.listener))
	}
	h.mu.Lock()
	h.retransmitted += retransmitted
	h.mu.Unlock()
	return errors.Join(err, t.namespace.Close())
}
