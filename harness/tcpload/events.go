package tcpload

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/history"
)

type event = unix.EpollEvent

// events is an edge-triggered epoll set with an alarm. Go's own poller would need a goroutine for each socket, and its
// timers are late by up to a millisecond, which would count as delay.
type events struct {
	epoll, alarm int
	armed        history.Time // guarded by the caller of wakeAt
}

func newEvents() (e *events, err error) {
	e = new(events)
	if e.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if e.alarm, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	// Each doubling of a threaded process's table of descriptors waits for RCU, which takes several milliseconds.
	if high, err := unix.FcntlInt(uintptr(e.epoll), unix.F_DUPFD_CLOEXEC, 8191); err == nil {
		_ = unix.Close(high)
	}
	if err := unix.SetNonblock(e.epoll, true); err != nil {
		return nil, err
	}
	return e, e.watch(e.alarm)
}

// watch adds a descriptor until it is closed.
func (e *events) watch(fd int) error {
	interest := event{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(e.epoll, unix.EPOLL_CTL_ADD, fd, &interest))
}

// wakeAt replaces the alarm. Zero is never.
func (e *events) wakeAt(at history.Time) {
	if at != e.armed {
		e.armed = at
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(e.alarm), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	}
}

// serve calls handle with each batch of events, the alarm's among them. It waits in Go's poller.
func (e *events) serve(handle func([]event)) error {
	raw, err := os.NewFile(uintptr(e.epoll), "epoll").SyscallConn()
	if err != nil {
		return err
	}
	var batch [128]event
	return raw.Read(func(uintptr) bool {
		for n := uintptr(len(batch)); n == uintptr(len(batch)); {
			var errno unix.Errno
			n, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.epoll), uintptr(unsafe.Pointer(&batch)), uintptr(len(batch)), 0, 0, 0)
			if errno != 0 {
				n = uintptr(len(batch))
			} else if n > 0 {
				handle(batch[:n])
			}
		}
		return false
	})
}

// transfer reads or writes a socket that never blocks, without waking the runtime's monitor as unix.Read would.
func transfer(call uintptr, fd int, b []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}

func retransmissions(fd int) uint64 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return 0 // only a diagnostic is lost
	}
	return uint64(info.Total_retrans)
}
