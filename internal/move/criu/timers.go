package criu

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// A timer is a timerfd. CRIU leaves the freeze out of each, and 4.2 stops some and starts others, so all are set again.
type timer struct {
	Process, FD  int
	Clock, Flags int
	Ticks        uint64  // that have yet to be read
	Next         instant // or zero if it is not running
	Period       time.Duration
}

// setTicks is TFD_IOC_SET_TICKS, which package unix lacks.
const setTicks = 0x40085400

// read takes a copy of a descriptor, and its file.
func (t *timer) read(fd int, file hidden.File) error {
	// A periodic timer rests once it has fired. Asking for its time counts the ticks since, and starts it again.
	var setting unix.ItimerSpec
	if err := unix.TimerfdGettime(fd, &setting); err != nil {
		return os.NewSyscallError("timerfd_gettime", err)
	}
	schedule, _, err := file.Timer() // One that is due has no time left, and yet no tick.
	if err != nil {
		return err
	}
	info, err := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(fd)) // which has the ticks and the time as of one moment
	if err != nil {
		return err
	}
	var left unix.Timespec
	_, text, _ := strings.Cut(string(info), "clockid:")
	if _, err := fmt.Sscanf(text, "%d\nticks: %d\nsettime flags: %o\nit_value: (%d, %d)", &t.Clock, &t.Ticks, &t.Flags, &left.Sec, &left.Nsec); err != nil {
		return fmt.Errorf("read a timer's state: %w", err)
	}
	t.Period = time.Duration(setting.Interval.Nano())
	resting := t.Period > 0 && t.Ticks > 0
	firing := t.Ticks == 0 && (schedule.IsSet || setting.Value.Nano() > 0)
	if left.Nano() > 0 || firing {
		t.Next = after(time.Duration(left.Nano()))
	} else if resting {
		t.Next = after(t.Period)
	}
	return nil
}

// advance returns the ticks to be read, and the time to the next or zero, given that until the next was left.
func (t timer) advance(left time.Duration) (uint64, time.Duration) {
	switch {
	case t.Next == 0:
		return t.Ticks, 0
	case left > 0:
		return t.Ticks, left
	case t.Period == 0:
		return t.Ticks + 1, 0
	}
	return t.Ticks + 1 + uint64(-left/t.Period), t.Period + left%t.Period
}

func (t timer) set(fd int, source sourceClock) error {
	ticks, left := t.advance(source.until(t.Next))
	if left > 0 && t.Flags&unix.TFD_TIMER_ABSTIME != 0 {
		left += readClock(int32(t.Clock)) // the kernel goes by the caller's time namespace
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left)), Interval: unix.NsecToTimespec(int64(t.Period))}
	if err := unix.TimerfdSettime(fd, t.Flags, &setting, nil); err != nil || ticks == 0 {
		return os.NewSyscallError("timerfd_settime", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), setTicks, uintptr(unsafe.Pointer(&ticks))); errno != 0 {
		return os.NewSyscallError("ioctl", errno)
	}
	return nil
}
