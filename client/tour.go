package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/node/rpc"
)

const (
	// longestVisit bounds one attempt of a tour, with its dial, which may take half of that.
	longestVisit = 10 * time.Second
	// maxDoubts unknown outcomes make a host leave a replica. A change of leader causes one, and a replica whose
	// calls the leader keeps dropping would cause them for ever.
	maxDoubts = 3
)

// A tour is the route of a registering host. Any replica passes a registration on, so the host looks for no
// leader. It holds one connection at a time, so a herd that finds the store slow does not multiply.
type tour struct {
	tracker *tracker
	tried   []addr.Locator
	at      *replica // nil until the next view
	sent    bool     // there by another replica
	doubts  int      // unknown outcomes there
	visit   *view
	report  func(error) // may be nil
}

func (t *tour) view() *view {
	t.stop()
	if t.at == nil {
		next := t.tracker.unpolled(t.tried)
		if next == 0 {
			t.tracker.relist()
			t.tried, next = nil, t.tracker.unpolled(nil)
		}
		t.moveTo(next, false)
	}
	t.visit = newView(t.at, 0)
	end := t.visit.end
	late := time.AfterFunc(longestVisit, func() { end(errSilent) })
	context.AfterFunc(t.visit.ctx, func() { late.Stop() })
	return t.visit
}

func (t *tour) moveTo(at addr.Locator, sent bool) {
	t.tried, t.sent, t.doubts = append(t.tried, at), sent, 0
	t.at, _ = t.tracker.replica(at) // nil once the client is closed
}

func (t *tour) failed(failure *Error) {
	if t.report != nil {
		t.report(failure)
	}
	if failure.Outcome == Unknown {
		t.doubts++
	}
	if t.at == nil || failure.Outcome == Unknown && t.doubts < maxDoubts || failure.Reason == Overloaded {
		return // the replica is in touch with a leader, and another would cost a handshake
	}
	t.at.conn.Reset()
	t.at = nil
	if timeout, ok := errors.AsType[net.Error](failure.Err); ok && timeout.Timeout() || errors.Is(failure.Err, errSilent) {
		t.stop() // the wait for it was pause enough
	}
	// A replica that names the leader could not pass the call on.
	leader, err := addr.ParseLocator(rpc.AsNotLeader(failure.Err).GetLeader())
	switch {
	case err != nil:
	case !slices.Contains(t.tried, leader):
		t.moveTo(leader, true)
		t.stop() // which ends the pause
	case !t.sent: // or two replicas that name each other would keep the host
		t.moveTo(leader, true)
	}
}

func (t *tour) stop() {
	if t.visit != nil {
		t.visit.end(nil)
	}
}
