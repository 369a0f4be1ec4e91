//go:build amd64

package standby

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An alarmRecord has the timers of setitimer and alarm. The first may fire while its process is frozen, and its members are
// read in the order in which that changes them. The signals that wait follow in the process's record.
type alarmRecord struct {
	IsSet uint64 `kernel:"signal.real_timer.is_queued|signal.real_timer.state"`
	// Firing is any timer whose function runs on the same processor.
	Firing   uint64 `kernel:"signal.real_timer.base.running"`
	End      uint64 `kernel:"signal.real_timer.node.expires"`
	Interval uint64 `kernel:"signal.it_real_incr"`
	// OfProcessor has an end and an interval for ITIMER_PROF, and then for ITIMER_VIRTUAL.
	OfProcessor [2][2]uint64 `kernel:"signal.it"`
}

// An alarm is one that is set. End is by the task's clock for ITIMER_REAL, and otherwise the processor time that is left.
type alarm struct {
	Which         int
	End, Interval time.Duration
}

// alarmKind carries those timers. It follows the signals that wait, so one that has fired since they were read fires
// again at once in the standby. Two of its signals become one.
type alarmKind struct{}

func (alarmKind) send(s *Source) error {
	if !s.frozen { // Gob takes long over a type that is new to it.
		return s.put([]alarm(nil))
	}
	all, err := readRealAlarm(s)
	if err != nil {
		return err
	}
	for clock, which := range []int{unix.ITIMER_PROF, unix.ITIMER_VIRTUAL} {
		end, interval := s.process.Alarms.OfProcessor[clock][0], s.process.Alarms.OfProcessor[clock][1]
		if end == 0 {
			continue
		}
		var used unix.Timespec
		if err := unix.ClockGettime(int32(^s.pid<<3|clock), &used); err != nil { // That is MAKE_PROCESS_CPUCLOCK.
			return os.NewSyscallError("clock_gettime", err)
		}
		all = append(all, alarm{which, time.Duration(int64(end) - used.Nano()), time.Duration(interval)})
	}
	return s.put(all)
}

func readRealAlarm(s *Source) ([]alarm, error) {
	if first := &s.process.Alarms; first.IsSet == 0 && first.Firing == 0 && first.Interval == 0 {
		return nil, nil
	}
	const tries = 1000
	for range tries {
		now, err := readOne[processRecord](s.engine.process, s.pid)
		if err != nil {
			return nil, err
		}
		r, hasFired := &now.Alarms, (now.Pending&^s.process.Pending)>>(unix.SIGALRM-1)&1 != 0
		if hasFired && now.NextTimerID != 0 { // That signal may be a POSIX timer's.
			if hasFired, err = s.engine.probe.ThreadAt(now.Address).AwaitsAlarm(); err != nil {
				return nil, err
			}
		}
		switch {
		case r.IsSet != 0:
			offsets, err := clockOffsets(s.pid)
			return []alarm{{unix.ITIMER_REAL, min(time.Duration(r.End), forever) + offsets.Monotonic, time.Duration(r.Interval)}}, err
		case r.Firing != 0:
			continue
		case hasFired || r.Interval != 0: // One with an interval is set again only as its signal is taken.
			return []alarm{{Which: unix.ITIMER_REAL, Interval: time.Duration(r.Interval)}}, nil
		}
		return nil, nil
	}
	return nil, refuse("its alarm cannot be read")
}

func (alarmKind) receive(t *Standby) error {
	var all []alarm
	if err := t.get(&all); err != nil {
		return err
	}
	for _, a := range all {
		left := a.End
		if a.Which == unix.ITIMER_REAL && a.End != 0 {
			now, err := readClocks(t.pid)
			if err != nil {
				return err
			}
			left -= now.Monotonic
		}
		setting := unix.Itimerval{Interval: unix.NsecToTimeval(int64(a.Interval)), Value: unix.NsecToTimeval(int64(max(left, 1)))}
		t.stub.add(unix.SYS_SETITIMER, uint64(a.Which), t.stub.place(bytesOf(&setting)), 0)
	}
	return t.stub.run(t.pid)
}
