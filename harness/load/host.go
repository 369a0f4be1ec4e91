package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/host"
)

// Cache reads a host's cache from inside a task's callback. *host.Agent is one.
type Cache interface {
	Cached(id addr.ID) (addr.Mapping, bool)
}

// A Host is the load's side of one life of one host agent. It is the agent's host.Observer.
type Host struct {
	script  *Script
	journal *history.Writer
	cache   atomic.Pointer[Cache]

	mu    sync.Mutex
	tasks map[addr.ID]*task // the copies that have run here and not stopped

	opening     atomic.Int64 // streams from Open that have not yet been answered
	outstanding atomic.Int64 // senders with a message still to send or to get back
}

// NewHost returns the load of a host that records in journal.
func (s *Script) NewHost(journal *history.Writer) *Host {
	return &Host{script: s, journal: journal, tasks: map[addr.ID]*task{}}
}

// inlineState is the most state that is quick enough to save and check on the agent's loop.
const inlineState = 64 << 10

// Kind returns the kind to register as KindName.
func (h *Host) Kind() host.Kind {
	moves := h.script.plan.Moves
	kind := host.Kind{
		Inline:   moves.Freeze.Max == 0 && moves.State.Max <= inlineState,
		Parallel: true,
		New:      func(env *host.Env, _ []byte) (host.Task, error) { return &task{host: h, env: env}, nil },
		Restore:  h.restore,
	}
	if moves.State.Max >= streamedState {
		kind.New = func(env *host.Env, _ []byte) (host.Task, error) { return largeTask{&task{host: h, env: env}}, nil }
		kind.RestoreFrom = h.restoreLarge
	}
	return kind
}

// Installed implements host.Observer.
func (h *Host) Installed(m addr.Mapping) { h.journal.Observe(m) }

// Attach lets the journal say whether the host had a current entry for each message, which one excuse depends on.
func (h *Host) Attach(cache Cache) { h.cache.Store(&cache) }

// version returns the version of the host's entry for id, or 0 if it has none.
func (h *Host) version(id addr.ID) uint64 {
	if cache := h.cache.Load(); cache != nil {
		if m, ok := (*cache).Cached(id); ok {
			return uint64(m.Version)
		}
	}
	return 0
}

// Open gives the tasks that start on the plan's host of this index their streams, and returns once each
// has been answered.
func (h *Host) Open(ctx context.Context, index int) error {
	for _, slot := range h.script.SlotsOn(index) {
		id := h.script.ID(slot.Sender)
		var t *task
		if err := poll(ctx, func() bool { t = h.task(id); return t != nil }); err != nil {
			return fmt.Errorf("task %v is not running on host %d: %w", id, index, err)
		}
		if err := t.env.Do(func() { t.addSender(slot, Place{}, 0).open() }); err != nil {
			return fmt.Errorf("open a stream from task %v: %w", id, err)
		}
	}
	if err := poll(ctx, func() bool { return h.opening.Load() == 0 }); err != nil {
		return fmt.Errorf("%d streams of host %d did not open: %w", h.opening.Load(), index, err)
	}
	return nil
}

// Start sets the host's tasks going. It follows Script.SetStart; a task that arrives later starts by itself.
func (h *Host) Start() error {
	if h.script.Started() == 0 {
		return errors.New("load: Start before SetStart")
	}
	h.mu.Lock()
	tasks := slices.Collect(maps.Values(h.tasks))
	h.mu.Unlock()
	for _, t := range tasks {
		if !t.sends.Load() {
			continue
		}
		if err := t.env.Do(t.play); err != nil && !errors.Is(err, host.ErrFrozen) && !errors.Is(err, host.ErrStopped) {
			return err
		}
	}
	return nil
}

// Outstanding returns how many of the streams that this host's tasks send on still have a message to send, or an echo
// to come. A task in mid-move may be counted on neither host for a moment.
func (h *Host) Outstanding() int { return int(h.outstanding.Load()) }

func (h *Host) task(id addr.ID) *task {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tasks[id]
}

func (h *Host) enter(t *task) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tasks[t.env.ID()] = t
}

func (h *Host) leave(t *task) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tasks[t.env.ID()] == t { // a task that has come back may already have replaced its old copy
		delete(h.tasks, t.env.ID())
	}
}

// poll waits for done. It serves only before the clock starts, where a few milliseconds cost nothing.
func poll(ctx context.Context, done func() bool) error {
	for !done() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}
