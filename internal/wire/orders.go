package wire

import (
	"time"

	"perch.example/perch/addr"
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
	// OpMoveOut opens a move at its source. It sets Move, Task (the current mapping) and Peer (the target).
	OpMoveOut
	// OpMoveIn opens a move at its target. It sets Move, Task (the current mapping), Peer (the source) and Kind.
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
)

// Order is one instruction from the store to one incarnation of a host.
type Order struct {
	Op   Op
	Task addr.Mapping
	Move addr.Revision
	Peer addr.Locator
	Kind []byte
	Args []byte
}

// Size returns the bytes that the order takes of OrdersRoom.
func (o *Order) Size() int { return 1 + mappingSize + 8 + 8 + 2 + len(o.Kind) + 2 + len(o.Args) }

func order(c *coder, o *Order) {
	enum(c, &o.Op, OpRebase)
	mapping(c, &o.Task)
	u64(c, &o.Move)
	u64(c, &o.Peer)
	blob(c, &o.Kind)
	blob(c, &o.Args)
}

// OrdersRoom is the space for orders in one datagram.
const OrdersRoom = MaxBody - 18

// Orders carries committed orders, numbered from 1 within the incarnation. The host applies each
// once, in sequence, ignores those past a gap, and always answers with a Report, so an empty Orders is
// a probe. A host ignores a lower incarnation than its own, and is fenced by a higher one.
type Orders struct {
	Age
	Incarnation uint64
	First       uint64
	Orders      []Order
}

// Type implements Message.
func (*Orders) Type() Type { return TypeOrders }

func (m *Orders) code(c *coder) {
	u64(c, &m.Incarnation)
	u64(c, &m.First)
	list(c, &m.Orders, order)
}

// MoveState is a host's final word on its side of a move. It never changes once given.
type MoveState uint8

const (
	// Kept is the source's word that it has not released the task and never will.
	Kept MoveState = iota + 1
	// Released is the source's word that it has given the task up.
	Released
	// Running is the target's word that it has run the task.
	Running
	// Refused is the target's word that it has not run the task and never will.
	Refused
)

// MoveReport is the settled side of one open move.
type MoveReport struct {
	Move  addr.Revision
	State MoveState
}

// The most that one Report lists. A host with more to say sends several.
const (
	MaxMoveReports = 100
	MaxFailed      = 12
)

// Report is a host's answer to Orders. The host also sends one unasked, to the replica that last sent
// it Orders, when a move becomes Kept or Running, and to every replica while Failed is not empty.
type Report struct {
	Age
	Incarnation uint64
	// Applied is the number of the last order applied.
	Applied uint64
	// Quiet is how long ago the host last passed on a packet for a task that is not there.
	Quiet time.Duration
	Moves []MoveReport
	// Failed lists tasks that ended by themselves or could not start, until the store stops them.
	Failed []addr.Mapping
}

// Type implements Message.
func (*Report) Type() Type { return TypeReport }

func (m *Report) code(c *coder) {
	u64(c, &m.Incarnation)
	u64(c, &m.Applied)
	u64(c, &m.Quiet)
	list(c, &m.Moves, func(c *coder, r *MoveReport) {
		u64(c, &r.Move)
		enum(c, &r.State, Refused)
	})
	list(c, &m.Failed, mapping)
}
