package sim

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/wire"
)

// laned runs an agent as a host with several cores does: a task's packet goes to its lane, and to the agent as a
// whole only if the lane declines it.
type laned struct {
	*agent.Agent
	host *hostNode
}

// run makes an agent the host's logic.
func (h *hostNode) run(a *agent.Agent) { h.agent, h.logic, h.packets = a, laned{a, h}, 0 }

// Receive implements wire.Node.
func (l laned) Receive(now time.Time, from addr.Locator, m wire.Message) {
	if data, ok := m.(*wire.Data); ok {
		lanes := l.Lanes()
		l.host.inLane = true
		done := lanes[wire.Bucket(data.Dst)%len(lanes)].Handle(now, from, m)
		l.host.inLane = false
		if done {
			return
		}
	}
	l.Agent.Receive(now, from, m)
}
