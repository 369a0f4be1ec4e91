package driver

import (
	"time"

	"perch.example/perch/internal/store/state"
)

// budgeted is a drain's wait for the cluster's budget of hosts.
type budgeted struct {
	queued    bool // as last acted on
	admitting bool // the command is on its way through the log
}

// seekAdmission runs at each sweep, since much can free the budget: an uncordon, a retirement, or another drain's end.
func (r *drainer) seekAdmission() {
	op := &state.AdmitDrain{Drain: r.drain.Key()}
	if !r.drain.Queued || r.admitting || !op.Applies(r.m) {
		return
	}
	r.admitting = true
	r.propose(op, func(time.Time, state.Outcome, error) { r.admitting = false })
}

// noteAdmission starts the moves of a drain that has just left the queue.
func (r *drainer) noteAdmission(now time.Time) {
	if !r.queued || r.drain.Queued {
		return
	}
	r.queued, r.surveyEnds = false, now.Add(surveyFor)
	r.queue = r.scheduler.NewDrain(now, r) // Its spread over time begins now.
	r.countOpen()
	r.askWhoMeasures(now)
	r.replan(now, nil)
}

// littleMemory is what a host has free when an ordinary task may no longer fit.
const littleMemory = 1 << 30

// Room counts the active hosts that measure their memory, and those of them that have little free. Only the leader knows.
func (d *Driver) Room() (measured, full int) {
	if d.leader == nil {
		return 0, 0
	}
	for id, room := range d.leader.room {
		if h := d.m.Host(id); h == nil || h.Off || h.Cordoned || h.Unreachable || d.leader.roomOf(h) == nil {
			continue
		}
		measured++
		if room.free.Minus(room.promised).Memory < littleMemory {
			full++
		}
	}
	return measured, full
}
