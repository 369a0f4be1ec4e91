package agent

import "perch.example/perch/internal/agent/handoff"

// What a runtime needs of the handoff.
type (
	Runtime     = handoff.Runtime
	Adopter     = handoff.Adopter
	Assessor    = handoff.Assessor
	Assessed    = handoff.Assessed
	Guest       = handoff.Guest
	Revivable   = handoff.Revivable
	Done        = handoff.Done
	StateWriter = handoff.StateWriter
	StateReader = handoff.StateReader
	Port        = handoff.Port
	StopReason  = handoff.StopReason
)

// The reasons for stopping a task.
const (
	StopMoved     = handoff.StopMoved
	StopDeleted   = handoff.StopDeleted
	StopAbandoned = handoff.StopAbandoned
	StopFenced    = handoff.StopFenced
	StopFailed    = handoff.StopFailed
	StopShutdown  = handoff.StopShutdown
	StopUnmapped  = handoff.StopUnmapped
)
