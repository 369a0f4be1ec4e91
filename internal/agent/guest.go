package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
)

// MaxState is the largest checkpoint that a move carries. A task with a larger one stays where it is.
const MaxState = 256 << 20

// Runtime makes the tasks of one host. Its methods, a Guest's methods and every done function run on
// the agent's loop and must not block. Each done function is called exactly once, during the call that
// was given it or at any time after.
type Runtime interface {
	// Create makes a new task, which does nothing until Resume. kind and args are reused after the call.
	Create(now time.Time, port *Port, kind, args []byte) (Guest, error)
	// Restore rebuilds a task from its checkpoint, which it may keep. The task does nothing until Resume.
	Restore(now time.Time, port *Port, kind string, state []byte, done func(now time.Time, g Guest, err error))
}

// Guest is a task as its host sees it: packets in and out, and a state that can be carried away.
type Guest interface {
	// Resume lets the task run: it is new, has arrived, or was thawed. It never comes while a Freeze
	// is unfinished.
	Resume(now time.Time)
	// Deliver hands a running task one packet, which is reused after the call.
	Deliver(now time.Time, from addr.ID, fromEpoch uint32, payload []byte)
	// Freeze stops the task from acting, at once, and then produces its checkpoint.
	Freeze(now time.Time, done func(now time.Time, state []byte, err error))
	// Stop ends this copy of the task, in any state, without a packet to its peers.
	Stop(now time.Time, why StopReason)
}

// StopReason says why a copy of a task ended.
type StopReason uint8

const (
	// StopMoved means that the task carries on at another host.
	StopMoved StopReason = iota + 1
	// StopDeleted means that the task was deleted.
	StopDeleted
	// StopAbandoned means that this copy was restored for a move that did not happen, and never ran.
	StopAbandoned
	// StopFenced means that the store has given this copy or its host up for lost.
	StopFenced
	// StopFailed means that the task called Port.Fail.
	StopFailed
	// StopShutdown means that the agent is closing.
	StopShutdown
)

func (r StopReason) String() string {
	return [...]string{"unknown", "moved", "deleted", "abandoned", "fenced", "failed", "shutdown"}[r]
}

// Port is a task's attachment to its host. The agent fills in the source of what is sent through it, so
// a task cannot send as another. ID and Epoch are safe anywhere; the rest only on the agent's loop.
type Port struct {
	id    addr.ID
	epoch uint32
	task  *task
}

// ID returns the task's identifier.
func (p *Port) ID() addr.ID { return p.id }

// Epoch returns the task's incarnation.
func (p *Port) Epoch() uint32 { return p.epoch }

// Peer returns the other host of the task's open move, or zero.
func (p *Port) Peer() addr.Locator {
	if mv := p.task.move; mv != nil {
		return mv.peer
	}
	return 0
}

// Timers returns the agent's timers. The guest stops its own when it is frozen or stopped.
func (p *Port) Timers() *timer.Heap { return &p.task.agent.timers }

// Send sends one packet of at most wire.MaxPayload bytes, or drops it if the task is not running.
// It keeps no reference to payload, and never calls a guest before it returns.
func (p *Port) Send(now time.Time, to addr.ID, payload []byte) {
	p.task.agent.originate(now, p.task, to, payload)
}

// Fail reports that the task cannot go on. The agent stops it soon after, and the store marks it lost.
func (p *Port) Fail(now time.Time, err error) { p.task.agent.fail(now, p.task, err) }
