// Package tcpload owns the tasks of a benchmark whose transport is the kernel's TCP, and their mover. Each task is a
// network namespace with a listener. One process holds all the tasks of a host, and plays the schedule of package load
// on their sockets. A move dumps those, closes them, and rebuilds them in a new namespace. It uses only the product's
// public packages, and needs root.
package tcpload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/internal/base/wait"
)

const pollEvery = 10 * time.Millisecond

// A Host is the tasks of one life of one host. It is their mover.Mover.
type Host struct {
	script  *load.Script
	journal *history.Writer
	dir     string // the agent's, for namespaces
	events  *events
	making  sync.Mutex // held while it waits for a gate

	// mu guards the rest, and every task. One that is not running belongs to its move, and Run only notes its events.
	mu            sync.Mutex
	tasks         map[addr.ID]*task
	sockets       []socket // by descriptor
	timers        timers
	woken         []*task // they have begun to run, and Run has yet to look at them
	retransmitted uint64  // by the sockets that have been closed
	scratch       []byte
}

// A socket is told of its epoll events.
type socket interface{ ready(events uint32) }

// NewHost returns a host with no task. dir is its agent's directory for namespaces.
func NewHost(script *load.Script, journal *history.Writer, dir string) (*Host, error) {
	events, err := newEvents()
	if err != nil {
		return nil, err
	}
	return &Host{script: script, journal: journal, dir: dir, events: events, tasks: map[addr.ID]*task{}, scratch: make([]byte, readSize)}, nil
}

// Run runs the tasks, and returns only if it cannot.
func (h *Host) Run() error {
	return h.events.serve(func(batch []event) {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, e := range batch {
			// The descriptor may be another socket's by now, which then finds nothing to do.
			if int(e.Fd) < len(h.sockets) && h.sockets[e.Fd] != nil {
				h.sockets[e.Fd].ready(e.Events)
			}
		}
		for _, t := range h.woken {
			t.wake()
		}
		h.woken = h.woken[:0]
		for s := h.timers.due(history.Now()); s != nil; s = h.timers.due(history.Now()) {
			s.play()
		}
		h.events.wakeAt(h.timers.next())
	})
}

// own makes s the receiver of a descriptor's events.
func (h *Host) own(fd int, s socket) {
	if missing := fd + 1 - len(h.sockets); missing > 0 {
		h.sockets = append(h.sockets, make([]socket, missing)...)
	}
	h.sockets[fd] = s
}

// wake has Run look at all of a task's sockets and senders.
func (h *Host) wake(t *task) {
	h.woken = append(h.woken, t)
	h.events.wakeAt(history.Now())
}

// Create starts the tasks that begin on the plan's host of this index and have a stream.
func (h *Host) Create(index int) error {
	plan := h.script.Plan()
	used := plan.Used()
	for number, end := plan.Fleet.HostTasks(index); number < end; number++ {
		if !used[number] {
			continue
		}
		if err := h.create(h.script.ID(number)); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) create(id addr.ID) error {
	t, err := h.newTask(id)
	if err == nil {
		err = t.namespace.Do(t.makeListener)
	}
	if err == nil {
		err = t.listen()
	}
	if err != nil {
		return fmt.Errorf("task %v: %w", id, err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	t.run()
	return nil
}

// Open connects the streams that those tasks send on, and returns once each has echoed its greeting.
func (h *Host) Open(ctx context.Context, index int) error {
	var senders []*sender
	for _, slot := range h.script.SlotsOn(index) {
		h.mu.Lock()
		s := h.tasks[h.script.ID(slot.Sender)].addSender(slot, load.Place{})
		s.Begin(0)
		if s.Open {
			s.conn.flush()
		}
		h.mu.Unlock()
		senders = append(senders, s)
	}
	for _, s := range senders {
		if err := h.awaitGreeting(ctx, s); err != nil {
			return fmt.Errorf("stream %d of task %v: %w", s.Slot.Index, s.task.id, err)
		}
	}
	return nil
}

func (h *Host) awaitGreeting(ctx context.Context, s *sender) error {
	for {
		h.mu.Lock()
		open, greeted := s.Open, s.Open && s.conn.Greeted
		h.mu.Unlock()
		switch {
		case greeted:
			return nil
		case !open:
			return errors.New("it was refused or reset")
		case !wait.For(ctx, pollEvery):
			return context.Cause(ctx)
		}
	}
}

// Start sets the tasks going. It follows Script.SetStart; a task that arrives later starts by itself.
func (h *Host) Start() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range h.tasks {
		h.wake(t)
	}
}

// Counts returns how many streams still have a message to send or an echo to come, and how many segments the tasks'
// sockets have sent again.
func (h *Host) Counts() (outstanding int, retransmitted uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	retransmitted = h.retransmitted
	for _, t := range h.tasks {
		if !t.running {
			outstanding++ // until its move has ended
			continue
		}
		for _, s := range t.senders {
			if s.Outstanding() {
				outstanding++
			}
		}
		for c := range t.conns {
			retransmitted += retransmissions(c.fd)
		}
	}
	return outstanding, retransmitted
}
