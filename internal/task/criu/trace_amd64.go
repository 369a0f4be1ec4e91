package criu

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A tracee is a thread that the calling thread traces.
type tracee int

// syscallSize is the length of the instruction that makes a system call.
const syscallSize = 2

var errSignalled = errors.New("a signal came for the thread's handler")

// seize begins to trace a thread, which stops before it next runs an instruction of its own.
func seize(tid int) (tracee, error) {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(tid), 0, unix.PTRACE_O_TRACESYSGOOD, 0, 0); errno != 0 {
		return 0, os.NewSyscallError("ptrace", errno)
	}
	return tracee(tid), unix.PtraceInterrupt(tid)
}

// wait returns the thread's next stop. It leaves its end for its parent to collect.
func (t tracee) wait() (stop unix.WaitStatus, err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Waitid(unix.P_PID, int(t), new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT|unix.WALL, nil)
	}
	if err == nil {
		_, err = unix.Wait4(int(t), &stop, unix.WNOHANG|unix.WALL, nil)
	}
	if err == nil && !stop.Stopped() {
		err = unix.ESRCH
	}
	return stop, os.NewSyscallError("waitid", err)
}

// signalOf returns the signal that a stop holds back, if any.
func signalOf(stop unix.WaitStatus) unix.Signal {
	if atCall(stop) || stop>>16 == unix.PTRACE_EVENT_STOP {
		return 0
	}
	return stop.StopSignal()
}

func atCall(stop unix.WaitStatus) bool { return stop.StopSignal() == unix.SIGTRAP|0x80 }

// step runs the thread from one stop to the next start or end of a system call, and updates stop. Signals pass, but it gives
// errSignalled before one would run a handler.
func (t tracee) step(stop *unix.WaitStatus) (err error) {
	for {
		signal := signalOf(*stop)
		if signal != 0 {
			if s, err := readStatus(int(t)); err != nil || s.caught>>(signal-1)&1 != 0 {
				return errors.Join(err, errSignalled)
			}
		}
		if err := unix.PtraceSyscall(int(t), int(signal)); err != nil {
			return os.NewSyscallError("ptrace", err)
		}
		if *stop, err = t.wait(); err != nil || atCall(*stop) {
			return err
		}
	}
}

// release gives the thread its registers, and the signal that its stop holds back.
func (t tracee) release(regs *unix.PtraceRegs, stop unix.WaitStatus) error {
	err := unix.PtraceSetRegs(int(t), regs)
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(t), 0, uintptr(signalOf(stop)), 0, 0); errno != 0 {
		err = errno
	}
	return os.NewSyscallError("ptrace", err)
}

// makeSubreaper has a process call prctl for that, ahead of its next system call.
func makeSubreaper(pid int) error {
	t, err := seize(pid)
	if err != nil {
		return err
	}
	var regs unix.PtraceRegs
	stop, err := t.wait()
	if err == nil {
		err = errors.Join(t.step(&stop), unix.PtraceGetRegs(pid, &regs))
	}
	if err != nil {
		return err
	}
	call := regs
	call.Orig_rax, call.Rdi, call.Rsi = unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 1
	regs.Rax, regs.Rip = regs.Orig_rax, regs.Rip-syscallSize
	return errors.Join(unix.PtraceSetRegs(pid, &call), t.step(&stop), t.release(&regs, stop))
}
