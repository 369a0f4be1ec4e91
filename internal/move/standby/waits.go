//go:build amd64

package standby

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/linux/trace"
)

// An interrupted call has one of these results until the kernel restarts it. One that is still under way has the last.
const (
	restartAsHandlerSays = ^uint64(512 - 1)
	restartUnlessHandled = ^uint64(514 - 1)
	restartFromBlock     = ^uint64(516 - 1)
	underWay             = ^uint64(unix.ENOSYS - 1)
)

// forever bounds a deadline that the kernel has clamped, so that a clock's offset can be added.
const forever = 1 << 62

// A restartBlock is the kernel's note of a timed wait. Its members overlap, and the function says which count.
type restartBlock struct {
	Function        uint64 `kernel:"restart_block.fn"`
	SleepClock      uint64 `kernel:"restart_block.nanosleep.clockid"`
	SleepEnd        uint64 `kernel:"restart_block.nanosleep.expires"`
	PollSeconds     uint64 `kernel:"restart_block.poll.end_time.tv_sec|restart_block.poll.tv_sec"`
	PollNanoseconds uint64 `kernel:"restart_block.poll.end_time.tv_nsec|restart_block.poll.tv_nsec"`
	FutexEnd        uint64 `kernel:"restart_block.futex.time"`
}

// A deadline is the end of a wait with a relative timeout, by one of the task's clocks. It is zero for any other.
type deadline struct {
	End   time.Duration
	Clock int32
}

func (c Clocks) of(clock int32) time.Duration {
	if clock == unix.CLOCK_BOOTTIME {
		return c.Boot
	}
	return c.Monotonic
}

// describeWait has a stopped thread's registers show the call that its restart block would carry on. After an earlier stop
// they show only restart_syscall. offsets are those of the task's clocks.
func (e *Engine) describeWait(regs *unix.PtraceRegs, block *restartBlock, offsets func() (Clocks, error)) (deadline, error) {
	if int64(regs.Orig_rax) < 0 || regs.Rax != restartFromBlock {
		return deadline{}, nil
	}
	regs.Orig_rax = trace.RestartedCall(e.restarts[block.Function], regs.Rdi)
	call := trace.CallIn(regs)
	if call.RestartsAlike() {
		regs.Rax = restartUnlessHandled
		return deadline{}, nil
	}
	end, clock := call.RelativeEnd(trace.Deadlines{
		SleepClock: int32(block.SleepClock), Sleep: time.Duration(block.SleepEnd), Futex: time.Duration(block.FutexEnd),
		Poll: time.Duration(block.PollSeconds)*time.Second + time.Duration(block.PollNanoseconds),
	})
	if end == 0 {
		return deadline{}, refuse("a thread is in a timed wait of an unknown kind")
	}
	offset, err := offsets()
	return deadline{min(end, forever) + offset.of(clock), clock}, err
}

// foreseeWait has the registers of a thread that sleeps in a call show what a stop will probably make of them. The freeze
// corrects a wrong guess.
func foreseeWait(regs *unix.PtraceRegs) {
	if regs.Orig_rax == unix.SYS_RESTART_SYSCALL {
		regs.Orig_rax = unix.SYS_FUTEX
	}
	regs.Rax = restartAsHandlerSays
	if regs.Orig_rax == unix.SYS_FUTEX && regs.R10 != 0 {
		regs.Rax = restartUnlessHandled
	}
}

// resume has one of the standby's threads begin its wait for the time that is left, and interrupts that, so that the kernel
// makes its own restart block. regs then has the call's result, and still the first timeout.
func (d deadline) resume(t *Standby, tid int, regs *unix.PtraceRegs) error {
	now, err := readClocks(t.pid)
	if err != nil {
		return err
	}
	left, shortened := max(d.End-now.of(d.Clock), 0), *regs
	timeout := trace.PollTimeout(left)
	if regs.Orig_rax != unix.SYS_POLL {
		timeout = t.stub.place(bytesOf(new(unix.NsecToTimespec(int64(left)))))
	}
	*trace.TimeoutIn(regs.Orig_rax, &shortened) = timeout
	regs.Rax, err = t.stub.interrupt(t.pid, tid, trace.CallIn(&shortened))
	return err
}

// interrupt has a thread of a process make a call while a signal waits, and returns the result.
func (s *stub) interrupt(pid, tid int, c trace.Call) (uint64, error) {
	defer s.reset()
	regs := s.calling(stubAddress+stubInstruction, c)
	if err := unix.PtraceSetRegs(tid, &regs); err != nil {
		return 0, os.NewSyscallError("ptrace", err)
	}
	if err := unix.PtraceSyscall(tid, 0); err != nil {
		return 0, os.NewSyscallError("ptrace", err)
	}
	if err := awaitStop(tid, unix.SIGTRAP); err != nil { // That is at the call's start.
		return 0, err
	}
	if err := unix.Tgkill(pid, tid, unix.SIGTRAP); err != nil {
		return 0, os.NewSyscallError("tgkill", err)
	}
	if err := unix.PtraceCont(tid, 0); err != nil {
		return 0, os.NewSyscallError("ptrace", err)
	}
	if err := awaitStop(tid, unix.SIGTRAP); err != nil {
		return 0, err
	}
	err := unix.PtraceGetRegs(tid, &regs)
	return regs.Rax, os.NewSyscallError("ptrace", err)
}

// findRestartFunctions returns their names by their addresses. If the kernel hides those, timed waits are refused.
func findRestartFunctions() (map[uint64]string, error) {
	return peek.Symbols(trace.FutexRestart, trace.PollRestart, trace.SleepRestart)
}
