package wire

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
)

// The limits on what describes a task, set so that any order fits one datagram.
const (
	MaxKind = 64
	MaxArgs = 1024
)

// Op is what an order asks of a host.
type Op uint8

const (
	// OpStart runs a new or restarted task. It sets Task, Kind and Args.
	OpStart Op = iota + 1
	// OpStop ends a task that was deleted or lost. Task is its new mapping, without a locator.
	OpStop
	// OpMoveOut opens a move at its source. It sets Move, Task (the current mapping), Peer (the target) and Args.
	OpMoveOut
	// OpMoveIn opens a move at its target. It sets Move, Task (the current mapping), Peer (the source), Kind and Args.
	OpMoveIn
	// OpPeerGone says that the other host of Move is gone. The host settles its side and reports it.
	OpPeerGone
	// OpCommit closes Move at both hosts. Task is the new mapping.
	OpCommit
	// OpAbort closes Move at both hosts without moving the task. Task is the mapping that now holds:
	// the old one, or one without a locator if the task was lost.
	OpAbort
	// OpDrop ends a copy that a census decided against. Task is the mapping that now holds.
	OpDrop
	// OpRebase ends a census. It closes every move, and the copies that are left are mapped to the host
	// at Task.Version.
	OpRebase
	// OpRun tells the target of Move that the source has released the task. It sets Move and Task.
	OpRun
	// OpCancel asks either host of Move to give it up. A source does unless it has released the task, and a target
	// unless it has restored it. It sets Move and Task.
	OpCancel
	// OpFound comes before OpRebase, for a copy that was mapped to the host only after the census. Task is that mapping.
	OpFound
	// OpKeep has a host keep its frozen copy of a lost task as a checkpoint, until OpRevive, OpStop or OpDrop. Task has
	// the copy's epoch.
	OpKeep
	// OpRevive runs that checkpoint. Task is the new mapping.
	OpRevive
	// OpPeerings changes which tenants reach each other. Args is a peering.Patch.
	OpPeerings
)

// tenantBit is added to the op of an order that ends with a tenant.
const tenantBit Op = 0x80

// Order is one instruction from the store to one incarnation of a host.
type Order struct {
	Op   Op
	Task addr.Mapping
	Move addr.Revision
	Peer addr.Locator
	Kind []byte
	Args []byte
	// Tenant goes with Kind.
	Tenant addr.Tenant
}

// Size returns the bytes that the order takes of OrdersRoom.
func (o *Order) Size() int {
	size := 1 + mappingSize + 8 + 8 + 2 + len(o.Kind) + 2 + len(o.Args)
	if o.Tenant != addr.DefaultTenant {
		size += 2 + len(o.Tenant)
	}
	return size
}

func order(c *coder, o *Order) {
	op := o.Op
	if o.Tenant != addr.DefaultTenant {
		op |= tenantBit
	}
	if u8(c, &op); c.reading {
		o.Op, o.Tenant = op&^tenantBit, addr.DefaultTenant
	}
	mapping(c, &o.Task)
	u64(c, &o.Move)
	u64(c, &o.Peer)
	blob(c, &o.Kind)
	blob(c, &o.Args)
	if op&tenantBit != 0 {
		tenantName(c, &o.Tenant)
		c.bad = c.bad || o.Tenant == addr.DefaultTenant
	}
	c.bad = c.bad || o.Op == 0 || o.Op > OpPeerings
}

// OrdersRoom is the space for orders in one datagram.
const OrdersRoom = MaxBody - relayOverhead - 44

// Orders carries committed orders, numbered from 1 within the incarnation. The host applies each
// once, in sequence, ignores those past a gap, and always answers with a Report, so an empty Orders is
// a probe. A host ignores a lower incarnation than its own, and is fenced by a higher one.
type Orders struct {
	Age
	Incarnation uint64
	// Token is how far the sender's history has got. A host obeys none below its incarnation or its last census,
	// and answers those with Superseded.
	Token uint64
	First uint64
	// NoGap says that the host has reported all the orders before First as applied. One that finds a gap all the same
	// has gone back in time, and stops as if fenced.
	NoGap  bool
	Orders []Order
	// Challenge, unless it is zero, is for the host's reports to repeat. That shows that it has run since.
	Challenge uint64
	// Version is the cluster version, which the host takes before the orders.
	Version version.Number
	// Bandwidth, unless it is zero, is the bytes of state that the host may send each second.
	Bandwidth uint64
}

// Type implements Message.
func (*Orders) Type() Type { return TypeOrders }

func (m *Orders) code(c *coder) {
	u64(c, &m.Incarnation)
	u64(c, &m.Token)
	u64(c, &m.First)
	flag(c, &m.NoGap)
	list(c, &m.Orders, order)
	later(c, func() {
		u64(c, &m.Challenge)
		later(c, func() {
			u8(c, &m.Version)
			later(c, func() { u64(c, &m.Bandwidth) })
		})
	})
}

// TypeSuperseded is the type of a Superseded.
const TypeSuperseded Type = 65

var _ = register[Superseded]()

// Superseded is a host's answer to the Orders of a store that a restored one has replaced, or of a deposed leader.
type Superseded struct {
	// Token is the least that the host obeys.
	Token uint64
}

// Type implements Message.
func (*Superseded) Type() Type { return TypeSuperseded }

func (m *Superseded) code(c *coder) { u64(c, &m.Token) }

// MoveState is a host's final word on its side of a move. It never changes once given.
type MoveState uint8

const (
	// Kept is the source's word that it has not released the task and never will.
	Kept MoveState = iota + 1
	// Released is the source's word that it has given the task up.
	Released
	// Running is the target's word that it has run the task.
	Running
	// Refused is the target's word that it has not restored the task and never will, so the source cannot release it.
	Refused
	// Discarded is the target's word that it had restored the task, and that this copy is gone. The source may have
	// released it, and has if the cause is CauseResumeFailed.
	Discarded
)

