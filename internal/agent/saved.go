package agent

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/packed"
	"perch.example/perch/internal/wire"
)

// A Journal lets an agent's tasks outlive its process. What it has been given must be there for the next
// process by the time that a call returns. After an error the agent falls silent, as if it had been killed.
type Journal interface {
	// SaveState replaces the state that Recover takes. It keeps no reference to it.
	SaveState(state []byte) error
	// SaveFloor replaces the Config.Floor that Recover needs.
	SaveFloor(floor addr.Revision) error
}

// An Adopter is a Runtime whose tasks can outlive an agent.
type Adopter interface {
	// Adopt finds a task that an earlier process left, which does nothing until Resume. arriving says that
	// a move was bringing it here, and it had not run.
	Adopt(now time.Time, port *Port, kind string, arriving bool) (Guest, error)
}

const savedVersion = 1

// saved is what the Journal has.
type saved struct {
	state, next []byte
	floor       addr.Revision
	// held is set while an order is half applied. Nothing that an order causes is a promise until it is
	// reported, and an order that was not saved is sent again.
	held bool
	due  bool
}

type muted struct{}

func (muted) Send(addr.Locator, wire.Message) {}

func (a *Agent) mute() { a.stopped, a.cfg.Sender = true, muted{} }

// save comes before anything that this host could not take back, and reports whether that may go ahead.
func (a *Agent) save() bool {
	s := &a.saved
	if a.cfg.Journal == nil || s.held {
		return true
	}
	if a.stopped {
		return false
	}
	if s.next, s.due = a.appendState(s.next[:0]), false; bytes.Equal(s.next, s.state) {
		return true
	}
	if a.cfg.Journal.SaveState(s.next) != nil {
		a.mute()
		return false
	}
	s.state, s.next = s.next, s.state
	return true
}

// saveFloor comes before a version is used.
func (a *Agent) saveFloor(version addr.Revision) {
	if a.cfg.Journal == nil || version <= a.saved.floor {
		return
	}
	if a.saved.floor = version; a.cfg.Journal.SaveFloor(version) != nil {
		a.mute()
	}
}

func (a *Agent) appendState(b []byte) []byte {
	b = packed.AppendUints(b, savedVersion, a.cfg.Incarnation, a.reporter.applied)
	for _, nodes := range [][]addr.Locator{a.routers, a.cfg.Replicas} {
		b = packed.AppendUints(b, uint64(len(nodes)))
		for _, node := range nodes {
			b = packed.AppendUints(b, uint64(node))
		}
	}
	b = packed.AppendUints(b, uint64(len(a.reporter.failed)))
	for _, m := range a.reporter.failed {
		b = appendMapping(b, m)
	}
	b = packed.AppendUints(b, uint64(len(a.moves)))
	for _, mv := range a.moves {
		b = packed.AppendUints(b, uint64(mv.id), uint64(mv.peer), uint64(mv.word))
		b = packed.AppendBools(b, mv.in != nil, mv.in != nil && mv.in.restored)
	}
	b = packed.AppendUints(b, uint64(len(a.tasks)))
	for _, id := range slices.Sorted(maps.Keys(a.tasks)) {
		t := a.tasks[id]
		var moveID addr.Revision
		if t.move != nil {
			moveID = t.move.id
		}
		b = packed.AppendUints(packed.AppendBlob(appendMapping(b, t.mapping), []byte(t.kind)), uint64(moveID))
	}
	return b
}

func appendMapping(b []byte, m addr.Mapping) []byte {
	return packed.AppendUints(b, uint64(m.ID), uint64(m.Locator), uint64(m.Version), uint64(m.Epoch))
}

func readMapping(r *packed.Reader) addr.Mapping {
	return addr.Mapping{
		ID: addr.ID(r.Uint()), Locator: addr.Locator(r.Uint()), Version: addr.Revision(r.Uint()), Epoch: uint32(r.UpTo(math.MaxUint32)),
	}
}

