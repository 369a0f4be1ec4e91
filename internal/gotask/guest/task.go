// Package guest joins a task and its streams into the one unit that a host
// agent runs, freezes and moves. It is pure: time, timers, packets and work
// off the loop all come from the agent, so a simulation can run it.
//
// Package host re-exports Kind, Task, Env and Timer as the public API.
package guest

import (
	"context"
	"io"

	"perch.example/perch/internal/gotask/stream"
)

// A Kind makes the tasks of one type.
type Kind struct {
	// New makes a task from the arguments it was created with. It runs on the
	// agent's loop. The task starts to act in Resume.
	New func(env *Env, args []byte) (Task, error)

	// Restore rebuilds a task from what its Checkpoint returned. It runs off
	// the loop and may block. The old host may still keep the task, so Restore
	// must not act: it may only call env.ID, env.Epoch, env.Stream,
	// env.Streams and env.NewTimer, and read or label streams. It may keep state.
	Restore func(env *Env, state []byte) (Task, error)

	// RestoreFrom, if set, is used in place of Restore, under the same rules. It
	// reads the state while the old host is still writing it. ctx ends, and reads
	// fail, if the move is given up. It never runs on the loop.
	RestoreFrom func(ctx context.Context, env *Env, state io.Reader) (Task, error)

	// Inline promises that Restore and the tasks' Checkpoint are quick and never
	// block. They then run on the loop, which shortens every freeze.
	Inline bool

	// Parallel promises that the kind's tasks share nothing, with each other or
	// with other kinds, that is not safe for concurrent use. A host runs callbacks
	// of different tasks at once only if all its kinds are Parallel.
	Parallel bool
}

// A Task is a program with a permanent address. It is driven by callbacks, so
// that a checkpoint always falls between two of them. All but Checkpoint run
// on the agent's loop, one at a time unless the Kind is Parallel, and must not block. A callback that
// panics fails its own task and no other.
//
// A task may also have the methods Established(s), called when the peer first
// answers a stream that the task dialed; Delivered(s), called once the peer has
// acknowledged every message and Close; and Retransmitted(s), called for each
// packet of s that is sent again.
type Task interface {
	// Resume says that the task now runs here: it is new, has arrived from
	// another host, or was thawed after a move that did not happen.
	Resume()

	// Accept announces a stream that a peer opened. Reset it to refuse.
	Accept(s *stream.Stream)

	// Message delivers the next message of s. msg is valid only during the call.
	// A stream that fails first delivers what it has acknowledged, even if it is paused.
	Message(s *stream.Stream, msg []byte)

	// Writable says that s was full and has room again.
	Writable(s *stream.Stream)

	// Closed says that the peer will send no more on s. err is nil if the peer
	// closed it and all its messages were delivered; the task may still send,
	// and must Close s in turn. Otherwise s is dead, and err says why; that
	// can follow an earlier call with nil.
	Closed(s *stream.Stream, err error)

	// Suspend says that the task is frozen for a move. It is the last chance
	// to send. Then come Checkpoint, and either Resume or Stop.
	Suspend()

	// Checkpoint returns the task's state; its streams are saved for it. It
	// runs off the loop and may block, and may only read env and its streams.
	// No other callback runs until it has returned.
	Checkpoint() ([]byte, error)

	// Stop is the last call on this copy of the task. reason is ErrMoved,
	// ErrDeleted, ErrFenced, ErrClosed or ErrAbandoned, or the task's own failure.
	// It is ErrStopped if the host has heard only from other hosts that the task was
	// deleted or lost, and cannot ask which.
	// ErrMoved comes once the task has resumed on its target.
	Stop(reason error)
}

// A Streamer is a Task whose state is too large to copy whole.
type Streamer interface {
	Task

	// CheckpointTo is used in place of Checkpoint, under the same rules. The state
	// is sent as it is written. ctx ends, and writes fail, if the move is given up.
	// It never runs on the loop.
	CheckpointTo(ctx context.Context, state io.Writer) error
}

// Base gives a Task that embeds it a default for everything but Message: no
// state, and each stream is closed when its peer closes it.
type Base struct{}

// Resume does nothing.
func (Base) Resume() {}

// Accept takes every stream.
func (Base) Accept(*stream.Stream) {}

// Writable does nothing.
func (Base) Writable(*stream.Stream) {}

// Closed closes this end too.
func (Base) Closed(s *stream.Stream, _ error) { s.Close() }

// Suspend does nothing.
func (Base) Suspend() {}

// Checkpoint saves no state.
func (Base) Checkpoint() ([]byte, error) { return nil, nil }

// Stop does nothing.
func (Base) Stop(error) {}
