package client

import (
	"context"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

// A MoveRequest asks for a task to move.
type MoveRequest struct {
	// RequestID is generated if it is empty. Set it to repeat a call that ended
	// Unknown, or to be able to after a crash. The client cannot tell whether a
	// caller's id was sent before, so with one, a call that finds no majority is
	// Unknown instead of Refused.
	RequestID       string
	ID              addr.ID
	Name            string        // in place of ID
	ExpectedVersion addr.Revision // zero matches any
	To              string        // a host's name; empty lets the store choose
	ExcludeRacks    []string      // racks that the task must not go to
	// AllowEmptyRacks lets ExcludeRacks name racks that have been retired or are yet to be filled.
	// Without it those are a NotFound error, since they may be typing mistakes.
	AllowEmptyRacks bool
	// Cold stops the task, and starts it afresh at the target under the same address.
	Cold bool
	// MaxStall is the longest that the task may be frozen. The move aborts before its freeze if the forecast is longer, and
	// in the freeze at the limit. A task's own limit holds too. With neither, only a forecast of over 2 s stops it.
	MaxStall time.Duration
}

// NoMaxStall is the greatest MaxStall, which stands for none.
const NoMaxStall = 24 * time.Hour

// wholeMilliseconds rounds no limit down to zero, which would remove it.
func wholeMilliseconds(d time.Duration) uint64 {
	return uint64(max(d.Milliseconds(), min(int64(d), 1)))
}

func microseconds(n uint64) time.Duration { return time.Duration(n) * time.Microsecond }

// Moved describes a move that has ended.
type Moved struct {
	MoveID   addr.Revision // the revision at which it began; zero if it never did
	Task     Task          // as the move left it
	From, To string
	Frozen   time.Duration // for the longest of its tries
}

// Move moves a task, and returns when the move has ended. It fills in Moved for
// an aborted or lost move too.
func (c *Client) Move(ctx context.Context, r MoveRequest) (Moved, error) {
	if r.MaxStall < 0 {
		return Moved{}, invalid("the greatest stall is negative")
	}
	k := c.newWrite(r.RequestID)
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.Move, &perchv1.MoveRequest{
		RequestId: k.requestID, Address: taskText(r.ID, r.Name), ExpectedVersion: uint64(r.ExpectedVersion), To: r.To,
		ExcludeRacks: r.ExcludeRacks, CheckRacks: new(!r.AllowEmptyRacks), Cold: r.Cold, MaxStallMs: wholeMilliseconds(r.MaxStall),
	})
	return Moved{addr.Revision(answer.GetMoveId()), taskFrom(answer.GetTask()), answer.GetFrom(), answer.GetTo(), microseconds(answer.GetFrozenUs())}, err
}

// A Cause says why a move or a drain was aborted, or a task lost.
type Cause string

// The causes.
const (
	Cancelled        Cause = "cancelled"
	SourceSilent     Cause = "source_silent" // the store cancelled it
	NoRouter         Cause = "no_router"     // the store cancelled it
	HostGone         Cause = "host_gone"     // a host was stated to be off, or registered again
	AgentRestarted   Cause = "agent_restarted"
	TargetSilent     Cause = "target_silent"
	TargetSlow       Cause = "target_slow"
	PrepareFailed    Cause = "prepare_failed"
	RestoreFailed    Cause = "restore_failed"
	ResumeFailed     Cause = "resume_failed"
	CheckpointFailed Cause = "checkpoint_failed"
	TaskFailed       Cause = "task_failed"   // the task ended by itself
	HasObstacle      Cause = "obstacle"      // found before any freeze
	NoRoom           Cause = "no_room"       // at the target
	DeadlineNear     Cause = "deadline_near" // the store cancelled it, to move the task cold
	Fallback         Cause = "fallback"      // a standby could not carry the task, and the store begins the move again for CRIU
	Stalled          Cause = "stalled"       // the freeze reached its limit
)

// An Engine carries a task's processes in a live move. It is empty for a task that has none, for another mover than
// Perch's, and below cluster version 0.7.
type Engine string

// The engines.
const (
	Standby Engine = "standby" // builds a stopped copy on the target while the task runs
	CRIU    Engine = "criu"
)

func engineFrom(e perchv1.Engine) Engine { return nameOf[Engine](e, "ENGINE_") }

func causeFrom(c perchv1.Cause) Cause { return nameOf[Cause](c, "CAUSE_") }

// A CancelMoveRequest asks both hosts of a task's open move to give it up.
type CancelMoveRequest struct {
	RequestID string // see MoveRequest
	ID        addr.ID
	Name      string        // in place of ID
	MoveID    addr.Revision // zero matches any
}

// CancelMove returns nil once the move is aborted. It is refused if the move had gone too far, and commits.
func (c *Client) CancelMove(ctx context.Context, r CancelMoveRequest) error {
	_, err := unary(ctx, c.newWrite(r.RequestID), perchv1.StoreServiceClient.CancelMove, &perchv1.CancelMoveRequest{Address: taskText(r.ID, r.Name), MoveId: uint64(r.MoveID)})
	return err
}