func readLocators(r *packed.Reader) []addr.Locator {
	nodes := make([]addr.Locator, r.Count(1))
	for i := range nodes {
		nodes[i] = addr.Locator(r.Uint())
	}
	return nodes
}

// Recover carries on the incarnation that saved a state, without a word from the store. Of the
// registration's fields, cfg needs only Floor. Tasks that the runtime cannot adopt are reported as failed.
func Recover(now time.Time, cfg Config, state []byte) (*Agent, error) {
	r := packed.NewReader(state)
	if version := r.Uint(); version != savedVersion {
		return nil, fmt.Errorf("the saved state has format %d, and this build reads %d", version, savedVersion)
	}
	cfg.Incarnation = r.Uint()
	applied := r.Uint()
	cfg.Routers, cfg.Replicas = readLocators(r), readLocators(r)
	a := New(now, cfg)
	a.timers.Set(&a.subscription.timer, now) // to cancel the last process's
	a.reporter.applied = applied
	for range r.Count(4) {
		a.reporter.failed = append(a.reporter.failed, readMapping(r))
	}
	a.readMoves(r)
	tasks := a.readTasks(now, r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("the saved state: %w", err)
	}
	a.saved.held = true
	for _, t := range tasks {
		a.adopt(now, t)
	}
	a.saved.held = false
	// If the store has replaced this incarnation meanwhile, this is how it finds out.
	a.reportNews()
	return a, nil
}

func (a *Agent) readMoves(r *packed.Reader) {
	for range r.Count(5) {
		mv := a.openMove(&wire.Order{Move: addr.Revision(r.Uint()), Peer: addr.Locator(r.Uint())})
		mv.word = wire.MoveState(r.UpTo(uint64(wire.Refused)))
		in, restored := r.Bool(), r.Bool()
		if targetsWord := mv.word == wire.Running || mv.word == wire.Refused; mv.word != 0 && targetsWord != in {
			r.Failf("move %d has the other side's word", mv.id)
		}
		if in {
			mv.in = &incoming{restored: restored}
			mv.timer.Fire = func(time.Time) { a.answer(mv) }
			continue
		}
		mv.out = new(outgoing)
		mv.timer.Fire = func(now time.Time) { a.retryHandoff(now, mv) }
		if mv.word == 0 { // a release is saved before it is sent, so there was none
			mv.word = wire.Kept
		}
	}
}

func (a *Agent) readTasks(now time.Time, r *packed.Reader) (tasks []*task) {
	for range r.Count(6) {
		m := readMapping(r)
		if a.tasks[m.ID] != nil {
			r.Failf("task %v is there twice", m.ID)
			return nil
		}
		t := a.newTask(now, m, r.Blob(), frozen)
		if t.move = a.findMove(addr.Revision(r.Uint())); t.move != nil {
			t.move.task = t
		}
		tasks = append(tasks, t)
	}
	for _, mv := range a.moves {
		if mv.word == 0 && mv.task == nil {
			r.Failf("move %d has no task", mv.id)
		}
	}
	return tasks
}

func (a *Agent) adopt(now time.Time, t *task) {
	mv := t.move
	if mv != nil && mv.word == 0 {
		t.state = arriving
	}
	err := errors.New("it ended with the agent")
	if runtime, ok := a.cfg.Runtime.(Adopter); ok {
		t.guest, err = runtime.Adopt(now, &t.port, t.kind, t.state == arriving)
	}
	switch {
	case mv != nil && mv.word == wire.Released:
		a.release(now, mv)
	case err != nil:
		a.failed(now, t, err)
	case t.state != arriving:
		a.run(now, t)
	case !mv.in.restored:
		a.refuse(now, mv)
	}
}

// Incarnation returns the revision at which this host registered.
func (a *Agent) Incarnation() uint64 { return a.cfg.Incarnation }
