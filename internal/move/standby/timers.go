//go:build amd64

package standby

import (
	"cmp"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// timerKind makes the timers of timer_create, and sets none. A timer whose signal waits is not given that signal: signalKind has
// it fire again, at that place in the queue. So the signal is the timer's own, and the copy's kernel counts its overruns.
// timerStartKind then sets the rest.
type timerKind struct{}

// mostTimerIDs bounds the freeze's work, since the copy reaches an id by making every timer before it. Each takes a microsecond.
const mostTimerIDs = 4096

type timerMessage struct {
	// Timers are in the order of their ids, and NextID is the one that the next will have.
	Timers []posixTimer
	NextID int32
}

type posixTimer struct {
	ID, Clock int32
	Event     timerEvent
	// Maker is the own id of the thread that must make it, or zero for any.
	Maker int
	// Schedule of a timer of processor time has the time that is left as its end.
	Schedule schedule
	// LastOverruns are what timer_getoverrun gives.
	LastOverruns int64
}

// A standbyTimer is a timer that the standby has made.
type standbyTimer struct {
	posixTimer
	// left is the time that it had left by then, which is negative if it was due.
	left      time.Duration
	isStarted bool
}

// toThread is SIGEV_THREAD_ID, and silent is SIGEV_NONE.
const toThread, silent = 4, 1

// A timerEvent is a struct sigevent.
type timerEvent struct {
	Value                    uint64
	Signal, Notify, Receiver int32
	Padding                  [11]int32
}

func (timerKind) send(s *Source) error {
	if s.process.NextTimerID > mostTimerIDs {
		return refuse("it has made over %d POSIX timers", mostTimerIDs)
	}
	if !s.frozen {
		return nil
	}
	var m timerMessage
	if s.process.NextTimerID == 0 {
		return s.put(m)
	}
	found, next, err := s.engine.probe.ThreadAt(s.process.Address).PosixTimers()
	if err != nil {
		return err
	}
	slices.SortFunc(found, func(a, b hidden.PosixTimer) int { return cmp.Compare(a.ID, b.ID) })
	m.NextID = next
	for _, each := range found {
		timer, err := s.describeTimer(each)
		if err != nil {
			return err
		}
		m.Timers = append(m.Timers, timer)
	}
	return s.put(m)
}

// A clock of processor time is negative. These are the lowest of its bits, and the rest are the complement of an id.
const clockTypeBits, clockOfThread, clockOfRunTime = 3, 4, 2

func (s *Source) describeTimer(found hidden.PosixTimer) (timer posixTimer, err error) {
	timer = posixTimer{ID: found.ID, Clock: found.Clock, Event: timerEvent{Value: found.Value, Signal: found.Signal, Notify: found.Notify}}
	if found.Notify&toThread != 0 {
		timer.Event.Receiver = found.Receiver
	}
	switch {
	case found.IsStale:
		return timer, refuse("timer %d has been set again while its signal waits", found.ID)
	case found.Clock == unix.CLOCK_REALTIME_ALARM || found.Clock == unix.CLOCK_BOOTTIME_ALARM:
		return timer, refuse("timer %d would wake its machine", found.ID)
	case found.Clock >= 0:
		timer.LastOverruns = found.LastOverruns
		timer.Schedule, err = s.scheduleOf(found.Schedule)
		return timer, err
	case found.HasSignal:
		return timer, refuse("the signal of timer %d, which counts processor time, waits", found.ID)
	}
	used, err := s.timeUsedFor(found)
	timer.Maker, timer.Schedule = int(found.Driver), schedule(found.Schedule)
	timer.Schedule.End -= used
	return timer, err
}

// timeUsedFor reads the clock of a timer of processor time.
func (s *Source) timeUsedFor(timer hidden.PosixTimer) (time.Duration, error) {
	for address, th := range s.threads.byAddress {
		switch {
		case th.ID != int(timer.Driver):
		case timer.Clock&(1<<clockTypeBits-1) == clockOfThread|clockOfRunTime:
			return s.engine.probe.ThreadAt(address).RunTime()
		case timer.Clock&clockOfThread == 0:
			var used unix.Timespec
			err := unix.ClockGettime(int32(^s.pid<<clockTypeBits)|timer.Clock&(clockOfThread-1), &used)
			return time.Duration(used.Nano()), os.NewSyscallError("clock_gettime", err)
		}
	}
	return 0, refuse("timer %d counts the processor time of another process, or of a thread that has ended", timer.ID)
}

func (timerKind) receive(t *Standby) error {
	if !t.frozen {
		return nil
	}
	var m timerMessage
	if err := t.get(&m); err != nil {
		return err
	}
	if err := m.create(t); err != nil {
		return err
	}
	t.timers = make(map[int32]*standbyTimer, len(m.Timers))
	readings := map[int32]time.Duration{}
	for _, timer := range m.Timers {
		clock := timer.Schedule.Clock
		if _, isRead := readings[clock]; !isRead {
			now, err := readClock(t.pid, clock)
			if err != nil {
				return err
			}
			readings[clock] = now
		}
		t.timers[timer.ID] = &standbyTimer{posixTimer: timer, left: timer.Schedule.End}
		if timer.Clock >= 0 {
			t.timers[timer.ID].left -= readings[clock]
		}
	}
	return t.stub.run(t.pid)
}

// create makes a timer for every id, and deletes those that the source lacks.
func (m *timerMessage) create(t *Standby) error {
	coming := m.Timers
	for id := range m.NextID {
		if len(coming) == 0 || coming[0].ID != id {
			t.stub.add(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, 0, t.stub.placeWords(0))
			t.stub.add(unix.SYS_TIMER_DELETE, uint64(id))
			continue
		}
		if err := coming[0].create(t); err != nil {
			return err
		}
		coming = coming[1:]
	}
	return nil
}

func (timer *posixTimer) create(t *Standby) error {
	maker := t.threads[cmp.Or(timer.Maker, t.ownPID)]
	if maker.tid != t.pid {
		if err := t.stub.run(t.pid); err != nil {
			return err
		}
		if err := maker.recall(); err != nil {
			return err
		}
	}
	t.stub.add(unix.SYS_TIMER_CREATE, uint64(timer.Clock), t.stub.place(bytesOf(&timer.Event)), t.stub.placeWords(0))
	if maker.tid == t.pid {
		return nil
	}
	return t.stub.run(maker.tid)
}
