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
package mover

import (
	"context"
	"fmt"
	"io"

	"perch.example/perch/addr"
)

// A Task is one machine's copy of a task. Dir and ID together name it.
type Task struct {
	ID addr.ID `json:"address"`
	// Dir is the machine's directory, which its agents share.
	Dir string `json:"dir"`
	// Agent is the one that calls, and Peer the other host of the task's latest move, if any.
	Agent addr.Locator `json:"agent,omitzero"`
	Peer  addr.Locator `json:"peer,omitzero"`
	// Namespace is the path of the task's network namespace, and Container its CNI container id, if one has been
	// attached. By the time of Discard they may have gone.
	Namespace string `json:"namespace,omitempty"`
	Container string `json:"container,omitempty"`
	// Untouched says that Checkpoint or Restore has certainly not begun, so an ending has only a preparation to undo.
	Untouched bool `json:"untouched,omitempty"`
}

// A Mover carries processes. Steps for different tasks run at once, and those for one task never overlap.
//
// A step's context ends if the move is cancelled or the agent stops. The step should then finish or undo its work,
// and return. The next step waits for that, even if it comes from the agent's next process.
//
// Once any step has begun, Resume or Discard follows, whatever fails or restarts meanwhile. Either may be repeated,
// or come to a mover that has restarted and knows nothing of the task. An error from any other step aborts the move.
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
	// Discard ends the processes, which are already cut off. It is also called when the task is deleted or fenced.
	Discard(ctx context.Context, t Task) error
}

// A step names one of a Mover's methods.
type step string

const (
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
