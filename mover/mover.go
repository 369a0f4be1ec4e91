// Package mover is the interface between an agent and whatever carries a task's processes between machines.
//
// A resident mover implements [Mover] and calls [Serve], and agents reach it with `perch host --mover SOCKET`.
// One process may serve many tasks and many agents. A move calls:
//
//	source                          target
//	PrepareCheckpoint -- preface -> PrepareRestore   while the task still runs
//	Checkpoint        -- state ---> Restore          while it is frozen
//	Discard                         Resume           if it has moved, or else
//	Resume                          Discard          if the move aborts
//
// The agents carry what a mover cannot see: packets on their way, connections that have not been accepted, and
// closed ones that are still sending. A move within one machine calls nothing.
//
// A cold move has the same steps, with [Task.Cold] set. A mover that is also a [Checker] can say beforehand what a
// move would take.
package mover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
)

// ErrUntouched, wrapped in the error of a Checkpoint, says that the task was refused before anything had stopped it.
var ErrUntouched = errors.New("the task was not touched")

// Untouched returns an error that reads as err, and is also [ErrUntouched].
func Untouched(err error) error { return untouched{err} }

type untouched struct{ error }

func (u untouched) Unwrap() []error { return []error{u.error, ErrUntouched} }

// A Task is one copy of a task, on one machine.
type Task struct {
	ID addr.ID `json:"address"`
	// Token names the copy, from its first step to its Discard. No other copy of any task has it, so a mover should
	// keep all that it knows of the copy under it.
	Token string `json:"token,omitempty"`
	// Epoch grows each time that the task is restarted.
	Epoch uint32 `json:"epoch,omitempty"`
	// Dir is the machine's directory, which its agents share.
	Dir string `json:"dir"`
	// Agent is the one that calls, and Peer the other host of the task's latest move, if any.
	Agent addr.Locator `json:"agent,omitzero"`
	Peer  addr.Locator `json:"peer,omitzero"`
	// NetNS is the copy's network namespace, and Namespace a path to that descriptor. Both last until the step
	// returns. They are unset if the copy has no namespace yet, or if neither a runtime nor a process still keeps it.
	NetNS     *os.File `json:"-"`
	Namespace string   `json:"namespace,omitempty"`
	// Container is the id under which a runtime attached that namespace. It is only a label: the runtime may give it
	// to another container.
	Container string `json:"container,omitempty"`
	// Cold says that the move carries no memory and no connection. Checkpoint ends the processes, as their owner
	// would, and writes what it takes to start them. Resume starts them, at the source too if the move aborts.
	Cold bool `json:"cold,omitempty"`
	// Version is the cluster version, where 7 stands for 0.7. The other host's release is no older. It is set for a check
	// and for PrepareCheckpoint, unless the agent is of 0.6.
	Version uint8 `json:"version,omitempty"`
	// Untouched says that Checkpoint or Restore has certainly not begun, so an ending has only a preparation to undo.
	Untouched bool `json:"untouched,omitempty"`
	// Fallback is set for the source's Resume, if the move has aborted with [ErrFallback]. It has that error's text.
	Fallback string `json:"fallback,omitempty"`
	// Fate says why a copy is discarded. It is empty in other steps, and if the agent cannot be sure.
	Fate Fate `json:"fate,omitempty"`
}

// A Fate is why a copy has ended.
type Fate string

const (
	// Moved is for the source of a move that has committed: the task carries on at Peer.
	Moved Fate = "moved"
	// Abandoned is for the target of a move that has aborted: this copy never ran.
	Abandoned Fate = "abandoned"
	// Deleted is for a task that has been deleted.
	Deleted Fate = "deleted"
	// Lost is for a copy that has failed, or that was fenced. Its files may be the only ones.
	Lost Fate = "lost"
)

// Enter runs f on a thread in the copy's network namespace. If there is none, its error is [fs.ErrNotExist].
func (t Task) Enter(f func() error) error {
	if t.NetNS == nil {
		return fmt.Errorf("the network namespace of %v: %w", t.ID, fs.ErrNotExist)
	}
	return netns.Inside(t.NetNS, f)
}

