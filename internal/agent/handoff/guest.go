package handoff

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
)

// Runtime makes the tasks of one host. Its methods, a Guest's methods and every Done run on the agent's loop, and
// must not block.
type Runtime interface {
	// Create makes a new task, which does nothing until Resume. kind and args are reused after the call.
	Create(now time.Time, port *Port, kind, args []byte) (Guest, error)
	// Expect makes the empty copy that a move will fill.
	Expect(now time.Time, port *Port, kind string) (Guest, error)
}

// Done ends a step of a Guest. It is called once, during the call that was given it or at any time after. After Stop
// it is ignored, and may be left out.
type Done = func(now time.Time, err error)

// Guest is a task as its host sees it: packets in and out, and a state that can be carried away. Its steps never
// overlap, and come in these orders:
//
//	new or adopted:  Resume
//	at a target:     PrepareIn, Restore, Resume
//	at a source:     PrepareOut, Freeze, and Stop if the task moves or Resume if it does not
//	                 PrepareOut, Stay
//
// Stop may come at any point, even during a step. A step that fails is followed by what ends the move: Stay, Resume or
// Stop.
//
// A step's ctx ends when its move does, which includes the step showing no progress for StepPatience. The step should
// then finish or undo its work, and call done.
type Guest interface {
	Inbox
	// PrepareOut and PrepareIn do what they can for a move while the task still runs, both at the same time. The
	// preface is for what can be copied ahead. What the target has not read when it is done is thrown away.
	PrepareOut(ctx context.Context, now time.Time, preface StateWriter, done Done)
	PrepareIn(ctx context.Context, now time.Time, preface StateReader, done Done)
	// Stay undoes PrepareOut at a source whose task will not be frozen after all.
	Stay(now time.Time)
	// Freeze stops the task from acting, at once, and then writes its checkpoint. It may send packets until done.
	Freeze(ctx context.Context, now time.Time, state StateWriter, done Done)
	// Restore rebuilds the task from its checkpoint, whose end may not have been written yet. The task does nothing
	// until Resume.
	Restore(ctx context.Context, now time.Time, state StateReader, done Done)
	// Resume lets the task run. Packets pass both ways from the call on. An error loses the task, so the runtime
	// alone decides how long to keep trying.
	Resume(now time.Time, done Done)
	// Stop ends this copy of the task, without a packet to its peers. Other tasks may be frozen meanwhile,
	// so all but the least of the work belongs in the background.
	Stop(now time.Time, why StopReason)
}

// Enter runs f on the agent's loop and waits for it, or reports false if the loop has stopped.
type Enter = func(f func(now time.Time)) bool

// A StateWriter takes a checkpoint or a preface, by one of its two methods. Both are called on the loop.
type StateWriter interface {
	// Put adds b without copying it. b must not change until the guest is resumed or stopped, or stays.
	Put(now time.Time, b []byte)
	// Writer returns a writer for one goroutine off the loop. It blocks while a few MiB wait for the target, and
	// fails once ctx has ended. It needs no flush at the end, and must not be used after done.
	Writer(ctx context.Context, enter Enter) io.Writer
}

// A StateReader gives a checkpoint or a preface, by either Collect or Reader. Its methods are called on the loop.
type StateReader interface {
	// Size returns the bytes that the source has written so far, and whether those are all.
	Size() (size uint64, final bool)
	// Collect calls whole, on the loop, once the checkpoint is all in memory. If the move ends first it never does,
	// and the guest is stopped.
	Collect(now time.Time, whole func(now time.Time, state []byte))
	// Reader returns a reader for one goroutine off the loop. It gives io.EOF only at the end of a checkpoint that
	// succeeded, and fails once ctx has ended.
	Reader(ctx context.Context, enter Enter) io.Reader
}

// StopReason says why a copy of a task ended.
type StopReason uint8

const (
	// StopMoved means that the task carries on at another host.
	StopMoved StopReason = iota + 1
	// StopDeleted means that the task was deleted.
	StopDeleted
	// StopAbandoned means that this copy was made for a move that did not happen, and never ran.
	StopAbandoned
	// StopFenced means that the store has given this copy or its host up for lost.
	StopFenced
	// StopFailed means that the task called Port.Fail, or could not be resumed.
	StopFailed
	// StopShutdown means that the agent is closing.
	StopShutdown
	// StopUnmapped means StopDeleted or StopFenced, and that no router or replica answers to say which.
	StopUnmapped
)

func (r StopReason) String() string {
	return [...]string{"unknown", "moved", "deleted", "abandoned", "fenced", "failed", "shutdown", "unmapped"}[r]
}

