package state

import (
	"fmt"

	"perch.example/perch/internal/wire"
)

// Cause says why a move or a drain did not commit, or why a task was lost.
type Cause uint8

// The numbers are part of the stored format. Zero means that none is known.
const (
	Cancelled Cause = iota + 1
	SourceSilent
	NoRouter
	HostGone
	AgentRestarted
	TargetSilent
	TargetSlow
	PrepareFailed
	RestoreFailed
	ResumeFailed
	CheckpointFailed
	TaskFailed
	// The rest need edition 3.
	Obstacle
	NoRoom
	DeadlineNear
	// The rest need edition 5.
	Fallback
	Stalled
)

var hostCauses = map[wire.Cause]Cause{
	wire.CauseCancelled:        Cancelled,
	wire.CauseAgentRestarted:   AgentRestarted,
	wire.CauseTargetSilent:     TargetSilent,
	wire.CauseTargetSlow:       TargetSlow,
	wire.CausePrepareFailed:    PrepareFailed,
	wire.CauseRestoreFailed:    RestoreFailed,
	wire.CauseResumeFailed:     ResumeFailed,
	wire.CauseCheckpointFailed: CheckpointFailed,
	wire.CauseTaskGone:         TaskFailed,
	wire.CauseObstacle:         Obstacle,
	wire.CauseNoRoom:           NoRoom,
	wire.CauseFallback:         Fallback,
	wire.CauseStalled:          Stalled,
}

// causesBefore3 stand in for those that edition 2 lacks.
var causesBefore3 = map[Cause]Cause{Obstacle: CheckpointFailed, NoRoom: PrepareFailed}

// BlamesTarget reports whether other moves to the same host are likely to fail too.
func (c Cause) BlamesTarget() bool { return c >= TargetSilent && c <= ResumeFailed }

// explain says what happened to a move, for people. It returns "" for an unknown cause.
func (c Cause) explain(from, to *Host) string {
	switch c {
	case Cancelled:
		return "the move was cancelled"
	case SourceSilent:
		return fmt.Sprintf("host %q does not answer the store", from.Name)
	case NoRouter:
		return "no router serves"
	case AgentRestarted:
		return fmt.Sprintf("the agent of host %q or %q restarted", from.Name, to.Name)
	case TargetSilent:
		return fmt.Sprintf("host %q did not answer host %q", to.Name, from.Name)
	case TargetSlow:
		return fmt.Sprintf("host %q made no progress", to.Name)
	case PrepareFailed:
		return fmt.Sprintf("host %q could not prepare for the task", to.Name)
	case RestoreFailed:
		return fmt.Sprintf("host %q could not restore the task", to.Name)
	case ResumeFailed:
		return fmt.Sprintf("host %q could not resume the task", to.Name)
	case CheckpointFailed:
		return fmt.Sprintf("host %q could not checkpoint the task", from.Name)
	case TaskFailed:
		return fmt.Sprintf("the task ended on host %q", from.Name)
	case Obstacle:
		return fmt.Sprintf("host %q cannot move the task", from.Name)
	case NoRoom:
		return fmt.Sprintf("host %q has no room for the task", to.Name)
	case DeadlineNear:
		return "the drain's deadline leaves time only for a cold move"
	case Fallback:
		return "the task needs another engine"
	case Stalled:
		return "the task would have stalled for too long"
	default:
		return ""
	}
}
