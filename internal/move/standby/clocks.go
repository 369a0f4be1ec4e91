//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// Clocks are readings of the clocks that differ between hosts. Coarse is the monotonic one as of the host's last tick.
type Clocks struct{ Monotonic, Boot, Coarse time.Duration }

// readClocks returns what a process would read now.
func readClocks(pid int) (Clocks, error) {
	offsets, err := clockOffsets(pid)
	if err != nil {
		return Clocks{}, err
	}
	host, err := hostClocks()
	return Clocks{host.Monotonic + offsets.Monotonic, host.Boot + offsets.Boot, host.Coarse + offsets.Monotonic}, err
}

// hasOffset reports whether a timer's clock is one that a time namespace shifts.
func hasOffset(clock int32) bool {
	return clock == unix.CLOCK_MONOTONIC || clock == unix.CLOCK_BOOTTIME
}

// readClock returns what a process would read now of any clock that drives timers.
func readClock(pid int, clock int32) (time.Duration, error) {
	if hasOffset(clock) {
		now, err := readClocks(pid)
		return now.of(clock), err
	}
	var now unix.Timespec
	err := unix.ClockGettime(clock, &now)
	return time.Duration(now.Nano()), os.NewSyscallError("clock_gettime", err)
}

// hostClocks returns those of the first time namespace, which the kernel itself uses.
func hostClocks() (Clocks, error) {
	offsets, err := clockOffsets(os.Getpid())
	if err != nil {
		return Clocks{}, err
	}
	var monotonic, boot, coarse unix.Timespec
	err = errors.Join(unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic), unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot),
		unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &coarse))
	return Clocks{
		time.Duration(monotonic.Nano()) - offsets.Monotonic, time.Duration(boot.Nano()) - offsets.Boot, time.Duration(coarse.Nano()) - offsets.Monotonic,
	}, err
}

func clockOffsets(pid int) (Clocks, error) {
	text, err := os.ReadFile(procPath(pid, "timens_offsets"))
	if errors.Is(err, fs.ErrNotExist) {
		return Clocks{}, refuse("the kernel has no time namespaces, or the process has ended")
	}
	if err != nil {
		return Clocks{}, err
	}
	var monotonic, boot unix.Timespec
	_, err = fmt.Sscanf(string(text), "monotonic %d %d\nboottime %d %d", &monotonic.Sec, &monotonic.Nsec, &boot.Sec, &boot.Nsec)
	return Clocks{Monotonic: time.Duration(monotonic.Nano()), Boot: time.Duration(boot.Nano())}, err
}

// readWithTimeOfDay repeats a reading that a pause of this thread has parted from the time of day, since the standby's clocks
// would be out by that pause.
func readWithTimeOfDay(read func() (Clocks, error)) (Clocks, time.Time, error) {
	const tries, prompt = 10, 10 * time.Millisecond
	for try := 1; ; try++ {
		began := time.Now()
		c, err := read()
		if err != nil || try == tries || time.Since(began) < prompt {
			return c, began, err
		}
	}
}

// ClockOffsets returns those of a time namespace with the source's clocks, as the file timens_offsets takes them. It is for
// a [Launcher]. The time of day tells how long ago the clocks were read, which may be minutes if the target is slow to store files.
func (id Identity) ClockOffsets() (string, error) {
	host, now, err := readWithTimeOfDay(hostClocks)
	if err != nil {
		return "", err
	}
	delay := max(now.Sub(id.ReadAt), 0)
	c := Clocks{Monotonic: id.Clocks.Monotonic + delay, Boot: id.Clocks.Boot + delay}
	monotonic, boot := unix.NsecToTimespec(int64(c.Monotonic-host.Monotonic)), unix.NsecToTimespec(int64(c.Boot-host.Boot))
	return fmt.Sprintf("monotonic %d %d\nboottime %d %d\n", monotonic.Sec, monotonic.Nsec, boot.Sec, boot.Nsec), nil
}

// UnshareClocks gives the calling thread's next children such a namespace.
func (id Identity) UnshareClocks() error {
	offsets, err := id.ClockOffsets()
	if err != nil {
		return err
	}
	return spare.UnshareClocks(offsets)
}

// A namespace's offsets are fixed before its first process starts, so the standby's clocks lead or lag as this host's time
// of day does. longestClockWait bounds what a lag may add to the freeze, and furthestClockLead how far the clocks may jump.
const longestClockWait, furthestClockLead = 100 * time.Millisecond, 250 * time.Millisecond

// leadKind sees to it that no clock jumps forward, which would end every timeout within the jump. Each round starts with a
// reading. Any may be delayed, so the one that came soonest counts.
type leadKind struct {
	least    time.Duration
	hasLeast bool
}

func (*leadKind) send(s *Source) error {
	now, err := readClocks(s.pid)
	if err != nil {
		return err
	}
	return s.put(now.Monotonic)
}

func (k *leadKind) receive(t *Standby) error {
	var reading time.Duration
	if err := t.get(&reading); err != nil || k.hasLeast && k.least <= furthestClockLead {
		return err
	}
	now, err := readClocks(t.pid)
	if err != nil {
		return err
	}
	if lead := now.Monotonic - reading; !k.hasLeast || lead < k.least {
		k.least, k.hasLeast = lead, true
	}
	if t.frozen && k.least > furthestClockLead {
		return refuse("the standby's are up to %v ahead, as this host's time of day must be", k.least)
	}
	return nil
}

// clockKind sees to it that no clock goes back. The freeze usually outlasts any lag.
type clockKind struct{}

func (clockKind) send(s *Source) error {
	if !s.frozen {
		return nil
	}
	return s.put(s.stoppedAt)
}

func (clockKind) receive(t *Standby) error {
	if !t.frozen {
		return nil
	}
	var frozen Clocks
	if err := t.get(&frozen); err != nil {
		return err
	}
	return awaitClocks(t.pid, frozen)
}

// awaitClocks returns once a process can read no time that is before some readings. The coarse clock may need a tick more.
func awaitClocks(pid int, least Clocks) error {
	const shortestSleep = 100 * time.Microsecond
	for {
		now, err := readClocks(pid)
		if err != nil {
			return err
		}
		lag := max(least.Monotonic-now.Monotonic, least.Boot-now.Boot)
		if max(lag, least.Coarse-now.Coarse) > longestClockWait {
			return refuse("the standby's are %v behind", max(lag, least.Coarse-now.Coarse))
		}
		if lag <= 0 && now.Coarse >= least.Coarse {
			return nil
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(max(lag, shortestSleep)))), nil) // The loop makes up for a short one.
	}
}
