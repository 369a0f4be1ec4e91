// Package trace stops another process's threads with ptrace, and makes system calls in them.
package trace

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// A Thread is one that the calling thread traces. It runs on when that ends.
type Thread int

// A Stop is the reason for which a thread has stopped.
type Stop unix.WaitStatus

// AtCall reports whether the thread is at the start or the end of a system call.
func (s Stop) AtCall() bool { return unix.WaitStatus(s).StopSignal() == unix.SIGTRAP|0x80 }

// Signal returns the one that the stop holds back, if any.
func (s Stop) Signal() unix.Signal {
	if s.AtCall() || s>>16 == unix.PTRACE_EVENT_STOP {
		return 0
	}
	return unix.WaitStatus(s).StopSignal()
}

// requestedStop is that of a thread which nothing but its tracer has stopped.
const requestedStop = unix.PTRACE_EVENT_STOP<<16 | Stop(unix.SIGTRAP)<<8 | 0x7f

func (t Thread) ptrace(request int, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t), 0, data, 0, 0); errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}

// Seize begins to trace a thread, which stops before it next runs an instruction of its own.
func Seize(tid int) (Thread, error) { return seize(tid, 0) }

func seize(tid int, options uintptr) (Thread, error) {
	t := Thread(tid)
	if err := t.ptrace(unix.PTRACE_SEIZE, unix.PTRACE_O_TRACESYSGOOD|options); err != nil {
		return 0, err
	}
	return t, t.Interrupt()
}

// Interrupt asks for another stop.
func (t Thread) Interrupt() error { return t.ptrace(unix.PTRACE_INTERRUPT, 0) }

// Wait returns the thread's next stop. It leaves its end for its parent to collect.
func (t Thread) Wait() (Stop, error) { return t.wait(0) }

// ErrContinued says that a process which had to stay stopped has been sent SIGCONT.
var ErrContinued = errors.New("it was sent SIGCONT in its freeze")

// ErrSlow says that a thread has not stopped in time. It may well do so at the next try.
var ErrSlow = errors.New("the thread has not stopped")

func (t Thread) wait(options int) (_ Stop, err error) {
	var info unix.Siginfo
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Waitid(unix.P_PID, int(t), &info, unix.WSTOPPED|unix.WALL|options, nil)
	}
	if err != nil {
		return 0, os.NewSyscallError("waitid", err)
	}
	if info.Signo == 0 {
		return 0, ErrSlow
	}
	const stopped = 0x7f
	return Stop(statusIn(&info))<<8 | stopped, nil
}

// peek returns nil if the thread has stopped, and leaves that stop to be waited for.
func (t Thread) peek() error {
	_, err := t.wait(unix.WNOHANG | unix.WNOWAIT)
	return err
}

// statusIn returns si_status, which unix.Siginfo does not name.
func statusIn(info *unix.Siginfo) int32 {
	const statusAt = 24
	return *(*int32)(unsafe.Add(unsafe.Pointer(info), statusAt))
}

// waitUntil is Wait for a thread that may be frozen, or in a call that cannot be interrupted.
func (t Thread) waitUntil(deadline time.Time) (Stop, error) { return t.pollUntil(deadline, 0) }

func (t Thread) pollUntil(deadline time.Time, options int) (Stop, error) {
	for pause := 20 * time.Microsecond; ; pause = min(2*pause, time.Millisecond) {
		stop, err := t.wait(unix.WNOHANG | options)
		if !errors.Is(err, ErrSlow) || time.Now().After(deadline) {
			return stop, err
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pause))), nil) // the runtime's sleeps last a millisecond
	}
}

// Step runs the thread from one stop to the next start or end of a system call, and updates stop. A signal passes unless
// vet, which may be nil, fails for it.
func (t Thread) Step(stop *Stop, vet func(unix.Signal) error) (err error) {
	for {
		if signal := stop.Signal(); signal != 0 && vet != nil {
			if err := vet(signal); err != nil {
				return err
			}
		}
		if err := t.ptrace(unix.PTRACE_SYSCALL, uintptr(stop.Signal())); err != nil {
			return err
		}
		if *stop, err = t.Wait(); err != nil || stop.AtCall() {
			return err
		}
	}
}

// Detach lets the thread go, with the signal that its stop holds back.
func (t Thread) Detach(stop Stop) error { return t.ptrace(unix.PTRACE_DETACH, uintptr(stop.Signal())) }

// tracing keeps Hold from taking a thread that OpenIn must stop.
var tracing sync.RWMutex

// Hold keeps threads that are running from doing so until a time. If it fails, the calling thread must end to free them all.
func Hold(tids []int, until time.Time) (failure error) {
	tracing.RLock()
	defer tracing.RUnlock()
	began := time.Now()
	var seized group
	_ = seized.seize(tids, 0) // Any other has ended, or has another tracer.
	var held, slow []Thread
	for _, t := range seized {
		stop, err := t.waitUntil(until)
		switch {
		case errors.Is(err, ErrSlow):
			slow, err = append(slow, t), nil
		case err == nil && stop == requestedStop:
			held, err = append(held, t), t.carryOnCall(began)
		case err == nil:
			err = errors.Join(t.carryOnCall(began), t.Detach(stop))
		}
		failure = errors.Join(failure, err)
	}
	time.Sleep(time.Until(until))
	for _, t := range held {
		failure = errors.Join(failure, t.ptrace(unix.PTRACE_DETACH, 0))
	}
	return errors.Join(failure, releaseSlow(slow, began, Call.failsAtStop))
}

// Continue sends a stopped process SIGCONT, and returns once that has told its parent, which it does as it wakes.
func Continue(pid int) error {
	return spare.Thread(func() error {
		t, err := Seize(pid)
		if err != nil {
			return err
		}
		var stop Stop
		wait := func() (err error) {
			stop, err = t.Wait()
			return err
		}
		return inOrder(
			wait, func() error { return unix.Kill(pid, unix.SIGCONT) }, t.Interrupt,
			func() error { return t.ptrace(unix.PTRACE_CONT, uintptr(stop.Signal())) }, wait, func() error { return t.Detach(stop) },
		)
	})
}

func procPath(pid int, name ...any) string {
	return fmt.Sprint("/proc/", pid, "/", fmt.Sprint(name...))
}
