//go:build amd64

package standby

import (
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// A schedule is that of a timerfd or a POSIX timer, with its end by the task's own clock. The copy is given an end that has
// passed as it is, so its kernel counts the ticks since and keeps their phase.
type schedule hidden.Schedule

func (s *Source) scheduleOf(found hidden.Schedule) (schedule, error) {
	if !found.IsSet || !hasOffset(found.Clock) {
		return schedule(found), nil
	}
	offsets, err := clockOffsets(s.pid)
	found.End = min(found.End, forever) + offsets.of(found.Clock)
	return schedule(found), err
}

// setting returns the arguments that set a timer of some clock. Both calls take the same flag.
func (c schedule) setting(t *Standby, clock int32) (flags uint64, address uint64, _ error) {
	isTooEarly, err := c.precedesBoot(t)
	if err != nil {
		return 0, 0, err
	}
	if isTooEarly && c.Clock == clock {
		return 0, 0, refuse("a periodic timer has been due since before this host started")
	}
	value := c.End
	flags = unix.TIMER_ABSTIME
	if c.IsSet && c.Clock != clock { // It was given a relative time, which setting the time of day must not change.
		now, err := readClocks(t.pid)
		if err != nil {
			return 0, 0, err
		}
		value, flags = c.End-now.Monotonic, 0
		if value < 0 && c.Interval != 0 { // Only an absolute time can lie in the past.
			day, err := readClock(t.pid, clock)
			if err != nil {
				return 0, 0, err
			}
			value, flags = value+day, unix.TIMER_ABSTIME
		}
	}
	return flags, c.place(t.stub, value), nil
}

// precedesBoot reports whether a periodic timer's end is before the start of the target's own clock. Linux would put it at that
// start, and so lose ticks and their phase.
func (c schedule) precedesBoot(t *Standby) (bool, error) {
	if !c.IsSet || c.Interval == 0 || !hasOffset(c.Clock) {
		return false, nil
	}
	offsets, err := clockOffsets(t.pid)
	return c.End < offsets.of(c.Clock), err
}

// place returns the address of a struct itimerspec.
func (c schedule) place(s *stub, value time.Duration) uint64 {
	setting := unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(c.Interval))}
	if c.IsSet {
		setting.Value = unix.NsecToTimespec(int64(max(value, 1)))
	}
	return s.place(bytesOf(&setting))
}
