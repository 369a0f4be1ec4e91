package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

type taskState uint8

const (
	arriving taskState = iota + 1 // a move is bringing it here
	running
	freezing // its checkpoint is being taken
	frozen   // its checkpoint is being copied
	released // given up; packets follow it until the move is closed
	gone     // no longer in Agent.tasks
)

// task is this host's copy of a task, or what it knows of one that is coming or going.
type task struct {
	agent   *Agent
	port    Port
	mapping addr.Mapping // the latest committed one
	kind    string
	state   taskState
	guest   Guest // nil before it is restored and after it has stopped
	move    *move // the open one
	held    []heldPacket
	heldLen int
}

func (a *Agent) newTask(now time.Time, m addr.Mapping, kind []byte, state taskState) *task {
	if old := a.tasks[m.ID]; old != nil {
		a.remove(now, old, StopFenced)
	}
	t := &task{agent: a, mapping: m, kind: string(kind), state: state}
	t.port = Port{id: m.ID, epoch: m.Epoch, task: t}
	a.tasks[m.ID] = t
	return t
}

func (a *Agent) start(now time.Time, o *wire.Order) {
	t := a.newTask(now, o.Task, o.Kind, frozen)
	guest, err := a.cfg.Runtime.Create(now, &t.port, o.Kind, o.Args)
	if err != nil {
		a.failed(now, t, err)
		return
	}
	t.guest = guest
	a.run(now, t)
}

// stopGuest ends this host's copy of a task, and leaves the task in the given state.
func (a *Agent) stopGuest(now time.Time, t *task, state taskState, why StopReason) {
	guest := t.guest
	t.state, t.guest = state, nil
	a.takeHeld(t, len(t.held))
	if guest != nil {
		guest.Stop(now, why)
	}
}

// remove forgets a task. If it has an open move, this host will now neither release nor run it.
func (a *Agent) remove(now time.Time, t *task, why StopReason) {
	delete(a.tasks, t.mapping.ID)
	a.saved.due = true
	a.stopGuest(now, t, gone, why)
	if t.move != nil {
		a.giveUp(now, t.move)
	}
}

// fail waits for the timers, because the guest is calling.
func (a *Agent) fail(now time.Time, t *task, err error) {
	a.timers.Set(&timer.Timer{Fire: func(now time.Time) {
		if t.state != gone && t.state != released {
			a.failed(now, t, err)
		}
	}}, now)
}

func (a *Agent) failed(now time.Time, t *task, err error) {
	a.cfg.Logger.Warn("task failed", "task", t.mapping.ID, "kind", t.kind, "error", err)
	if t.state != arriving { // otherwise the source still has it
		a.reportFailure(t.mapping)
	}
	a.remove(now, t, StopFailed)
}

// fence stops this host's copy of a task if the store has since given it up.
func (a *Agent) fence(now time.Time, id addr.ID, epoch uint32, why StopReason) {
	if t := a.tasks[id]; t != nil && t.port.epoch < epoch {
		a.remove(now, t, why)
	}
}
