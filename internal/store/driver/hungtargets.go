package driver

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// A source waits 30 s for a target that answers but makes no progress, as one whose disk hangs. A deadline may not have that long.
// So the source says early which moves are held up, and the leader takes one back if another host could have its task in time.
//
// A target that is only slow looks the same, and the others may be as slow. So the move is left until the last moment at which a
// quick host could still have the task. It is kept if that moment has passed, and its own target could still finish.

const (
	// switchTime is what it takes to cancel a move, and for a quick host to begin the next.
	switchTime = 2 * time.Second
	// The next host need not be quick. Its live move may use overrun of the cold move's slack, which takes no time from
	// the first host. In all, it gets at least a quarter as long as the first has had.
	overrun      = coldSlack - time.Second
	waitPerSpare = 4
)

// A hungMove is one that the leader has taken back from its target. The zero value stands for none.
type hungMove struct {
	id      addr.Revision
	cold    bool
	overrun time.Duration // by which the task goes cold later than it would have
}

// leaveHungTargets takes back at most one live and one cold move of each task. tasks are all of the source's.
func (r *drainer) leaveHungTargets(now time.Time, s *source, tasks []addr.ID) {
	for _, id := range r.roomOf(s.host).heldUp {
		mv := r.m.Move(id)
		if mv == nil || mv.From != s.host.ID || mv.Cancelled != 0 || r.cancelling[id] || !r.mayReplace(mv, mv.Cold()) {
			continue
		}
		t, a := r.drain.Task(mv.Task.ID).For(mv.Cold()), r.known(mv.Task.ID)
		earlier := r.hungMoves[t.Task]
		if t.To != "" || earlier.id != 0 && earlier.id != id && earlier.cold == mv.Cold() {
			continue
		}
		hung, left := hungMove{id: id, cold: mv.Cold()}, r.timeLeft(now)-coldSlack
		if a.Cold.Possible() { // so a live move must end before it would go cold
			left -= a.StopTimeout + s.copyTime
		}
		nextMove := switchTime
		if !mv.Cold() { // The overrun pays for the switch, if the copy takes longer than that.
			nextMove, hung.overrun = max(nextMove, r.liveCopyTime(now, s, tasks)), overrun
		}
		age := r.m.Since(mv.Begun) + now.Sub(r.stamped)
		if left > max(nextMove, age/waitPerSpare-hung.overrun) {
			continue
		}
		whole, rest := r.leastCopyTimes(now, s, r.copyOf(r.roomOf(s.host), t.Task))
		if whole > left+hung.overrun-switchTime { // No host is known to be quick enough.
			if rest < whole && rest <= left {
				continue
			}
			hung.overrun = 0
		}
		t.FailedAt = append(slices.Clip(t.FailedAt), mv.To)
		if r.hasUntriedHost(t, a.AtTarget(mv.Cold())) {
			r.hungMoves[t.Task] = hung
			r.cancelMove(mv, state.TargetSlow)
		}
	}
}

// liveCopyTime returns how long it would take to copy some of a source's tasks from the start.
func (r *drainer) liveCopyTime(now time.Time, s *source, tasks []addr.ID) time.Duration {
	var bytes float64
	for _, task := range tasks {
		bytes += float64(r.known(task).Size.Bytes())
	}
	return CopyTime(bytes, CopyRate(r.bandwidth(now, s.host)))
}

// leastCopyTimes returns how long all of a copy would take, and the rest of it, at the source's best speed or its cap.
// Both are zero if neither is known, since a link may be far quicker than coldRate.
func (r *drainer) leastCopyTimes(now time.Time, s *source, c wire.Copy) (whole, rest time.Duration) {
	rate := float64(r.bandwidth(now, s.host))
	if measured, ok := r.roomOf(s.host).speed.rate(r.timeLeft(now)); ok && (rate == 0 || measured < rate) {
		rate = measured
	}
	if rate == 0 {
		return 0, 0
	}
	return CopyTime(float64(c.Sent+c.Left), rate), CopyTime(float64(c.Left), rate)
}
