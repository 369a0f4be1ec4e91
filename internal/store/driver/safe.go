package driver

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/store/schedule"
	"perch.example/perch/internal/store/state"
)

const (
	// An emptied host whose senders have been told is safe once it has forwarded nothing for quietTime, or after
	// linger whatever it does. A new leader does not know when the host emptied, but an election has passed since.
	quietTime       = 200 * time.Millisecond
	linger          = 1200 * time.Millisecond
	inheritedLinger = 300 * time.Millisecond
	quietPoll       = 50 * time.Millisecond
)

// lingering is the time between a host's last move and its being safe to switch off.
type lingering struct {
	emptied, giveUp time.Time
	emptiedBy       addr.Revision
	poll            timer.Timer
}

// watch follows an emptied host until it is safe to switch off.
func (r *drainer) watch(now time.Time, s *source, wait time.Duration) {
	s.emptied, s.giveUp, s.emptiedBy = now, now.Add(wait), r.m.Feed().Revision()
	s.poll.Fire = func(now time.Time) {
		if r.drain.Ended {
			return
		}
		r.contact(now, s.host)
		if s.host.IsGateway() {
			r.askForGateways(now)
		}
		r.timers.Set(&s.poll, now.Add(quietPoll))
		r.checkSafe(now, s)
	}
	r.timers.Set(&s.poll, now.Add(min(quietTime, wait)))
}

// checkSafe declares a host safe, if it is being watched and has become so.
func (r *drainer) checkSafe(now time.Time, s *source) {
	if !s.poll.Pending() {
		return
	}
	if !r.isSafe(now, s) {
		if k := r.links.of(s.host.ID); k != nil && k.heard.Equal(now) && k.quiet < quietTime {
			r.timers.Advance(&s.poll, latest(now.Add(quietTime-k.quiet), s.emptied.Add(quietTime)))
		}
		return
	}
	r.timers.Stop(&s.poll)
	r.propose(&state.Safe{Drain: r.drain.Key(), Host: s.host.ID}, func(now time.Time, _ state.Outcome, err error) {
		if err != nil {
			r.timers.Set(&s.poll, now.Add(quietPoll))
		} else {
			r.watchStandIns(now, s.host, s.emptied)
		}
	})
}

// isSafe decides whether an emptied host may be switched off: every other host has been told, it knows of its last
// commit, and no sender has needed it for a while. Time excuses the last two, so that a peer that is paused or deaf does
// not hold up the drain, but never the first. Nor does it excuse a gateway that has no stand-in.
func (r *drainer) isSafe(now time.Time, s *source) bool {
	if s.host.Off {
		return true
	}
	if _, needed := r.gatewayNeeded(now, s.host, s.emptied); needed {
		return false
	}
	k := r.links.of(s.host.ID)
	quiet := k != nil && k.acked == s.host.LastOrder() && k.quiet >= quietTime && k.heard.Sub(s.emptied) >= quietTime
	return (quiet || !now.Before(s.giveUp)) && r.told(now, schedule.Drained) >= s.emptiedBy
}