// Port is a task's attachment to its host. The agent fills in the source of what is sent through it, so
// a task cannot send as another. ID, Epoch and Progress are safe anywhere; the rest only on the agent's loop.
type Port struct {
	id    addr.ID
	epoch uint32
	task  *task
}

// ID returns the task's identifier.
func (p *Port) ID() addr.ID { return p.id }

// Tenant returns the task's.
func (p *Port) Tenant() addr.Tenant { return p.task.tenant }

// Epoch returns the task's incarnation.
func (p *Port) Epoch() uint32 { return atomic.LoadUint32(&p.epoch) }

// Peer returns the other host of the task's open move, or zero.
func (p *Port) Peer() addr.Locator {
	if mv := p.task.move; mv != nil {
		return mv.peer
	}
	return 0
}

// Move returns the id of the task's open move, or zero. The store may close a move while a cancelled step is still
// running, so the Stay or Resume that follows may see zero, or the next move.
func (p *Port) Move() addr.Revision {
	if mv := p.task.move; mv != nil {
		return mv.id
	}
	return 0
}

// Cold reports whether the task's open move stops it, to start it afresh at the target. Freeze then ends the task's
// processes, and Resume starts them, at whichever host. A guest that outlives its agent must remember that by itself.
func (p *Port) Cold() bool { return p.task.move != nil && p.task.move.cold }

// ArrivesUnstopped says that an arriving task's processes run on where they are, so its move is not a cold one.
func (p *Port) ArrivesUnstopped() {
	if p.Cold() {
		p.task.move.unstopped = true
	}
}

// Progress says that a step is getting on, though no state has passed. It restarts the step's StepPatience.
func (p *Port) Progress() { p.task.progress.Add(1) }

// Timers returns the agent's timers. The guest stops its own when it is frozen or stopped.
func (p *Port) Timers() *timer.Heap { return p.task.slot.Timers() }

// PayloadRoom returns the longest payload that the task can send.
func (p *Port) PayloadRoom() int { return p.task.slot.PayloadRoom() }

// Send sends one packet of at most PayloadRoom bytes, or drops it if the task is not running.
// It keeps no reference to payload, and never calls a guest before it returns.
func (p *Port) Send(now time.Time, to addr.ID, payload []byte) { p.task.slot.Send(now, to, payload) }

// SendMore is Send for a packet whose loss its transport would find from the next, which follows at once.
func (p *Port) SendMore(now time.Time, to addr.ID, payload []byte) {
	p.task.slot.SendMore(now, to, payload)
}

// RoomTo is PayloadRoom for so many bytes of IP packets to one task, whose way may take longer ones.
func (p *Port) RoomTo(now time.Time, to addr.ID, bytes int) int {
	return p.task.slot.RoomTo(now, to, bytes)
}

// Dropped counts a packet of the task's, or for it, that the guest has discarded.
func (p *Port) Dropped() { p.task.slot.Dropped() }

// Congestion returns the least time for which overload holds up packets to a task, or its answers. It is zero if there
// is none. Otherwise a packet that is sent again adds to it.
func (p *Port) Congestion(now time.Time, to addr.ID) time.Duration {
	return p.task.slot.Congestion(now, to)
}

// Settled returns a time before which all that was sent to a task has been answered, or is lost. The host still awaits
// receipts for later packets, or is too far behind its input to know, so it does no good to send those again.
func (p *Port) Settled(now time.Time, to addr.ID) time.Time { return p.task.slot.Settled(now, to) }

// Parked reports whether packets of the task wait for the routers to name the gateways, or for a busy lane.
func (p *Port) Parked() bool { return p.task.slot.Parked() }

// AskDNS puts a DNS query to the routers. It calls answer once at most, where Deliver would be called, and only while the
// task runs. Neither keeps the other's bytes.
func (p *Port) AskDNS(now time.Time, query []byte, answer func(now time.Time, reply []byte)) {
	p.task.slot.AskDNS(now, query, answer)
}

// Reserve counts packets that the guest holds against the host's limit on held ones, and reports whether they fit.
func (p *Port) Reserve(bytes int) bool { return p.task.slot.Reserve(bytes) }

// Unreserve undoes Reserve, also after the task has stopped.
func (p *Port) Unreserve(bytes int) { p.task.slot.Unreserve(bytes) }

// Fail reports that the task cannot go on. The agent stops it soon after, and the store marks it lost.
func (p *Port) Fail(now time.Time, err error) { p.task.keeper.fail(now, p.task, err) }
