package host

import (
	"perch.example/perch/internal/gotask/guest"
	"perch.example/perch/internal/gotask/stream"
)

// A Kind makes the tasks of one type, with two functions:
//
//	New(env *Env, args []byte) (Task, error)      // on the loop
//	Restore(env *Env, state []byte) (Task, error) // off the loop; may block
//
// Neither may act: a task starts to dial, send and set timers in Resume.
//
// For a large state, set this in place of Restore, and see Streamer:
//
//	RestoreFrom(ctx context.Context, env *Env, state io.Reader) (Task, error)
//
// Its field Inline promises that Restore and Checkpoint are quick and never
// block. They then run on the loop, which shortens every freeze.
type Kind = guest.Kind

// A Task is a program with a permanent address, driven by callbacks:
//
//	Resume()                       // runs here now: new, arrived or thawed
//	Accept(s *Stream)              // a peer opened s
//	Message(s *Stream, msg []byte) // msg is valid only during the call
//	Writable(s *Stream)            // s was full, and has room again
//	Closed(s *Stream, err error)   // nil: the peer closed s, so Close it too
//	Suspend()                      // frozen for a move
//	Checkpoint() ([]byte, error)   // off the loop, after Suspend; may block
//	Stop(reason error)             // the last call on this copy
//
// Callbacks run one at a time and, but for Checkpoint, must not block. One
// that panics fails its own task and no other, except that a panic in Checkpoint
// only aborts the move. Three more are optional:
//
//	Established(s *Stream)   // the peer has answered a Dial
//	Delivered(s *Stream)     // the peer has acknowledged every message, and Close
//	Retransmitted(s *Stream) // a packet was sent again
type Task = guest.Task

// A Streamer is a Task with one more method, which is used in place of Checkpoint:
//
//	CheckpointTo(ctx context.Context, state io.Writer) error
//
// The state is sent as it is written, and ctx ends if the move is given up.
type Streamer = guest.Streamer

// Base gives a Task that embeds it a default for everything but Message.
type Base = guest.Base

// An Env is a task's handle on its host:
//
//	ID() addr.ID
//	Epoch() uint32                      // rises when the task is restarted
//	Now() time.Time                     // when the current event began
//	Dial(peer addr.ID) (*Stream, error) // returns at once; Send straight away
//	Stream(id StreamID) *Stream         // nil once the stream has ended
//	Streams() iter.Seq[*Stream]
//	NewTimer(f func()) *Timer
//	Fail(err error)                     // ends the task; the store calls it lost
//	Do(f func()) error                  // runs f as a callback, and waits for it
//
// Do is for other goroutines, and deadlocks in a callback. The rest, but for ID
// and Epoch, is for callbacks only.
type Env = guest.Env

// A Timer calls its function as a callback of its task:
//
//	Set(at time.Time) // replaces any earlier setting
//	Stop()
//
// Timers wait while their task is frozen, and do not travel with it: a
// restored task makes them again.
type Timer = guest.Timer

// A Stream carries ordered messages, exactly once, between two tasks, wherever
// they move. Use it only in the callbacks of its task.
//
//	ID() StreamID          // the same on every host that the task moves to
//	Peer() addr.ID
//	Dialed() bool          // this end opened it
//	Established() bool     // the peer has answered
//	Send(msg []byte) error // copies msg; after ErrFull, wait for Writable
//	Full() bool            // wait for Writable; under overload, true before Send refuses
//	Buffered() int         // bytes that the peer has not acknowledged
//	Pause(), Unpause()     // hold back Message calls, and in time the sender
//	Close()                // send no more; what was sent still arrives
//	Reset()                // end both directions now
//
// Two fields are the task's own: Label, a uint64 that travels with the stream,
// and Data, of any type, which does not.
type Stream = stream.Stream

// A StreamID names a stream within its task, and is never reused.
type StreamID = stream.ID

// StreamStats counts the stream traffic of an agent's tasks.
type StreamStats = stream.Stats

// MaxMessage is the size of the largest message, in bytes.
const MaxMessage = stream.MaxMessage

// Errors from Stream.Send and Env.Dial.
var (
	ErrFull           = stream.ErrFull
	ErrTooLarge       = stream.ErrTooLarge
	ErrStreamClosed   = stream.ErrClosed
	ErrTooManyStreams = stream.ErrTooMany
	ErrNotRunning     = stream.ErrNotRunning
)

// Errors given to Task.Closed.
var (
	ErrReset         = stream.ErrReset
	ErrPeerRestarted = stream.ErrRestarted
	ErrPeerGone      = stream.ErrGone
	ErrDenied        = stream.ErrDenied
	ErrTimeout       = stream.ErrTimeout
	ErrProtocol      = stream.ErrProtocol
)

// Reasons given to Task.Stop.
var (
	ErrMoved     = guest.ErrMoved
	ErrDeleted   = guest.ErrDeleted
	ErrFenced    = guest.ErrFenced
	ErrClosed    = guest.ErrClosed
	ErrAbandoned = guest.ErrAbandoned
)

// Errors from Env.Do.
var (
	ErrFrozen  = guest.ErrFrozen
	ErrStopped = guest.ErrStopped
)
