//go:build amd64

package standby

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A timerFile is a timerfd on a clock that moves with the task.
type timerFile struct {
	Clock, Ticks uint64
	// Deadline is by the task's clock, or zero if the timer is not set.
	Deadline, Interval time.Duration
}

func claimsTimer(r *fileRecord) bool {
	return r.isAnonymous("[timerfd]") && (r.TimerClock == unix.CLOCK_MONOTONIC || r.TimerClock == unix.CLOCK_BOOTTIME)
}

// read asks for the time that is left, which also has the kernel count the ticks of a timer that nobody has read. If the
// timer fires between that and the reading of the count, it asks again.
func (f *timerFile) read(s *Source, r *fileRecord) error {
	const tries = 8
	f.Clock = r.TimerClock
	return borrow(s.pidfd, r.fd(), func(own int) error {
		for range tries {
			before, err := readTicks(s, r.fd())
			if err != nil {
				return err
			}
			if err := f.readDeadline(s, own); err != nil {
				return err
			}
			if f.Ticks, err = readTicks(s, r.fd()); err != nil || f.Ticks == before {
				return err
			}
		}
		return refuse("descriptor %d is a timer that fires too often to be read", r.FD)
	})
}

func readTicks(s *Source, fd int) (ticks uint64, err error) {
	lines, err := s.infoLines(fd, "ticks:")
	if err != nil {
		return 0, err
	}
	_, err = fmt.Sscanf(fmt.Sprint(lines), "[%d]", &ticks)
	return ticks, err
}

// readDeadline reads the clock last, so that the deadline errs towards being late.
func (f *timerFile) readDeadline(s *Source, own int) error {
	var left unix.ItimerSpec
	if err := unix.TimerfdGettime(own, &left); err != nil {
		return os.NewSyscallError("timerfd_gettime", err)
	}
	clocks, err := readClocks(s.pid)
	now := clocks.Monotonic
	if f.Clock == unix.CLOCK_BOOTTIME {
		now = clocks.Boot
	}
	f.Deadline, f.Interval = 0, time.Duration(left.Interval.Nano())
	if left.Value.Nano() != 0 {
		f.Deadline = now + time.Duration(left.Value.Nano())
	}
	return err
}

func (f *timerFile) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_TIMERFD_CREATE, f.Clock, 0)
}

// fill leaves the calls to the standby, since a deadline is read by its caller's clock.
func (f *timerFile) fill(t *Standby, d *descriptor) error {
	const setTicks = 0x40085400
	setting := unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(f.Interval)), Value: unix.NsecToTimespec(int64(f.Deadline))}
	if f.Ticks != 0 && f.Interval != 0 {
		// Setting the count would overwrite a tick that came first. A deadline in the past makes the kernel count them itself.
		setting.Value = unix.NsecToTimespec(int64(f.Deadline - time.Duration(f.Ticks)*f.Interval))
	}
	t.stub.add(unix.SYS_TIMERFD_SETTIME, uint64(d.FD), unix.TFD_TIMER_ABSTIME, t.stub.place(bytesOf(&setting)))
	if f.Ticks != 0 && f.Interval == 0 {
		t.stub.add(unix.SYS_IOCTL, uint64(d.FD), setTicks, t.stub.placeWords(f.Ticks))
	}
	return nil
}
