package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
	"perch.example/perch/internal/wire"
)

// The bounds on packets held for moving tasks. Beyond them packets are dropped, and streams resend.
const (
	MaxHeldPerTask = 16 << 20
	MaxHeldPerHost = 64 << 20

	heldOverhead = 64 // charged for each packet, so that empty ones count too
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

type heldPacket struct {
	from    addr.ID
	epoch   uint32
	payload []byte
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

// run lets a task go on, and gives it the packets that came while it could not.
func (a *Agent) run(now time.Time, t *task) {
	t.state = running
	t.guest.Resume(now)
	for _, p := range a.takeHeld(t) {
		t.guest.Deliver(now, p.from, p.epoch, p.payload)
	}
}

func (a *Agent) hold(t *task, m *wire.Data) {
	size := len(m.Payload) + heldOverhead
	if t.heldLen+size > MaxHeldPerTask || a.stats.HeldBytes+size > MaxHeldPerHost {
		a.drop(DropHoldFull)
		return
	}
	t.held = append(t.held, heldPacket{m.Src.ID, m.Src.Epoch, append([]byte(nil), m.Payload...)})
	t.heldLen += size
	a.stats.HeldBytes += size
	a.stats.HeldBytesPeak = max(a.stats.HeldBytesPeak, a.stats.HeldBytes)
}

func (a *Agent) takeHeld(t *task) []heldPacket {
	held := t.held
	a.stats.HeldBytes -= t.heldLen
	t.held, t.heldLen = nil, 0
	return held
}

// stopGuest ends this host's copy of a task, and leaves the task in the given state.
func (a *Agent) stopGuest(now time.Time, t *task, state taskState, why StopReason) {
	guest := t.guest
	t.state, t.guest = state, nil
	a.takeHeld(t)
	if guest != nil {
		guest.Stop(now, why)
	}
}

// remove forgets a task. If it has an open move, this host will now neither release nor run it.
func (a *Agent) remove(now time.Time, t *task, why StopReason) {
	delete(a.tasks, t.mapping.ID)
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
