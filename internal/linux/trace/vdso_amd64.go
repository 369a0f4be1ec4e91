package trace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// In a time namespace the vDSO reads the host's clock, checks that reading, and only then adds the namespace's offset. The
// copy of a thread that was stopped in between would add the next host's offset, and so be wrong by the difference of the
// two hosts' uptimes. This file has such a thread run on until it is outside.

// Code is the instructions from Start up to End.
type Code struct{ Start, End uint64 }

// isRunBy is false for a thread that is in a system call there.
func (c Code) isRunBy(regs *unix.PtraceRegs) bool {
	return regs.Rip >= c.Start && regs.Rip < c.End && int64(regs.Orig_rax) < 0
}

func findVDSO(pid int) (c Code, err error) {
	maps, err := os.ReadFile(procPath(pid, "maps"))
	before, _, found := bytes.Cut(maps, []byte(" [vdso]\n"))
	if !found {
		return c, cmp.Or(err, ErrUnfit)
	}
	_, err = fmt.Sscanf(string(before[bytes.LastIndexByte(before, '\n')+1:]), "%x-%x", &c.Start, &c.End)
	return c, err
}

// leave lets a stopped thread run in bursts until one ends outside some code, and updates regs. The thread makes no system
// call meanwhile. Single steps would be quicker, but a tracer that died after one would leave its SIGTRAP to kill the process.
func (t Thread) leave(c Code, deadline time.Time, regs *unix.PtraceRegs) (err error) {
	for isAtCall := false; c.isRunBy(regs) && !isAtCall; {
		if time.Now().After(deadline) {
			return errors.New("a thread stays in the vDSO")
		}
		if err := t.ptrace(unix.PTRACE_SYSCALL, 0); err != nil {
			return err
		}
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // It lasts as long as the timer's slack.
		if err := t.Interrupt(); err != nil {
			return err
		}
		if isAtCall, err = t.awaitPlainStop(deadline, regs); err != nil {
			return err
		}
	}
	return nil
}

// leaveVDSO is for a thread of a process that job control has stopped.
func (d *detour) leaveVDSO(find func() (Code, error)) error {
	if int64(d.regs.Orig_rax) >= 0 {
		return nil
	}
	vdso, err := find()
	if errors.Is(err, ErrUnfit) { // It has none.
		return nil
	}
	if err != nil || !vdso.isRunBy(&d.regs) {
		return err
	}
	// A filter would fail a call that is taken back.
	if err := d.thread.ptrace(unix.PTRACE_SETOPTIONS, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_SUSPEND_SECCOMP); err != nil {
		return err
	}
	const timeout = 10 * time.Second // The thread may have to wait for its cgroup's next share of a processor.
	if err := d.thread.leave(vdso, time.Now().Add(timeout), &d.regs); err != nil {
		return err
	}
	return ptraceWith(d.thread, unix.PTRACE_GETSIGMASK, &d.mask) // It may have entered a handler.
}
