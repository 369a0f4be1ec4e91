package supervisor

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// dumpExitTimeout is how long the CRIU of a dead mover may take to let go of a program by itself. It is then killed, which
// the brake allows for, since one of its helpers may sleep for 1,000 s.
const dumpExitTimeout = 2 * time.Second

var errNotAttached = errors.New("the caller is not the task's mover")

// An attachedMover is the process that is checking or moving a supervisor's task. It leads a session of its own.
type attachedMover struct {
	pid     int
	process *os.File // a pidfd
	// gone is closed once it has ended, and so has all that it started in a program's namespace.
	gone chan struct{}
}

// attach waits for the last mover's end, since that may still be clearing up, or its CRIU may still hold the task.
func (s *supervisor) attach(pid int) error {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("watch the mover: %w", err)
	}
	_ = unix.SetNonblock(fd, true) // so that no thread waits for it; it cannot fail on a new descriptor
	m := &attachedMover{pid: pid, process: os.NewFile(uintptr(fd), "mover"), gone: make(chan struct{})}
	for !s.mover.CompareAndSwap(nil, m) {
		s.awaitMover()
	}
	if s.recorder != nil {
		s.recorder.ExcludeMover(pid)
	}
	go s.detachAtEnd(m)
	return nil
}

func (s *supervisor) detachAtEnd(m *attachedMover) {
	m.awaitEnd()
	if s.recorder != nil {
		s.recorder.ExcludeMover(0)
	}
	if s.Kind == programKind {
		endSession(m.pid)
	}
	s.runtimes.Lock() // so the next mover finds all that runc has done
	s.parent.ClosePipes()
	s.runtimes.Unlock()
	s.mover.Store(nil)
	close(m.gone)
	_ = m.process.Close()
}

// awaitMover returns once the present mover, if any, has gone.
func (s *supervisor) awaitMover() {
	if m := s.mover.Load(); m != nil {
		<-m.gone
	}
}

func (s *supervisor) attachedAs(pid int) (*attachedMover, error) {
	m := s.mover.Load()
	if m == nil || m.pid != pid {
		return nil, errNotAttached
	}
	return m, nil
}

func (m *attachedMover) awaitEnd() {
	raw, _ := m.process.SyscallConn() // which fails only for a nil file
	_ = raw.Read(func(fd uintptr) bool {
		for {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			if !errors.Is(err, unix.EINTR) {
				return ready > 0
			}
		}
	})
}

// take returns a copy of one of the mover's descriptors.
func (m *attachedMover) take(theirs int) (*os.File, error) {
	raw, _ := m.process.SyscallConn()
	var ours int
	var untaken error
	if err := raw.Control(func(fd uintptr) { ours, untaken = unix.PidfdGetfd(int(fd), theirs, 0) }); err != nil {
		return nil, err
	}
	if untaken != nil {
		return nil, os.NewSyscallError("pidfd_getfd", untaken)
	}
	return os.NewFile(uintptr(ours), "the mover's"), nil
}

// endSession returns once no process of a session still runs.
func endSession(session int) {
	for overdue := time.Now().Add(dumpExitTimeout); ; time.Sleep(time.Millisecond) {
		left := false
		for _, pid := range otherProcesses() {
			if !inSession(pid, session) || hasEnded(pid) {
				continue
			}
			left = true
			if time.Now().After(overdue) {
				_ = unix.Kill(pid, unix.SIGKILL) // it may have just ended
			}
		}
		if !left {
			return
		}
	}
}
