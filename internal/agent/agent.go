// Package agent is the logic of one host.
package agent

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/timer"
)

type task struct{ agent *Agent }

// Agent is one host.
type Agent struct{ timers timer.Heap }

func (*Agent) originate(time.Time, *task, addr.ID, []byte) {}
func (*Agent) fail(time.Time, *task, error)                {}
