package trace

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// Supported says that calls can be made in other processes on this processor.
const Supported = true

// CallSize is the length of the instruction that makes a system call.
const CallSize = 2

// RedZone is what a function may use below its stack pointer.
const RedZone = 128

// longMode is the code segment of a 64-bit program.
const longMode = 0x33

// An interrupted call has one of these results, negated, until the kernel restarts it.
const restartSys, restartAlways, restartUnlessHandled, restartBlock = 512, 513, 514, 516

func callIn(r *unix.PtraceRegs) Call {
	return Call{r.Orig_rax, [6]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}}
}

func resultIn(r *unix.PtraceRegs) uint64 { return r.Rax }

func withCall(r unix.PtraceRegs, c Call) unix.PtraceRegs {
	r.Orig_rax, r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = c.Number, c.Args[0], c.Args[1], c.Args[2], c.Args[3], c.Args[4], c.Args[5]
	return r
}

// rewound returns the registers with which a thread makes its call again.
func rewound(r unix.PtraceRegs) unix.PtraceRegs {
	r.Rax, r.Rip = r.Orig_rax, r.Rip-CallSize
	return r
}

// Release gives the thread its registers, and the signal that its stop holds back.
func (t Thread) Release(regs *unix.PtraceRegs, stop Stop) error {
	return errors.Join(unix.PtraceSetRegs(int(t), regs), t.Detach(stop))
}

// IsEndless reports whether it is a wait without a timeout that Linux ends with EINTR after any stop. To repeat one changes nothing.
func (c Call) IsEndless() bool {
	switch c.Number {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(c.Args[3]) < 0
	case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		return c.Args[3] == 0
	case unix.SYS_RT_SIGTIMEDWAIT:
		return c.Args[2] == 0
	case unix.SYS_IO_GETEVENTS:
		return c.Args[4] == 0
	}
	return c.Number == unix.SYS_SEMOP
}

// MustRepeatWait reports whether its thread was stopped in such a call, or in one that has been marked with its deadline.
func (c Context) MustRepeatWait() bool {
	_, isMarked := markedCall(&c.Regs)
	return isMarked || callIn(&c.Regs).IsEndless()
}

// carryOnCall keeps the call of a thread that was running from ending because it was stopped. began is from before that stop.
func (t Thread) carryOnCall(began time.Time) error {
	var regs unix.PtraceRegs
	if err := t.registers(unix.PTRACE_GETREGS, &regs); err != nil {
		return err
	}
	if err := t.finishTransfer(&regs); err != nil {
		return err
	}
	waits := newWaitKeeper(int(t), began)
	defer waits.close()
	if err := waits.keep(t, &regs); err != nil {
		return err
	}
	return t.repeatIn(&regs, Call.failsAtStop) // which had only just begun
}

// repeatIn keeps some calls from failing because their thread was stopped.
func (t Thread) repeatIn(regs *unix.PtraceRegs, repeats func(Call) bool) error {
	if regs.Cs != longMode || -regs.Rax != uint64(unix.EINTR) || !repeats(callIn(regs)) {
		return nil
	}
	regs.Rax = ^uint64(restartUnlessHandled - 1)
	return t.registers(unix.PTRACE_SETREGS, regs)
}

// failsAtStop reports whether a stop may end it with EINTR. Any timeout begins anew if it is repeated.
func (c Call) failsAtStop() bool {
	switch c.Number {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SEMOP, unix.SYS_SEMTIMEDOP,
		unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG,
		unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG:
		return true
	}
	return c.IsEndless()
}
