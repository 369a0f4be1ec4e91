package hidden

import (
	"errors"
	"time"
)

// Timers go on firing while their process is stopped, and the calls that read them say "no time left" both of one that is
// not set and of one whose interrupt is still to come. This file reads the kernel's own state. A stopped process sets no
// timer and takes no signal, so a timer's only change is to fire once, and that leaves its end as it was.

var (
	timerQueued, timerRunning = memberOf("hrtimer", "is_queued", "state"), memberOf("hrtimer", "base.running")
	timerEnd, timerBase       = memberOf("hrtimer", "_softexpires"), memberOf("hrtimer", "base.clockid")
)

// A Schedule says when a timer fires, as if none of the ticks that its process has yet to hear of had been counted.
type Schedule struct {
	// IsSet is false if there is nothing to hear of, now or later.
	IsSet bool
	// End is by Clock, in the machine's first time namespace. It may have passed.
	End, Interval time.Duration
	// Clock is CLOCK_MONOTONIC for a timer of CLOCK_REALTIME that was given a relative time.
	Clock int32
}

func (w *walk) schedule(timer, interval uint64) Schedule {
	return Schedule{End: time.Duration(w.read(timer, timerEnd)), Interval: time.Duration(interval), Clock: int32(w.read(timer, timerBase))}
}

// isQueued reports whether an hrtimer is still to fire. If not, all that it does as it fires has been done.
func (w *walk) isQueued(timer uint64) bool {
	const timeout = 10 * time.Second // It fires in an interrupt, but a hypervisor may take that processor away.
	for deadline := time.Now().Add(timeout); w.err == nil && timer != 0; {
		if w.read(timer, timerQueued) != 0 {
			return true
		}
		if w.read(timer, timerRunning) != timer { // The kernel sets this before it takes the timer from its queue.
			return false
		}
		if time.Now().After(deadline) {
			w.err = errors.New("a timer does not finish firing")
		}
	}
	return false
}

var (
	fileTimer, fileInterval = memberOf("timerfd_ctx", "t.tmr"), memberOf("timerfd_ctx", "tintv")
	fileTicks, fileExpired  = memberOf("timerfd_ctx", "ticks"), memberOf("timerfd_ctx", "expired")
)

// Timer is for a timerfd. ticks are those that its schedule does not account for.
func (f File) Timer() (s Schedule, ticks uint64, _ error) {
	at := f.private()
	if at == 0 { // Its process has gone.
		return s, 0, f.err
	}
	timer := at + f.offset(fileTimer)
	s, ticks = f.schedule(timer, f.read(at, fileInterval)), f.read(at, fileTicks)
	s.IsSet = f.isQueued(timer)
	if !s.IsSet {
		ticks = f.read(at, fileTicks)
		if s.Interval != 0 && ticks > 0 && f.read(at, fileExpired) != 0 { // It rests until it is read.
			s.IsSet, ticks = true, ticks-1
		}
	}
	if s.IsSet && s.Interval != 0 {
		s.End, ticks = s.End-time.Duration(ticks)*s.Interval, 0
	}
	return s, ticks, f.err
}