// In returns the task with an open namespace, or with none if that is nil.
func (t Task) In(namespace *os.File) Task {
	t.NetNS, t.Namespace = namespace, ""
	if namespace != nil {
		t.Namespace = netns.PathOf(namespace)
	}
	return t
}

// A Mover carries processes. Steps for different tasks run at once, and those for one task never overlap.
//
// A step's context ends if the move is cancelled or the agent stops. The step should then finish or undo its work,
// and return. The next step waits for that, even if it comes from the agent's next process.
//
// Once any step has begun, Resume or Discard follows, whatever fails or restarts meanwhile. Either may be repeated,
// or come to a mover that has restarted and knows nothing of the task. An error from any other step aborts the move.
//
// A mover that is down misses its Discards. Once it listens again, it should clear away the copies that [Tasks] lacks.
type Mover interface {
	// PrepareCheckpoint does at the source whatever can be done before the freeze. It may write a preface,
	// such as an early copy of the state, so that Checkpoint need only write what has changed.
	PrepareCheckpoint(ctx context.Context, t Task, preface io.Writer) error
	// Checkpoint stops the processes, keeps them able to resume, and writes their state.
	Checkpoint(ctx context.Context, t Task, state io.Writer) error
	// PrepareRestore does at the target whatever can be done before the freeze, such as [NewNamespace].
	PrepareRestore(ctx context.Context, t Task, preface io.Reader) error
	// Restore rebuilds the processes and their sockets in an attached namespace. They must not act yet. It may
	// begin before Checkpoint has ended, and state is cut short if that fails.
	Restore(ctx context.Context, t Task, state io.Reader) error
	// Resume lets the processes run, if they do not already. Packets wait until it returns, so it should leave
	// clearing up for later. An error means that they cannot run, and the task is lost. After a Checkpoint that
	// failed too, it is lost only if a process is stopped or frozen.
	Resume(ctx context.Context, t Task) error
	// Discard clears away a copy that has been cut off. The agent then kills what is left in its namespace.
	// It is also called when the task is deleted or fenced.
	Discard(ctx context.Context, t Task) error
}

// A step names one of a Mover's methods.
type step string

const (
	checkTarget       step = "check-target"
	check             step = "check"
	prepareCheckpoint step = "prepare-checkpoint"
	checkpoint        step = "checkpoint"
	prepareRestore    step = "prepare-restore"
	restore           step = "restore"
	resume            step = "resume"
	discard           step = "discard"
)

// call runs the step. The target's first two use in, and the source's use out.
func (s step) call(ctx context.Context, m Mover, t Task, in io.Reader, out io.Writer) error {
	switch s {
	case prepareCheckpoint:
		return m.PrepareCheckpoint(ctx, t, out)
	case checkpoint:
		return m.Checkpoint(ctx, t, out)
	case prepareRestore:
		return m.PrepareRestore(ctx, t, in)
	case restore:
		return m.Restore(ctx, t, in)
	case resume:
		return m.Resume(ctx, t)
	case discard:
		return m.Discard(ctx, t)
	}
	return fmt.Errorf("unknown step %q", s)
}

// A stepper is a Mover that treats all steps alike.
type stepper func(ctx context.Context, s step, t Task, in io.Reader, out io.Writer) error

func (f stepper) PrepareCheckpoint(ctx context.Context, t Task, preface io.Writer) error {
	return f(ctx, prepareCheckpoint, t, nil, preface)
}

func (f stepper) Checkpoint(ctx context.Context, t Task, state io.Writer) error {
	return f(ctx, checkpoint, t, nil, state)
}

func (f stepper) PrepareRestore(ctx context.Context, t Task, preface io.Reader) error {
	return f(ctx, prepareRestore, t, preface, nil)
}

func (f stepper) Restore(ctx context.Context, t Task, state io.Reader) error {
	return f(ctx, restore, t, state, nil)
}

func (f stepper) Resume(ctx context.Context, t Task) error  { return f(ctx, resume, t, nil, nil) }
func (f stepper) Discard(ctx context.Context, t Task) error { return f(ctx, discard, t, nil, nil) }
