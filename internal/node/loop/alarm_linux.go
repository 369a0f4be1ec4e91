package loop

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timerfd. Go's own timers are rounded up to a millisecond on an idle process, and wake the
// scheduler's monitor thread as well as the one that does the work.
type Alarm struct {
	file   *os.File
	fd     uintptr
	closed atomic.Bool
}

// NewAlarm returns an alarm that is off.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &Alarm{file: os.NewFile(uintptr(fd), "timerfd"), fd: uintptr(fd)}, nil
}

// Set replaces the alarm's time; the zero time turns it off. It must not be called after Close.
func (a *Alarm) Set(at time.Time) { setTimer(a.fd, at) }

func setTimer(fd uintptr, at time.Time) {
	var spec unix.ItimerSpec
	if !at.IsZero() {
		spec.Value = unix.NsecToTimespec(int64(max(time.Until(at), 1)))
	}
	// The call fails only on a bad descriptor or a bad time, and neither can be passed here.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// Serve calls ring at the start and each time the alarm goes off, until it is closed. The descriptor is
// never read: the poller is edge-triggered, and setting the alarm clears it.
func (a *Alarm) Serve(ring func()) error {
	raw, err := a.file.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool {
			ring()
			return false
		})
	}
	if a.closed.Load() {
		return nil
	}
	return err
}

// Fd returns a descriptor that is readable from when the alarm goes off until it is set again.
func (a *Alarm) Fd() int { return int(a.fd) }

// Close ends Serve.
func (a *Alarm) Close() error {
	a.closed.Store(true)
	return a.file.Close()
}
