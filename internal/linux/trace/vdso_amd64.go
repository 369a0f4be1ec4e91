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

// leave lets a stopped thread run in bursts until one ends outside some code, and outside any handler that will return
// there. It updates regs. The thread makes no system call meanwhile, so a handler that needs one gives [ErrInHandler].
func (t Thread) leave(c Code, stacks *stackReader, deadline time.Time, regs *unix.PtraceRegs) (err error) {
	const burstsForHandlers = 20
	if c == (Code{}) {
		return nil
	}
	for isAtCall, left := false, burstsForHandlers; ; {
		if !c.isRunBy(regs) || isAtCall {
			err := t.checkHandlers(regs, c, stacks)
			if !errors.Is(err, ErrInHandler) || isAtCall || int64(regs.Orig_rax) >= 0 || left == 0 {
				return err
			}
			left--
		}
		if time.Since(deadline) > runnableGrace { // Other threads may have used up the rest.
			return errors.New("a thread stays in the vDSO")
		}
		if isAtCall, err = t.burst(deadline, regs); err != nil {
			return err
		}
	}
}

// burst lets a stopped thread run for a moment. Single steps would be quicker, but a tracer that died after one would leave
// its SIGTRAP to kill the process.
func (t Thread) burst(deadline time.Time, regs *unix.PtraceRegs) (isAtCall bool, _ error) {
	// A filter would fail a call that is taken back.
	if err := t.ptrace(unix.PTRACE_SETOPTIONS, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_SUSPEND_SECCOMP); err != nil {
		return false, err
	}
	if err := t.ptrace(unix.PTRACE_SYSCALL, 0); err != nil {
		return false, err
	}
	_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // It lasts as long as the timer's slack.
	if err := t.Interrupt(); err != nil {
		return false, err
	}
	return t.awaitPlainStop(deadline, regs)
}

// LeaveVDSO has some threads of a process that job control has stopped run out of the vDSO. They are then on their way back
// to that stop. It returns [ErrInHandler] if one will return there. It does the work of [FinishTransfers] too, to save a pass,
// and marks their timed waits for [Thread.KeepWait]. began is from before the stop.
func LeaveVDSO(tids []int, began time.Time) error {
	vdso, err := findVDSO(tids[0])
	if errors.Is(err, ErrUnfit) { // It has none.
		return nil
	}
	if err != nil {
		return err
	}
	const timeout = 10 * time.Second // A thread may have to wait for its cgroup's next share of a processor.
	var stacks stackReader
	defer stacks.close()
	waits := newWaitKeeper(tids[0], began)
	defer waits.close()
	return eachStopped(tids, func(d *detour) error {
		if err := d.thread.finishTransfer(&d.regs); err != nil {
			return err
		}
		if err := waits.markOnly(d.thread, &d.regs); err != nil {
			return err
		}
		return d.thread.leave(vdso, &stacks, time.Now().Add(timeout), &d.regs)
	})
}
