package handoff

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// A hint that a task is mapped nowhere does not say whether it was deleted or lost, and the task must not be told the
// wrong one. The store's order says, and so does the table of any router or replica. No other copy runs yet, so the
// task runs on for a moment while they are asked.
const (
	// orderPatience outlasts an election, and the resending of an order.
	orderPatience = 2 * time.Second
	// The order usually comes within askEvery. Then the nodes are asked in turn.
	askEvery = orderPatience / 40
)

// Unmapped is Fence for a task that is mapped nowhere. A later mapping to this host overrules it: a restored store has
// forgotten a deletion, and found the copy.
func (k *Keeper) Unmapped(now time.Time, m addr.Mapping) {
	t := k.tasks[m.ID]
	if t == nil || t.port.epoch >= m.Epoch || t.mapping.Version > m.Version || t.unmapped {
		return
	}
	t.unmapped = true
	end, turn := now.Add(orderPatience), wire.Bucket(m.ID)
	var ask timer.Timer
	ask.Fire = func(now time.Time) {
		switch {
		case t.state == gone || t.port.epoch >= m.Epoch:
		case t.mapping.Version > m.Version:
			t.unmapped = false
		case !now.Before(end):
			k.remove(now, t, StopUnmapped)
		default:
			if nodes := slices.Concat(k.cfg.Routers, k.cfg.Replicas); len(nodes) > 0 {
				k.cfg.Sender.Send(nodes[turn%len(nodes)], &wire.Query{Task: m.ID})
			}
			turn++
			k.timers.Set(&ask, timer.Earliest(now.Add(askEvery), end))
		}
	}
	k.timers.Set(&ask, now.Add(askEvery))
}

// receiveAccount takes a node's answer. One that lags names no later epoch, and changes nothing.
func (k *Keeper) receiveAccount(now time.Time, m *wire.Account) {
	if t := k.tasks[m.Known.ID]; t == nil || !t.unmapped {
		return
	}
	why := StopFenced
	if m.Deleted {
		why = StopDeleted
	}
	k.fence(now, m.Known.ID, m.Known.Epoch, why)
}
