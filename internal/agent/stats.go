package agent

import (
	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/node/histogram"
)

// Drop is a reason for discarding a message.
type Drop = path.Drop

// Stats counts what an agent holds and has done.
type Stats struct {
	path.Stats
	Tasks, OpenMoves int
	// IncomingBytes is the state of the tasks that are being copied here.
	IncomingBytes int
	// FreezeTimes run from freezing a task to releasing it, or to its running again.
	FreezeTimes histogram.Histogram
}

// Stats returns the counters so far.
func (a *Agent) Stats() Stats {
	k := a.Keeper.Stats()
	s := Stats{Stats: a.Path.Stats(), Tasks: k.Tasks, OpenMoves: k.OpenMoves, IncomingBytes: k.IncomingBytes, FreezeTimes: k.FreezeTimes}
	s.Drops[path.DropUnexpected] += k.Unexpected
	return s
}
