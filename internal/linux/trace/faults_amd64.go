package trace

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// takeFault lets a thread that was stopped between a fault and its handler enter that handler, and reads its registers again. The
// kernel takes the fault's kind and address from the thread as it makes the handler's frame, and a copy of the thread would lack them.
func (t Thread) takeFault(deadline time.Time, regs *unix.PtraceRegs) (took bool, _ error) {
	for ; ; took = true { // An interrupt that is still owed stops it first.
		if owes, err := t.owesFault(regs); !owes {
			return took, err
		}
		if err := t.ptrace(unix.PTRACE_CONT, 0); err != nil { // It stops again at once, for that signal.
			return took, err
		}
		if _, err := t.awaitPlainStop(deadline, regs); err != nil {
			return took, err
		}
	}
}

func (t Thread) owesFault(regs *unix.PtraceRegs) (bool, error) {
	if regs.Orig_rax != math.MaxUint64 { // It is in a system call.
		return false, nil
	}
	waiting, err := t.Queued(false)
	at := slices.IndexFunc(waiting, SignalInfo.isFault)
	if at < 0 {
		return false, err
	}
	var mask uint64
	err = ptraceWith(t, unix.PTRACE_GETSIGMASK, &mask)
	return err == nil && mask>>(waiting[at].Signal()-1)&1 == 0, err // A real fault unblocks its signal.
}

// isFault reports whether the kernel has sent it for an instruction that failed.
func (i SignalInfo) isFault() bool {
	code := int32(i[1])
	return code > 0 && slices.Contains([]unix.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGILL, unix.SIGFPE}, i.Signal())
}
