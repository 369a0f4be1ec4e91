//go:build amd64

package standby

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// This file sets the timers that timerKind has made. See journal/bugs/move-disturbs-timers-and-waits.md.

// firingTimeout bounds the wait for a due timer's signal. That comes in an interrupt, but a hypervisor may take the processor away.
const firingTimeout = 10 * time.Second

// timerOf returns the id of the POSIX timer that has sent a signal, if one has. The witness refuses a signal that only says so,
// as after a move by CRIU.
func timerOf(info trace.SignalInfo) (id int32, isTimers bool) {
	const fromTimer = -2 // This is SI_TIMER.
	return int32(info[2]), int32(info[1]) == fromTimer
}

// start adds the call that sets a timer.
func (timer *standbyTimer) start(t *Standby) error {
	timer.isStarted = true
	if timer.Clock < 0 {
		t.stub.add(unix.SYS_TIMER_SETTIME, uint64(timer.ID), 0, timer.Schedule.place(t.stub, timer.Schedule.End), 0)
		return nil
	}
	flags, setting, err := timer.Schedule.setting(t, timer.Clock)
	t.stub.add(unix.SYS_TIMER_SETTIME, uint64(timer.ID), flags, setting, 0)
	return err
}

// A queueCursor follows the end of one of a standby's queues of signals.
type queueCursor struct {
	tid      int
	isShared bool
	seen     int
}

// fire starts a timer whose signal waits in the source, and returns once that is in the standby's queue too.
func (c *queueCursor) fire(t *Standby, id int32) error {
	timer := t.timers[id]
	if timer == nil || !timer.Schedule.IsSet || timer.isStarted { // The kernel would drop a deleted timer's signal.
		return nil
	}
	if timer.left > longestClockWait {
		return refuse("the signal of timer %d waits, but by this host's clock it is due only in %v", id, timer.left)
	}
	if err := timer.start(t); err != nil {
		return err
	}
	if err := t.stub.run(c.tid); err != nil {
		return err
	}
	isWanted := func(info trace.SignalInfo) bool {
		sender, isTimers := timerOf(info)
		return isTimers && sender == id
	}
	for deadline := time.Now().Add(firingTimeout); time.Now().Before(deadline); {
		fresh, err := trace.Thread(c.tid).QueuedAfter(c.isShared, c.seen)
		c.seen += len(fresh)
		if err != nil || slices.ContainsFunc(fresh, isWanted) {
			return err
		}
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // It lasts as long as the timer's slack.
	}
	return refuse("timer %d does not fire in the standby", id)
}

// timerStartKind sets the timers that had no signal waiting.
type timerStartKind struct{}

func (timerStartKind) send(*Source) error { return nil }

func (timerStartKind) receive(t *Standby) error {
	// Those that have come due fire as they are set, and so queue their signals in this order.
	soonestFirst := slices.SortedFunc(maps.Values(t.timers), func(a, b *standbyTimer) int {
		return cmp.Or(cmp.Compare(a.left, b.left), cmp.Compare(a.ID, b.ID))
	})
	for _, timer := range soonestFirst {
		if timer.isStarted || !timer.Schedule.IsSet {
			continue
		}
		if err := timer.repeatLastSignal(t); err != nil {
			return err
		}
		if timer.isStarted {
			continue
		}
		if err := timer.start(t); err != nil {
			return err
		}
	}
	return t.stub.run(t.pid)
}

// repeatLastSignal starts a timer with its last overruns, if that can be done. Only taking a signal sets those, so the timer is
// set as it was before its last signal, and the standby takes that again. The kernel then moves it on to its next tick.
func (timer *standbyTimer) repeatLastSignal(t *Standby) error {
	if !timer.mayRepeatLastSignal(t) {
		return nil
	}
	earlier := timer.Schedule
	earlier.End -= time.Duration(timer.LastOverruns+1) * earlier.Interval
	isTooEarly, err := earlier.precedesBoot(t)
	if err != nil || isTooEarly {
		return err
	}
	receiver := t.threads[cmp.Or(int(timer.Event.Receiver), t.ownPID)]
	signal := unix.Signal(timer.Event.Signal)
	waits, err := isWaiting(receiver.tid, signal)
	if err != nil || waits {
		return err
	}
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	if err := receiver.recall(); err != nil {
		return err
	}
	var taken trace.SignalInfo
	timeout := unix.NsecToTimespec(int64(firingTimeout))
	details := t.stub.place(bytesOf(&taken))
	t.stub.add(unix.SYS_TIMER_SETTIME, uint64(timer.ID), unix.TIMER_ABSTIME, earlier.place(t.stub, earlier.End), 0)
	t.stub.add(unix.SYS_RT_SIGTIMEDWAIT, t.stub.placeWords(1<<(signal-1)), details, t.stub.place(bytesOf(&timeout)), signalSetSize)
	if err := t.stub.run(receiver.tid); err != nil {
		return err
	}
	copy(bytesOf(&taken), t.stub.shared[details-stubAddress:])
	if sender, isTimers := timerOf(taken); !isTimers || sender != timer.ID {
		return refuse("an alarm has fired while timer %d was being set", timer.ID)
	}
	// With more overruns than the source's it has come due meanwhile, and the caller must set it again to keep that tick.
	timer.isStarted = int64(taken[2]>>32) == timer.LastOverruns
	return nil
}

// mayRepeatLastSignal is false of a timer that is due, whose tick the kernel would count among the overruns.
func (timer *standbyTimer) mayRepeatLastSignal(t *Standby) bool {
	isBetweenTicks := timer.left > 0 && timer.left <= timer.Schedule.Interval
	isRelative := timer.Schedule.Clock != timer.Clock // It could not stay so.
	signal := unix.Signal(timer.Event.Signal)
	disturbsTracer := signal == unix.SIGTRAP || signal == unix.SIGCONT || signal == unix.SIGSTOP
	if timer.LastOverruns <= 0 || !isBetweenTicks || isRelative || disturbsTracer {
		return false
	}
	for _, other := range t.timers { // The standby could take another timer's signal.
		if other != timer && other.Schedule.IsSet && other.Event.Notify != silent && other.Event.Signal == timer.Event.Signal {
			return false
		}
	}
	return true
}

// isWaiting reports whether a stopped thread could take a signal of some number.
func isWaiting(tid int, signal unix.Signal) (bool, error) {
	for _, isShared := range []bool{false, true} {
		queue, err := trace.Thread(tid).Queued(isShared)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(queue, func(info trace.SignalInfo) bool { return info.Signal() == signal }) {
			return true, nil
		}
	}
	return false, nil
}
