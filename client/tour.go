package client

import (
	"context"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/rpc"
)

// longestVisit bounds one attempt of a tour. It outlasts a dial, and a replica's wait for a new leader.
const longestVisit = 10 * time.Second

// A tour is the route of a registering host. Any replica passes a registration on, so the host looks for no
// leader. It holds one connection at a time, so a herd that finds the store slow does not multiply.
type tour struct {
	tracker *tracker
	tried   []addr.Locator
	at      *replica // nil until the next view
	visit   *view
}

func (t *tour) view() *view {
	t.stop()
	if t.at == nil {
		next := t.tracker.unpolled(t.tried)
		if next == 0 {
			t.tried, next = nil, t.tracker.unpolled(nil)
		}
		t.moveTo(next)
	}
	t.visit = newView(t.at, 0)
	end := t.visit.end
	late := time.AfterFunc(longestVisit, func() { end(errSilent) })
	context.AfterFunc(t.visit.ctx, func() { late.Stop() })
	return t.visit
}

func (t *tour) moveTo(at addr.Locator) {
	t.tried = append(t.tried, at)
	t.at, _ = t.tracker.replica(at) // nil once the client is closed
}

func (t *tour) failed(failure *Error) {
	if t.at == nil || failure.Outcome == Unknown || failure.Reason == Overloaded {
		return // the replica is in touch with a leader, and another would cost a handshake
	}
	t.at.conn.Reset()
	t.at = nil
	// A replica that names the leader could not pass the call on.
	leader, err := addr.ParseLocator(rpc.AsNotLeader(failure.Err).GetLeader())
	if err == nil && !slices.Contains(t.tried, leader) {
		t.moveTo(leader)
		t.stop() // which ends the pause
	}
}

func (t *tour) stop() {
	if t.visit != nil {
		t.visit.end(nil)
	}
}