// Cause says why a move did not happen.
type Cause uint8

// The causes. Zero means none.
const (
	CauseCancelled        Cause = iota + 1 // the store ordered it
	CauseAgentRestarted                    // either host's agent lost the move's progress
	CauseTargetSilent                      // the target did not answer the source
	CauseTargetSlow                        // it answered, and made no progress
	CausePrepareFailed                     // it could not prepare for the task
	CauseRestoreFailed                     // it could not rebuild the task
	CauseResumeFailed                      // it was given the task, and could not make it run
	CauseCheckpointFailed                  // the source could not prepare or save the task, or not in time
	CauseTaskGone                          // the source no longer has a live task
	CauseObstacle                          // the source found, before the freeze, that the task cannot move in this way
	CauseNoRoom                            // the target lacks the memory or the disk
	CauseFallback                          // an engine has failed at either host, and the source will use another; it needs cluster version 0.7
	CauseStalled                           // the freeze reached its limit; it needs cluster version 0.7
)

func (c Cause) String() string {
	names := [...]string{
		"no cause was given", "the move was cancelled", "an agent restarted", "the target does not answer", "the target is too slow",
		"the target could not prepare", "the restore failed", "the task could not be resumed", "the checkpoint failed",
		"the task has ended on its source", "the task cannot move", "the target has no room", "the task needs another engine",
		"the freeze was too long",
	}
	if int(c) >= len(names) {
		return "a cause that this build does not know"
	}
	return names[c]
}

// MaxDetail is the longest text that goes with a Cause.
const MaxDetail = 300

// MoveReport is the settled side of one open move.
type MoveReport struct {
	Move  addr.Revision
	State MoveState
	// Cause and Detail go with Kept, Refused and Discarded. A source that was refused repeats the target's. Detail is
	// the runtime's own error, which may quote a user's program.
	Cause  Cause
	Detail string
	// Frozen is how long the task did not run for this move, as far as the host knows.
	Frozen time.Duration
	// Checkpoint says that the host still has the task's whole state, frozen. With Kept, it says that the target may.
	// It needs cluster version 0.5.
	Checkpoint bool
	// Unstopped says that a move which was ordered cold has stopped nothing. Only cluster version 0.5 orders any.
	Unstopped bool
	// Engine goes with Running, which has no Detail. It needs cluster version 0.7.
	Engine Engine
}

// Size returns the bytes that the report takes of MovesRoom.
func (r *MoveReport) Size() int { return 8 + 1 + 1 + 2 + len(r.Detail) + len(r.Engine.NotStandby) + 8 }

// These are a MoveReport's flags, in the byte of its state.
const checkpointBit, unstoppedBit = 0x80, 0x40

// The name of its engine is in that byte too.
const engineShift, engineBits = 4, 0x30

func moveReport(c *coder, r *MoveReport) {
	u64(c, &r.Move)
	state := r.State | MoveState(r.Engine.Name<<engineShift)
	if r.Checkpoint {
		state |= checkpointBit
	}
	if r.Unstopped {
		state |= unstoppedBit
	}
	if u8(c, &state); c.reading {
		r.State, r.Checkpoint, r.Unstopped = state&^(checkpointBit|unstoppedBit|engineBits), state&checkpointBit != 0, state&unstoppedBit != 0
		r.Engine.Name = EngineName(state & engineBits >> engineShift)
		c.bad = c.bad || r.State == 0 || r.State > Discarded
	}
	u8(c, &r.Cause)
	if r.Engine.Name == 0 {
		detail(c, &r.Detail)
	} else {
		detail(c, &r.Engine.NotStandby)
	}
	u64(c, &r.Frozen)
}

// What one Report has room for. A host with more to say sends several.
const (
	MaxFailed = 12
	MovesRoom = MaxBody - relayOverhead - 48 - MaxFailed*mappingSize
	MaxStuck  = MovesRoom / 8
)

// Report is a host's answer to Orders. The host also sends one unasked, to the replica that last sent
// it Orders, when it has a word on a move (Released only if the target is slow to confirm it) or
// Queued changes, and to every replica while Failed is not empty.
type Report struct {
	Age
	Incarnation uint64
	// Applied is the number of the last order applied.
	Applied uint64
	// Quiet is how long ago the host last passed on a packet for a task that is not there.
	Quiet time.Duration
	// Queued says that a move off the host waits for its turn to prepare, so another would only wait too.
	Queued bool
	// Trip is a round trip to the source of a task that has arrived since the last Report, or else zero.
	Trip  time.Duration
	Moves []MoveReport
	// Failed lists tasks that ended by themselves or could not start, until the store stops them.
	Failed []addr.Mapping
	// Challenge is that of the last Orders that had one.
	Challenge uint64
	// Supports is the release of the host's agent.
	Supports version.Number
	// Stuck lists tasks that a mover may have left paused. A Report that has any has no Moves.
	Stuck []addr.ID
}

// Type implements Message.
func (*Report) Type() Type { return TypeReport }

func (m *Report) code(c *coder) {
	u64(c, &m.Incarnation)
	u64(c, &m.Applied)
	u64(c, &m.Quiet)
	flag(c, &m.Queued)
	u64(c, &m.Trip)
	list(c, &m.Moves, moveReport)
	list(c, &m.Failed, mapping)
	later(c, func() {
		u64(c, &m.Challenge)
		later(c, func() {
			u8(c, &m.Supports)
			list(c, &m.Stuck, u64[addr.ID])
		})
	})
}
