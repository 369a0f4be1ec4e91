package driver

import (
	"time"

	"perch.example/perch/internal/store/state"
)

// The machine's clock stands still between leaders, and a drain's deadline must not.

// maxUnseen bounds an outage that is worked out from two clocks, since they may disagree and a cold move costs a task its memory.
const maxUnseen = 30 * time.Second

// A standstill is what a replica has seen of the latest batch.
type standstill struct {
	clock time.Duration
	stamp time.Time
	since time.Time // by this replica's clock, and no earlier than the batch was proposed
	seen  bool      // the replica has served under a leader, so since is close to that
}

func (d *Driver) watchClock(now time.Time) {
	s, clock, stamp := &d.standstill, d.m.Clock(), d.m.BatchTime()
	switch led := d.state.Leading || d.state.Leader != 0 && d.state.Leader != d.self; {
	case clock == s.clock && stamp.Equal(s.stamp) && !s.since.IsZero():
	case led || !s.seen:
		if led && !s.since.IsZero() {
			d.downtime = nil
		}
		*s = standstill{clock, stamp, now, led && d.state.Serving}
	default: // an election commits what the last leader proposed long ago
		later := min(max(clock-s.clock, stamp.Sub(s.stamp)), now.Sub(s.since))
		*s = standstill{clock, stamp, s.since.Add(max(later, 0)), true}
	}
}

// outage returns for how long the clock has stood.
func (d *Driver) outage(now time.Time) time.Duration {
	s := d.standstill
	if s.seen || s.stamp.IsZero() {
		return now.Sub(s.since)
	}
	believed := maxUnseen
	if d.downtime != nil && d.downtime() > 0 {
		believed += d.downtime() + now.Sub(s.since)
	}
	for _, r := range d.routers { // They may have run on while this replica's machine rebooted.
		if r.Leaderless > 0 && now.Sub(r.heard) < routerSilence {
			believed = max(believed, maxUnseen+time.Duration(r.Leaderless)*time.Second)
		}
	}
	return max(now.Sub(s.since), min(now.Sub(s.stamp), believed))
}

// chargeOutage takes the time without a leader off the deadline. It goes through the log, ahead of any request, so
// that later leaders know of it.
func (r *drainer) chargeOutage(now time.Time) {
	if left := r.timeLeft(now); r.drain.Deadline > 0 && left > 0 {
		left = max(left-r.outage(now), time.Millisecond) // zero would lift it
		r.propose(&state.UpdateDrain{ID: r.drain.ID(), Deadline: &left}, func(time.Time, state.Outcome, error) {})
	}
}
