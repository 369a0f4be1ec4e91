package loop

import (
	"errors"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A source names a descriptor in a worker's set.
type source struct{ lane, slot int32 }

const (
	controlLane = -1
	socketSlot  = -1
)

// A sleeper holds one worker's descriptors, and puts the worker to sleep on them.
//
// The first worker sleeps on the bell, which has its timer, the control socket and the work set. While the work set is
// muted, packets wake no thread. That is what makes a round cheaper than its packets one by one.
//
// Adding to an epoll that is itself in one takes a lock that the whole machine shares, and on a crowded machine that
// took seconds. So the other workers have no bell, and the first keeps what it has given away in its set, disabled.
//
// Its system calls are raw where they cannot block: telling Go's scheduler would wake its monitor thread.
type sleeper struct {
	work, timer int
	bell        int
	bellFile    *os.File // nil but in the first worker
	muted       bool
	events      [64]unix.EpollEvent

	mu          sync.Mutex // guards the rest, and setting the timer
	armed       instant
	asleep      bool
	resting     bool // until its next round
	interrupted bool
}

func (s *sleeper) init() error {
	var errs [2]error
	s.armed = never
	s.work, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	s.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(errs[:]...)
	if err != nil {
		_ = s.close() // which fails for one that is not open
	}
	return err
}

func control(epoll, op, fd int, events uint32, s source) error {
	event := unix.EpollEvent{Events: events, Fd: s.lane, Pad: s.slot}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, op, fd, &event))
}

// watchControl makes this the first worker's sleeper.
func (s *sleeper) watchControl(fd int) (err error) {
	if s.bell, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	err = errors.Join(s.add(fd, source{lane: controlLane}), unix.SetNonblock(s.bell, true)) // which is what puts a new File in Go's poller
	for _, fd := range []int{fd, s.timer, s.work} {
		err = errors.Join(err, control(s.bell, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN, source{}))
	}
	s.bellFile = os.NewFile(uintptr(s.bell), "bell")
	return err
}

func (s *sleeper) add(fd int, as source) error {
	if s.bellFile != nil && control(s.work, unix.EPOLL_CTL_MOD, fd, unix.EPOLLIN, as) == nil {
		return nil
	}
	return control(s.work, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN, as)
}

// remove undoes add. The descriptor may still be reported once, if it fails.
func (s *sleeper) remove(fd int, as source) {
	if s.bellFile != nil {
		_ = control(s.work, unix.EPOLL_CTL_MOD, fd, unix.EPOLLONESHOT, as) // cannot fail for one that was added
	} else {
		s.forget(fd)
	}
}

// forget must come before a descriptor that has ever been added is closed.
func (s *sleeper) forget(fd int) { _ = control(s.work, unix.EPOLL_CTL_DEL, fd, 0, source{}) }

// ready returns the readable descriptors, or as many as one call takes. The kernel takes them in turn.
func (s *sleeper) ready() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.work), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
	if errno != 0 {
		return nil // interrupted, and the bell still rings
	}
	return s.events[:n]
}

func (s *sleeper) mute(muted bool) {
	if muted == s.muted || s.bellFile == nil {
		s.muted = muted
		return
	}
	var events uint32
	s.muted = muted
	if !muted {
		events = unix.EPOLLIN
	}
	_ = control(s.bell, unix.EPOLL_CTL_MOD, s.work, events, source{}) // both are its own
	// The kernel does not ring for a set that is still on the bell's list from before it was muted.
	if !muted && len(s.ready()) > 0 {
		s.mu.Lock()
		s.interrupted = true
		s.mu.Unlock()
	}
}

// prepare sets the timer before a sleep. due is called under the lock, so that no wakeBy falls between.
func (s *sleeper) prepare(now instant, due func() instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := due()
	if s.interrupted {
		at, s.interrupted = now, false
	}
	// Setting the timer again is cheaper than the wake-up that an outdated one would cause. It also clears one that has rung.
	s.asleep, s.resting = true, s.muted
	if at != s.armed || at <= now {
		s.arm(at)
	}
}

// woke follows each sleep.
func (s *sleeper) woke() {
	s.mu.Lock()
	s.asleep = false
	s.mu.Unlock()
}

func (s *sleeper) sleeping() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.asleep
}

// wakeBy ends a sleep no later than a deadline. The caller has already put that where prepare will find it.
func (s *sleeper) wakeBy(at instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asleep && at < s.armed {
		s.arm(at)
	}
}

// nudge ends a sleep that a packet would end. The caller has already put its work where prepare will find it.
func (s *sleeper) nudge() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asleep && !s.resting && s.armed > 0 {
		s.arm(0)
	}
}

// interrupt ends this sleep or the next.
func (s *sleeper) interrupt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.interrupted = true
	s.arm(0)
}

func (s *sleeper) arm(at instant) {
	s.armed = at
	if at == never {
		setTimer(uintptr(s.timer), time.Time{})
	} else {
		setTimer(uintptr(s.timer), origin.Add(time.Duration(at)))
	}
}

// run calls step, and sleeps, until step reports the end.
//
// The first worker sleeps in Go's poller, which costs a lone packet least. The others cannot: while one goroutine runs
// there may be no thread in that poller. They block their threads, and between rounds keep their processors too.
func (s *sleeper) run(step func() (end bool)) error {
	if s.bellFile != nil {
		raw, err := s.bellFile.SyscallConn()
		if err != nil {
			return err
		}
		return raw.Read(func(uintptr) bool { return step() })
	}
	fds := [...]unix.PollFd{{Fd: int32(s.timer), Events: unix.POLLIN}, {Fd: int32(s.work), Events: unix.POLLIN}}
	for !step() {
		// An error is a signal, after which another step does no harm.
		if s.muted {
			_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds)), 1, 0, 0, 0, 0)
		} else {
			_, _, _ = unix.Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds)), 2, 0, 0, 0, 0)
		}
	}
	return nil
}

func (s *sleeper) close() error {
	err := errors.Join(unix.Close(s.work), unix.Close(s.timer))
	if s.bellFile != nil {
		return errors.Join(err, s.bellFile.Close())
	}
	return err
}

// threadTime returns the processor time that the calling thread has used.
func threadTime() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// yield lets another thread have the core, if one is waiting for it.
func yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
